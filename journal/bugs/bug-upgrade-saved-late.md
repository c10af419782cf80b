# A stale record of release 4 refused transfers with a receiver's key

Found by a model that tested [an earlier fix](bug-unknown-member-refuses-receiver-keys.md).

**Symptom.** All nodes crashed within 30 s of the last one's upgrade from release 4, and that one stayed down. Transfers with a receiver's key got 503 until its eviction.

**Cause.** The peer file is written up to 30 s after a change, and a member's record of release 4 causes the refusal at any age.

**Fix.** A node writes the file within 250 ms once no member's record shows release 4 any more. Before that the refusal is correct, so the other upgrades need no early write.

**Cost.** One more write of the peer file in an upgrade.

**What is left.** A crash of all nodes in the middle of an upgrade can still leave such a record. It matters only if that member stays down until the others are upgraded.

**Tests.** `TestUpgradeOfAPeerIsSavedAtOnce`, `TestOnlyTheUpgradeOfTheLastMemberWakesThePeerFileWriter`, and `TestRecordOfRelease4InThePeerFileRefusesReceiverKeys` for the refusal.
