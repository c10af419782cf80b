# A node never resumed if all its peers were replaced while it was away

Found by three models, which tested membership, the operator's tools and other projects' public bug reports.

**Symptom.** After a partition, a pause or a host's outage during which `add` and `drain` replaced every other validator, the node stayed `stalled` until it was restarted.

**Cause.** It knew only drained nodes. Its own record left gossip a minute after its eviction, so the new nodes never learned its address.

**Fix.** An evicted validator, or a member that has been silent for five minutes, is an absent peer. Gossip replies carry such records to new nodes, the peer file keeps them, and rounds contact them until they answer.

**Attempts and alternatives.** Passing addresses in `fault heal` and `up` would miss real partitions and nodes that are run by hand. Keeping all departed records fails because drained nodes displace the evicted one.

**Cost.** While a peer is absent, at most one more gossip request a round from each node, and up to four more records in a reply. The record's age field carries the mark, so older releases accept it but do not pass it on. Only the 32 most recent absences are kept, for 14 days; beyond that the node needs `restart` after a complete turnover.

**Tests.** `TestAbsentNodeIsFoundAfterAllItsPeersWereReplaced`, `TestAbsencesAreBoundedInNumberAndDuration`, `TestAbsenceSurvivesARestart`, `TestEvictedNodeIsStoredAsAnAbsentPeer`.
