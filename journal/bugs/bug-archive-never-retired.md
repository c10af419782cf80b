# No command could retire a forgotten archive node

Found by a model that tested the fixes of the operator's tools.

**Symptom.** `host remove` of a dead archive's host exited 0, but the nodes kept blocks for it for ever. That happened in a directory that was attached after the host had died, and under agents of release 2.

**Cause.** The command retired only listed names, ignored a failure, and then forgot the name.

**Fix.** Nodes report `known_archives`. Removing the last silent host retires the launcher's names among them that no host has. `drain NAME` retires any such name, after it has handed over the role. `network.json` keeps the last 32 removed archive nodes, and `up` and every start pass them on.

**Cost.** The optional status fields `known_archives` and `epoch`. A dead archive node on a host that the directory has never listed is given up too, since nothing tells it from one on the removed host. It counts again if it returns. Repeating the retirement caused [another bug](bug-returned-archive-retired.md), and so did [the drain](bug-unlisted-archive-drained.md).

**Tests.** `TestHostRemovalRetiresAnUnlistedArchive`, `TestDrainHandsOverTheRoleOfAnUnlistedArchive`, `TestUpRepeatsARetirementThatNoNodeGot`.
