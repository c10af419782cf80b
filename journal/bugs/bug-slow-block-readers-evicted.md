# Readers of large blocks lost their connections

Found by a model that tested the [budgets of the routes](../route-budgets.md), on real processes. No release had it.

**Symptom.** Of 16 block streams that each read 1 MiB/s, 11 were closed within a line, without an error line (API13). Release 4 keeps all 16. Reads of single blocks had the same limit.

**Cause.** A reader held its whole block as structs and JSON, 550 bytes a transfer. To bound that, only four readers could hold a full block, and a waiter evicted one that had completed no write of 256 KiB for 1 s.
The kernel wakes a writer only once a third of its send buffer is free, so a steady reader looked idle. Any such limit also lets four slow readers delay all others.

**Fix.** The limit is gone. A reader holds its block as varints, about 15 bytes a transfer, and encodes 1,024 transfers for each turn and write. The JSON is the same. All 16 streams stay open.
The peaks under floods are as before: 235 MiB with 4,000 readers of single blocks, and 176 MiB with 64 streams.

**Cost.** A full block takes 16 turns of the read budget instead of one.

**Tests.** `TestSlowReadersOfLargeBlocksKeepTheirConnections`, `TestPackedBlockIsWrittenAsTheJSONOfItsBlock` and `TestUnreadBlockHoldsLittleMemoryAndIsIdleForAllItsWrites`.
