# Readers of large blocks lost their connections

Found by a model that tested the [budgets of the routes](../route-budgets.md), on real processes. No release had it.

**Symptom.** Of 16 block streams that each read 1 MiB/s, 11 were closed within a line, without an error line (API13). Release 4 keeps all 16. Reads of single blocks had the same limit.

**Cause.** A reader held its whole block as structs and JSON, 550 bytes a transfer. To bound that, only four readers could hold a full block, and a waiter evicted one that had completed no write of 256 KiB for 1 s.
The kernel wakes a writer only once a third of its send buffer is free, so a steady reader looked idle. Any such limit also lets four slow readers delay all others.

**Fix.** The limit is gone. A reader holds its block as varints, about 15 bytes a transfer, and encodes 1,024 transfers for each turn and write. The JSON is the same. All 16 streams stay open, and so do 64 that read 256 KiB/s.

**Cost.** A full block takes 16 turns of the read budget instead of one. In three alternating runs, a lone reader got 37 to 41 full blocks a second instead of 42 to 49 (release 4: 25), and a lone stream 17 instead of 19 to 22 (release 4: 23).
4,000 readers of single blocks peak at 233 to 239 MiB instead of 219 to 224, and 64 streams at 178 MiB as before.

**Tests.** `TestSlowReadersOfLargeBlocksKeepTheirConnections`, `TestPackedBlockIsWrittenAsTheJSONOfItsBlock` and `TestUnreadBlockHoldsLittleMemoryAndIsIdleForAllItsWrites`.
