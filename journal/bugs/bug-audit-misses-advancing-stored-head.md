# `audit` left P2 unchecked beside a node that was catching up

Found in [runs on 2,000 validators](../where-the-time-goes.md), in four of six audits.

**Symptom.** The audit exited with status 3: "its last block is at height 443, and heights 1 to 438 could be read". The node was on the right chain, and behind the others.

**Cause.** The audit reads the stored head of each node that serves no reads, after it has read the chain up to the heights of its last poll. A node that is catching up passes those heights meanwhile.
The comparison is repeated for 10 s, which hides that in a small network. On 2,000 validators with saturated machines, one pass takes that long.

**Fix.** If a stored head is above the chain that was read, the audit polls again and extends the chain before it compares. That costs one more poll in such a pass.

**Test.** `TestStoredHeadThatAdvancedSinceThePollIsCompared`, whose second half finds a fork at such a head.
