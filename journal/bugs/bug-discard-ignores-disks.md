# `discard` gave up blocks that a disk held

Found by a model that read release 4.

**Symptom.** An unforced `discard` succeeded although a diverged node, an unlisted copy of a node or a replaced data directory had the blocks.

**Cause.** It checked the serving and the drained nodes of its own list. A diverged node's heights also counted as held, which skipped the checks of the other disks.

**Fix.** One guard covers those disks, and restored directories without a record. The cost is that a network with a replaced instance needs `--force`, unless a recovery has declared that instance destroyed.

**Test.** `TestDiscardAccountsForDisksThatServeNoBlock`.
