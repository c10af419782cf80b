# An archive node that returned after its host's removal was retired again

Found by a model that tested the fixes of the operator's tools.

**Symptom.** After `host remove --force`, the dead host came back and its archive node registered again. In that node's next outage, `up` in the removing directory or a survivor's restart made the network prune blocks that no archive had: 20 of 20 accepted transfers were `pruned`.

**Cause.** As in [the earlier bug](bug-replaced-archive-retired.md), a retirement was only a name, and every repetition applied it at the height of that moment. That fix gave a position to `recover` alone. The node's evictions were retired over and over in the same way.

**Fix.** A drain or a removal reads the head once, stores it in `network.json`, and sends only `lost_archives`. A node stores which names of a hand-written `retired_archives` it has applied. A join advances an archive node's registration, so a retirement that is delivered after the join loses too. A retirement covers one later eviction, because a forced removal usually precedes it; a join ends that.

**Rejected.** Taking the position at the next `up` if no node answers during the removal. The archive node may have returned by then.

**Cost.** One more status survey for each retirement, and optional fields in the archive file and in peers' summaries.

**Tests.** `TestRemovedArchiveIsRetiredAtOnePosition`, `TestRepeatedRetirementSparesAnArchiveThatHasReturned`, `TestDelayedRetirementSparesAnArchiveThatHasJoinedSince`.

## A return before the eviction

Found by reading, by the model that made the fix above.

**Symptom.** If no node got the retirement, and the archive node returned before its eviction, the first delivery retired it, even during its next outage.
Likewise, a removed holder that returned before its eviction was not awaited after a later one, so an archive could report its blocks as lost.

**Cause.** Only a join counted as a return, and such a node needs none.

**Fix.** A member's summary counts too. Each one moves an archive node's registration to the receiver's head, and ends the cover of the sender's next eviction.
A retirement at the zero position therefore no longer affects an archive node that has run, so the removal from a stopped network reads its position from the nodes' disks.

**Cost.** A node rewrites its `archives` file up to every 2 s. A removal while neither a node nor a disk can be read retires nothing; it says so, and `drain NAME` finishes it.

**Tests.** `TestDelayedRetirementSparesAnArchiveThatReturnedWithoutAJoin`, `TestRetirementCoversNoEvictionOfAHolderThatHasAnsweredSince`, `TestRemovalFromAStoppedNetworkRetiresAtTheStoredHead`.
