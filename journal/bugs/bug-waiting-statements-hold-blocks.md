# Statements that waited for a turn each held a block

Found by a model that [flooded each route](../route-budgets.md), on real processes.

**Symptom.** 1,024 streams of a busy account, in blocks of 16,384 transfers, took an archive to 2.1 GB. Its cap is 193 MiB.

**Cause.** A statement took a buffer from a pool before it waited for its turn, so each stream grew its own to the size of a block. Earlier tests had small blocks.

**Fix.** It takes the buffer within the turn. The same flood now peaks at 160 MiB.

**Test.** `TestStatementsThatWaitForATurnHoldNoBuffer`.
