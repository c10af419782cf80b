# A repaired machine at its old address displaced its spare, and `recover` dropped transfers

Found by a model that tested the fix in [bug-repaired-host.md](bug-repaired-host.md), which had caused it.

**Symptom.** A repaired machine got its address back, and its spare a new one. `up` stopped the spare's validators, started the stale copies, and
created the nodes that had been added to the spare again, empty. The chain stalled. The advised `recover` read none of the spare's six disks, and all 20 transfers
that only they held were gone.

**Cause.** An address or a host ID decided which copy of a node counts, and neither says where the node ran last. `recover` read only the disks in `network.json`.

**Fix.** `up` and `down` choose for each node: the copy that votes now, else the one that served last (without a record, the disk with the highest
block), else the listed one. The settings on the hosts record where such a node served last, so every directory decides alike. A new copy counts only once it has served, because the quorum may
need the old one's key. `up` stops a copy only on that record. `recover` takes blocks from every copy on an answering host, as from a drained node.

**Failed attempt.** Keeping the IDs of replaced machines in `network.json` fixed the case as reported. The transfers were still lost if a plain `up` ran before the
spare's new address was listed, or if the directory lacked those IDs.

**Cost.** The optional field `serving_copies` in the settings, with one entry for each node that was ever created again. While a replaced machine is listed, `up` and `down`
query the hosts a few more times.

**Left for later fixes.** [Heights were compared without their epochs](bug-copy-epochs.md), and `recover` [ignored the locks of an unlisted copy](bug-recover-ignored-drained-locks.md).

**Tests.** `TestSpareKeepsItsNodesWhenTheRepairedMachineTakesItsAddress` and `TestCopyThatNeverServedSupersedesNothing` in `internal/operator/cluster`;
`TestRecoverKeepsTheBlocksOfAnUnlistedCopy` and `TestCopyWithTheHighestBlockIsListedIfNoneIsKnownToHaveServed` in `internal/verify/e2e`.
