# A copy of a network stalls if one node's data is missing

Found by a model that tested restores. **It is open.**

**Symptom.** A stopped network of five was copied, and one node's data directory was deleted from the copy. After `up` all five were `stalled`. Release 2 served. The reason advised starting the wiped node, which was running.

**Cause.** Since [the fix for restores with marks](bug-restore-with-marks.md), a copied log votes only once every member has answered, or enough members with checked disks. The wiped node has a new key, so the old one never answers.

**Why it stays.** The obvious fix takes a new key under a member's name as proof that the old disk is gone. It is none. Take three validators, of which n1 and n2 accept a transfer. n0 and n1 are restored from older backups, and n2 starts without its data volume. The running nodes see exactly what this copy sees. If they continue, they can accept the rival of a transfer that an intact disk holds. Only the operator can tell the two apart, and `recover --force` asks.

**Change.** The reason now covers wiped nodes that run. On real processes, `recover --force` resumed the copy from its last block, whether the node was wiped before the copy, or its data or its whole directory was deleted afterwards.

**Test.** `TestCopyOfANetworkWithAWipedNodeResumes`, the expected failure `copy-with-wiped-node`.
