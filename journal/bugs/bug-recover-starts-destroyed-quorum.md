# `recover` started the nodes that were named as destroyed, and they forked

Found by a model that tested the operator's tools.

**Symptom.** Four of six stopped nodes on release 2 were named with `--destroyed`. Their agents answered, but their hosts were cut off from the survivors. `recover` started all six, and each side accepted one of two conflicting transfers.

**Cause.** The guard assumed that a named node never runs again. The last step starts every listed node, and release 2 ignores the record of the new epoch.

**Fix.** With release 2, the guard counts a named node as running if its host can start it with its data. Leaving those nodes out of the last step would not do, since the next `up` starts them.

**Cost.** A recovery that names such a quorum needs a newer `--release`, or empty disks.

**Test.** `TestNoEpochStartsBesideADestroyedQuorumThatStartsOnRelease2`.

[A later fix](bug-destroyed-node-without-epoch-record.md) covers hosts that cannot write.
