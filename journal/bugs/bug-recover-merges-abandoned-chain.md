# `recover` replaced a restored network's chain with the abandoned one

Found by a model that tested restored data.

**Symptom.** A network was restored from a cold backup, and accepted a transfer. A later `recover` copied the snapshots of a node that had drained before the restore over the survivors. The transfer was undone, and its rival was accepted.

**Cause.** A snapshot of the survivors' own epoch needed no link, but a restore gives one epoch two chains.

**Fix.** If no block links the two heads, and the higher one was proposed earlier, `recover` refuses and says how to keep either chain. The disks may share no height, so the proposers' clocks are the only evidence. They therefore choose no chain.

**Cost.** A wrong clock can cause a needless refusal, or hide the second chain. Blocks of release 1 have no time. [A later fix](bug-two-chains-in-one-epoch.md) compares the states first.

**Test.** `TestUnlinkedSnapshotDoesNotReplaceANewerChain`.
