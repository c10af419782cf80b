# A member without a record made its peers refuse transfers with a receiver's key

Found by a model that tested [the previous fix](bug-unknown-member-counts-as-upgraded.md), on real processes.

**Symptom.** In a network that never ran release 4, all nodes restarted and one stayed down. A wiped or resynced node then served, but gave such transfers 503 for 3 to 10 s.
If the stopped member had just been added, every node did so until its eviction, for 10 to 60 s. In a mixed network, nodes that crashed just after a peer's rollback loaded
its earlier record and admitted such a transfer, and the peer never caught up.

**Cause.** A member without a record counted as release 4. But a peer file is written up to 30 s late, and its records are not gossiped for the first 10 s.

**Fix.** Only a record of release 4, of any age, causes the refusal, and that record is no longer late. A new one is written to the peer file within 250 ms. Every gossip reply begins with
up to four that belong to members and are not in the digest, so a node without a peer file has them from its first reply. The three cases now take 0.0 to 0.2 s, instead of 4.1, 9.3 and 60.1 s.

**Not chosen.** Admitting once the chain has such a transfer still refuses the first one. Gossiping all records of the peer file at once does not help where no file has the record.

**Cost.** One more pass over the address book for each reply. During a rollback a node writes its peer file up to four times a second.

**What is left.** A member of release 4 that no running node has a record of counts as upgraded, and so does one that was evicted: `evicted-release-4-node-stays-behind`. It needs `restart --to-release`.
Waiting for an evicted node instead would refuse those transfers for as long as its machine is gone. A tester showed the same for a member that was rolled back behind a partition.
An upgrade [was saved up to 30 s late](bug-upgrade-saved-late.md).

**Test.** `TestReceiverKeyIsAdmittedBesideAMemberWithoutARecord`, `TestFirstReplyHasASilentMemberOfRelease4` and `TestRollbackOfAPeerIsSavedAtOnce`.
