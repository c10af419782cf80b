# The roster's table grows when a wiped node keeps returning

Found by a model that followed other testers' leads. After twelve rounds of a wipe, an eviction and a prompt return, six validators had twelve entries.

**Cause.** A returning name considers only its first entry. If that one is too recent to reuse, the join appends another, even when the name's other entries are free.
The table is part of the state that rule version 2 hashes, so the allocation of format 0 cannot change.

**Options at the proposer,** both rejected by reasoning:

- Hold the join until the first entry is free. That keeps a node out for up to 128 blocks, just when evictions have shrunk the roster.
- Propose a leave for the new key first, which gives it a free slot. The chain would record a drain that nobody ordered, and the slot may be that of another evicted node, which loses its exemption.

Either does more harm than the bug. Unused entries count in no quorum, new names take them, and the table is capped at 20,000.

**Fix.** From [format 1](../chain-format.md) on, a join takes any reusable entry of its name.

**Tests.** `TestNodeThatKeepsReturningWithANewKeyReusesItsSlots`, and `TestFormat0KeepsItsAllocationOfSlots`.
