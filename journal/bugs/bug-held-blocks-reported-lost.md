# `audit` and `check` failed a network whose stopped node held the missing blocks

Found by a model that tested the verdicts.

**Symptom.** One of seven nodes was killed, the others pruned the first blocks, and the archive node was wiped. `audit` exited 1 with "heights 1 to 128 are lost",
although the archive reported no loss, and got 31 of them once that node started. `check` failed `history` for the correct 503. It also did so without an archive node, while one member was stopped.

**Cause.** Both took only a silent archive node as missing evidence. Since nodes keep blocks for the archive, and ask every member before they answer `pruned`, any silent node matters.

**Fix.** `audit` reports missing evidence while a listed or evicted node is silent, unless that node has told an archive that it lacks the gap. `check` leaves an unanswered `history`
unchecked if no archive node is complete, and either a node is unreachable or an archive is backfilling. Both now exit 3 in those runs, and `audit` exits 1 for the blocks that are still missing after the start.

**Cost.** A real loss is exit status 3 until the silent nodes are started or drained.

**Tests.** `TestBlocksAreNotLostWhileASilentNodeMayStoreThem`, `TestUnavailableHistoryIsExcusedOnlyWhileItsHolderMayBeSilent`.
