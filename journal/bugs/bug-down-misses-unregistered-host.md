# `down` missed a host that no registry lists while the listed nodes were stopped

Found by a model that tested [the first fix](bug-upgrade-published-no-registry.md) on real processes.

**Symptom.** A second operator had added two hosts on release 4, and the three original nodes were killed. The first operator's `down --delete` exited 0 beside four running validators.

**Cause.** Only a registry or a running node could name other hosts.

**Fix.** If no node gives a roster, a command that speaks for the whole network reads the address books of up to 16 stopped nodes. It counts each unlisted validator that answers, and each one that all those disks have in their roster. The same run now exits 3 and names the four. Agents of release 4 have the task already.

**Cost.** Up to 16 reads, and a probe of 2 s if a book names a silent node that the directory lacks. A disk keeps 32 members of its roster, so a larger network may not name a silent validator. One that runs is found.

**Test.** `TestDownFindsAnUnregisteredHostWhileAllListedNodesAreStopped`.
