# A silent member of release 4 counted as upgraded

Found by a model that tested the core, on real processes.

**Symptom.** Two of seven nodes ran release 4 behind a partition. After a crash of the other five, or after ten minutes, those admitted a transfer with a
[receiver's key](../receiver-key.md). After the heal the two could not decode its block, and never caught up.

**Cause.** `HasRelease4Peer` read `ListPeers`, which omits the records of the peer file and of peers that are silent for ten minutes. It also returned false without a roster.

**Fix.** Admission asks `MayHaveRelease4Peer`. It is false only if the node knows the roster, and has a record of a later release, of any age, for the name of every member that stays.
So a restarted node beside a stopped, upgraded member still admits such transfers. Cursors keep the old predicate: there, taking an unknown member for
release 4 would drop their position and weaken the check of the chain, while the opposite mistake costs one request.

**Cost.** Such a transfer gets 503 while a member has no record: until gossip brings it, or the member starts or is evicted. A node that serves it copies the address book once more in a second.

**Second fix.** That cost broke the 2 s promise without any release 4, so [a member without a record counts as upgraded again](bug-unknown-member-refuses-receiver-keys.md), and records of release 4 arrive sooner.

**Test.** `TestMemberWithARecordOfRelease4IsNotUpgraded`, and those of the second fix.
