# Deleting a copy of a network erased the original's linked data

Found by a model that tested the operator's tools. It was a regression from [deletion in place](bug-data-on-own-file-system.md).

**Symptom.** The archive node's `data` or `data/history` was a symbolic link. `down --delete` or `fault wipe` in a `cp -a` backup exited 0, and the original then answered 410 or 503 for its old blocks.

**Cause.** Both directories had the same link, and deletion followed it.

**Fix.** Deleting a node, as in `down --delete`, `drain` and `host remove`, removes such links without following them, as release 2 did. That also protects a copy whose original is deleted.
A wipe must follow them, so it first checks the root directory that `node.json` names. If that is another directory and still reaches the same data, the host refuses. It also refuses to start the node, to open its store for `recover`, and to rewrite `node.json`, which would remove the evidence. If `nodes` or `nodes/NAME` is the shared link, it refuses the deletion too.

**Rejected.** The store's lock covers neither a stopped original nor a linked `history`. `record.isCopy` is false after the copy's first start, and true for a restored backup whose original is gone.

**What is left.** A copy does not find an original that was renamed afterwards, or another copy, so a start or a wipe there still uses the shared data: the known issue `copies-share-linked-data`. It looks like a restored backup, which must be able to start. A link at `nodes` or `nodes/NAME` copies nothing of the node, so deleting the original deletes it for both.

**Cost.** The files behind a link outlast their node, until the operator deletes them. A copy does not start a node whose link the original still has.

**Tests.** `TestCopyChangesNoLinkedDataOfTheOriginal`, `TestCopyOwnsLinkedDataAfterTheOriginalIsDeleted`.
