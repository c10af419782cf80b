# A block is still written twice

## Problem

Each block went to the disk three times: as zeros ahead of a growing log segment, as the log's record, and as the history's. At 30,000 transfers/s a machine with four validators writes 11 MB/s for each of those.

## Measured

80 writes each, in rotation, on ext4 in a busy virtual machine; two runs. Each cell is the thread's mean CPU time, then the median latency, in µs.

| Write | 24 KiB | 100 KiB | 420 KiB |
| --- | --- | --- | --- |
| Log, appending | 93, 110; 263, 289 | 123, 106; 394, 310 | 148, 129; 548, 509 |
| Log, with 512 KiB of zeros ahead | 86, 98; 265, 265 | 99, 111; 308, 305 | 133, 143; 688, 645 |
| Log, into a spare segment | 79, 93; 248, 258 | 87, 95; 280, 273 | 107, 116; 385, 426 |
| History, synced every 2 MiB | 30, 27; 26, 25 | 74, 71; 57, 55 | 235, 223; 179, 162 |

`log/end` takes 124 and 132 µs of CPU. Keeping it open would save about 35 µs, less a `stat` to notice its deletion.

## Decisions

- **A commit above 64 KiB writes no zeros.** They doubled the bytes of each new segment and added 140 µs to a commit of 420 KiB. A commit is also encoded in the pages that are written, which saves one copy; that was not timed.
- **The log and the history stay separate.** The log's copy of a block of 4,500 transfers costs about 30 µs more than a commit without it, and the history's 230 µs: together 0.06 µs a transfer, of about 2. To save the larger one, the
  history would point into the log's files. Those hold rivals, are reused as spares, and are quarantined as a whole after any damage, where the history loses one block.
  On machines whose fresh pages are expensive, the history's page cache costs more (2.7% of a machine in an overload), and reusing its pages is the smaller change.
- **The second sync stays.** Without it a truncated commit looks like a torn one, and nothing repairs the page that the next commit rewrites.

## A wrong guess

I took the zeros for a third of the log's CPU time. Direct writes cost by the request and hardly by the byte, so they cost only latency and disk bandwidth.
