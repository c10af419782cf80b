# `pruned` although a node that was not asked holds the block (open)

Found by reading, by the models that fixed [archive outages](bug-archive-outage.md) and [evicted holders](bug-evicted-holders.md). No fix was built for either case.

## Without an archive node

**Symptom.** With eight nodes, one of which has a larger retention, a look-up is `pruned` and a block is 410.

**Cause.** A node asks six peers.

**Why it is open.** Only an answer from every member proves an absence. Among 2,000 that takes as many connections, on any client's request, and one silent member
turns every `pruned` into 503. A larger sample only moves the limit. Nodes would have to publish their ranges in gossip, which nodes of release 2 do not.

**Test.** `TestHistoryIsNotGoneWhileAMemberOutsideTheSampleHoldsIt`, an expected failure.

## After an eviction under release 2

**Symptom.** An upgraded archive with a gap reports it in `lost_ranges` while its holder, which was evicted before the upgrade, is silent.

**Cause.** Release 2 stores no record of an eviction, and the block that contains it may be in the gap.

**Why it is open.** Only the address book may still list the node, and it does not tell an evicted node from a drained one, for which the archive would wait in vain.

**Test.** `TestBlocksAreNotLostAfterAnEvictionUnderRelease2`, an expected failure.
