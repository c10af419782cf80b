# Look-ups of pruned transfers: proofs and budgets

**Problem.** A header has one hash of its whole body. So a node proved an archive's answer by downloading and decoding the block: 1.5 MB and about 8 ms for one transfer, outside every budget ([the bug](bugs/bug-pruned-lookups-lack-budget.md)). A budget alone would leave 11 look-ups a second in full blocks, at 16 MiB/s. The late losers of an overload need hundreds.

| Option | Verdict |
| --- | --- |
| A Merkle root in the header | Rejected: a new format, and no gain for stored blocks |
| The word of two peers | Rejected: both may run the same faulty release |
| SHA-256 midstates of the body | Rejected: a proof still has the rest of the body, half of it on average |
| A larger or denser cache of uses | Rejected: scattered look-ups in a long history never hit |
| A digest that the node computes when it accepts the block | Chosen |

**Proof.** A node hashes a block's uses in chunks of 128, and keeps the hash of those hashes under the block's ID. An archive sends one chunk and all chunk hashes, 9 KB at most for a default block. The chain of evidence is as strong as before: the ID is a proven ancestor, and the digest comes from a block that the node itself had. Without a digest or a matching proof, the node downloads the block, and then keeps its digest. That covers restarts, snapshots, blocks of under 256 transfers and archives of release 4.

**Budgets.** On both sides the work runs in the quarter of the CPU time that local look-ups have. An archive lets 8 searches and 4 downloads wait, and refuses more as busy. An asking node starts 1,000 look-ups a second at most, slows down when a peer is busy, and downloads 8 MiB/s.

## Measurements

Zen 5, blocks of 16,384 transfers, one run each.

| | Cost |
| --- | --- |
| The digest, on every validator | 37 ns a transfer: 0.2% of a core at 50,000/s |
| A proof, at an archive that must read the block | 0.54 ms, and 0.41 ms once the block cache reused its buffers |

Four validators on two cores carry 15,000 new transfers a second, beside repeats of pruned transfers and a reader with 5 a second.

| Repeats | Version | New transfers over 2 s | Slowest | Repeats answered | The reader's slowest |
| --- | --- | --- | --- | --- | --- |
| 500/s | Before | 62,059 of 375,000 | 8.0 s | | No reader |
| 500/s | Without reused buffers | 0 | 0.33 s | 350/s | No reader |
| 500/s | With them | 0 | 0.36 s | 470/s | No reader |
| 500/s | The same, after a restart of the asking nodes | 0 | 0.30 s | 400/s | 2.6 s |
| 5,000/s | Before | 25,220 of 300,000 | 2.9 s | 510/s | 1.3 s |
| 5,000/s | A busy peer doubles the interval | 0 | 1.02 s | 380/s | 7.3 s, after 503 |
| 5,000/s | Final | 0 | 0.86 s | 530/s | 1.6 s |

The first case then ran twice more before and three times after, alternately, on a shared machine. Before, the slowest new transfers took 1.1 and 1.6 s, so the bug made transfers late in only one run of three. After, they took 0.52, 0.89 and 0.31 s, with other changes of that hour.

Beside release 4, every look-up needs a download, and 200 scattered repeats a second exceed the byte rates. No new transfer was late, and all of the reader's 50 look-ups were answered after retries: within 3.9 s through nodes of release 4, and within 12.6 s from an archive of release 4.

**What failed.** At first each refusal doubled a node's interval. A node was refused several times before the archive's queue had drained, overshot, and its look-ups timed out in its own queue. Now a refusal adds half, and counts once in 25 ms. It also counts only if no other peer answers, or one archive with a stalled disk would slow the look-ups at all others.

## What remains

- An archive reads and checksums the whole block for each look-up, which is two thirds of the 0.41 ms. That caps it at about 600 a second in full blocks for each core. More needs a checksum for each chunk on disk.
- The download of a block from a history store holds no turn, and has [a budget of bytes](bugs/bug-store-downloads-lack-budget.md).
- Digests are in memory only.
