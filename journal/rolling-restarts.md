# Where a rolling restart's time goes

**Problem.** 1,200 of 2,000 validators restarted in 70 s, and 240 of 600 in 75 s at 30,000 transfers/s. A join took 14 to 24 s.

| Stage | Time | Measured on |
| --- | --- | --- |
| A restart on an idle core | 1.4 s, of which the stop is 0.75 s | 12 validators |
| From a start to `serving`, without the driver | 1.0 to 1.25 s | 1,000 simulated validators, a tenth at once |
| A batch of 60 at 30,000/s | 53 served after 6 s. The last took 16 s, and in the next batch over 19 s, of which 10 s were to load its state | 150 one-core machines |
| The check of a release's digests | 4 s | The same |
| A join at 30,000/s | 14.6 s: 2.7 s to start, 2.6 s for the snapshot, 5 s for 160 blocks, 4.2 s for the roster's 32 blocks | The same |
| A join at 5,000/s | 3.1 s | 12 validators |

## Changes

- **Stragglers.** A batch of ten or more ends while a fifth of it still starts, and the next is smaller by as many. So no more nodes are down than before. A release's first batch still waits for all.
- **Digests.** A node's blocks count from when it votes, so one batch is checked while the next starts.
- **Gossip.** Each restart replaces a record, and a bucket with a replaced record was sent whole. With 2,000 simulated nodes, a batch cost every node 629 packets, 335 of them in one second. Replies now hold mostly the records of the last 2 s: 157 packets, and the same time to converge.

The first two were not timed on many machines. A batch still needs about 6 s at 30,000/s, so ten of them and three archive nodes exceed 60 s. Nothing here shortens a join.
