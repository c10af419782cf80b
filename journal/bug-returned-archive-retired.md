# An archive node that returned after its host's removal was retired again

Found by a model that tested the fixes of the operator's tools.

**Symptom.** After `host remove --force`, the dead host came back and its archive node registered again. In that node's next outage, `up` in the removing directory or a survivor's restart made the network prune blocks that no archive had: 20 of 20 accepted transfers were `pruned`.

**Cause.** As in [the earlier bug](bug-replaced-archive-retired.md), a retirement was only a name, and every repetition applied it at the height of that moment. That fix gave a position to `recover` alone. The node's evictions were retired over and over in the same way.

**Fix.** A drain or a removal reads the head once, stores it in `network.json`, and sends only `lost_archives`. A node stores which names of a hand-written `retired_archives` it has applied. A join advances an archive node's registration, so a retirement that is delivered after the join loses too. A retirement covers one later eviction, because a forced removal usually precedes it; a join ends that.

**Rejected.** Taking the position at the next `up` if no node answers during the removal. The archive node may have returned by then.

**Cost.** One more status survey for each retirement, and optional fields in the archive file and in peers' summaries. A removal while no node answers retires only an archive node that never joined after the genesis. The nodes wait for the host's other nodes until `drain NAME`.

**Open.** If no node got the retirement, and the archive node returns before its eviction, nothing in the chain shows the return. The first delivery then retires it, even during an outage. Renewing a running node's registration would close that, but a removal while no node answers would then retire nothing; it was not tried. `TestDelayedRetirementSparesAnArchiveThatReturnedWithoutAJoin` is an expected failure.

**Tests.** `TestRemovedArchiveIsRetiredAtOnePosition`, `TestRepeatedRetirementSparesAnArchiveThatHasReturned`, `TestDelayedRetirementSparesAnArchiveThatHasJoinedSince`.
