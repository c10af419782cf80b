# A full host kept serving a revoked token

A model that tested the fixes of access control found it.

**Symptom.** `credential revoke` exited with 1, and the nodes of a host with a full disk accepted the token until space was freed.

**Cause.** An agent and its nodes use a policy only once it is stored, and storing it needed new blocks.

**Fix.** The agent keeps two spare files, each 18 KiB larger than its credential, and swaps one in when the disk is full. One was not enough: the first update has no earlier file to reuse, and a rotation makes three.

**Cost.** About 45 KiB on each host. A host that was full before this agent first ran, or whose disk takes no write at all, is still named by a failing command.

**Tests.** `TestFullHostAppliesRevocationsAndRotations` and `TestReservedSpaceOutlastsSwapsOfAMissingOrSmallFile`.
