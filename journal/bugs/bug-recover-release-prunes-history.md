# `recover --release` moved to release 2 unchecked

Found by a model that tested the operator's tools.

**Symptom.** During an archive node's outage the command exited 0, and 12 of 20 accepted transfers became `pruned`.

**Cause.** Only `restart` and `up` checked that release 2 would delete no last copy.

**Fix.** `recover` makes the same check before it moves a node.

**Cost.** Such a recovery needs a newer release, and the rollback follows the backfill.

**Test.** `TestRecoverMovesNoNodeToAReleaseThatPrunesItsOnlyCopies`.
