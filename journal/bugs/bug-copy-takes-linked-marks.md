# A copy with a linked genesis deleted the original's marks

Found by the [system test](../system-test.md), in seed 40616. A model had suspected it [by reading](bug-copy-deletes-linked-genesis.md).

**Symptom.** `fault wipe --all` and `down --delete` ran in a `cp -a` copy whose `genesis` was a link. The original was later restored from an image, four of its six nodes took new keys, and it had no quorum.

**Cause.** The wipe bound the shared marks to the copy, whose deletion then removed them.

**Fix.** A node whose marks are behind a link, and bound to another data directory that exists, is not started, wiped or adopted. The error names the link. Its deletion leaves the marks.

**Cost.** Such a copy needs its own `genesis` while the original exists.

**Test.** `TestCopyWithALinkedGenesisLeavesTheMarksToTheOriginal`.
