# `recover` started a chain beside a quorum whose disks it could not read

**Found by** a model that tested the operator's tools.

**Symptom.** With one of two hosts down, `recover` began epoch 1 on the other. When the hosts changed roles, a second `recover` began epoch 2 from the old disks, and both chains served.
Likewise, four of six disks were full, `recover` counted them as lost, and those four resumed epoch 0 once they had space.

**Cause.** The guard checked only the rosters on readable disks, and took a reserved epoch that none of them had for an interrupted recovery. It counted
a stopped node as harmless even if nothing could tell that node of the new epoch.

**Fix.** `network.json` stores the reserved epoch's roster, and the guard checks it too. If such a roster is unknown, every node must be stopped and readable, or named with `--destroyed`.
A node with an unreadable disk counts as running, and a full disk stops a new epoch by itself. `--destroyed` takes the name of a stopped node, for a disk that is really lost.

**What is left.** A directory from `attach` that never saw the first recovery, and reaches none of its hosts, has no evidence of it. For that case and for a false `--destroyed`,
each node asks one peer outside its roster for its epoch every 5 s, so the older of two epochs becomes `diverged` once they can talk.

**Cost.** More refusals, each of which names its remedy.

**Tests.** `TestNoEpochStartsBesideAnEpochThatNoReadableDiskHas`, `TestUnreadableDisksAreLostOnlyIfTheyAreNoQuorumAndNotFull`,
`TestOlderOfTwoEpochsWithDisjointRostersDiverges`.
