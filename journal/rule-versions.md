# Rule versions and agreed results

## Problem

A version-1 header carried the digest of the block 32 heights earlier. A node with a wrong ledger therefore answered `accepted` for
an overdraft long before anything compared its result, and new nodes copied that outcome from it. The header also carried the hash
of a snapshot's *file*, so a release that only encoded snapshots differently halted the chain. And no release could change a rule on
purpose: a fee looked exactly like a bug.

## The result in the header

A version-2 header has the digest after its own block, and a hash of its outcomes. The digest cannot cover the block's ID, which now
depends on it. The outcome hash is separate so that a node without the ledger of that height can check stored or fetched outcomes.
The store does that on every read and write. Later versions keep this layout, so an old release can still decode the block that
tells it to stop.

## Speculative execution

Validators now execute blocks whose ancestors are undecided, on several branches.

| Option | Cost |
| --- | --- |
| A copy-on-write clone of the ledger for each block | 3.4 ms for 1,000 transfers in an earlier measurement, and 4 KiB for each page touched |
| A copy-on-write clone of only the tree of gaps | Not built: about 3 KiB for each gap that changes, kept until the block is decided |
| **An overlay of changed accounts and used nonces** | Below |

The overlay stores no gaps. Whether a nonce opens or closes one follows from the states of its two neighbors, so it keeps only a count
for each account, and a commit replays the used nonces on the ledger. `BenchmarkExecute`: execution and commit of blocks of 500
transfers among 1,000,000 accounts, three runs on one core of a busy machine, with warm caches and before the changes below.

| Uncommitted ancestors | ns a transfer |
| --- | --- |
| 0 | 297 to 347 |
| 4 | 396 to 497 |
| 63 | 1,065 to 1,229 |

Version 1 executed in place in 102 ns. At 5,000 transfers/s the difference is under 1% of a validator's quarter core, so I added no
filter to skip ancestors.

Version 1's expiry picks the account with the most gaps, which an overlay cannot know. When a cap is exceeded, the overlay flattens
itself and its ancestors into a clone. Random nonces at version 1's total cap then cost 25 µs a transfer, against 5 µs in place. Only
the replay of such a stored chain pays that.

### With cold caches

A profile of one of eight real validators at the reference load gave 1.1 µs a transfer for execution and commit, more than twice
the benchmark, and 2.6 µs for a block's signatures. Other processes evict the caches between blocks. The benchmark now does that too, and
includes decoding. Each row adds one change to the row before. Four ancestors, five alternating runs at a load average of 21.

| Change | ns a transfer, median (range) |
| --- | --- |
| None | 1,261 (970 to 1,321) |
| Load all of a block's accounts in one loop first, so that the misses overlap | 1,046 (830 to 1,255) |
| The same before the commit. **Dropped**: the lines are still cached | 1,029 (888 to 1,208) |
| A table with linear probing instead of Go's map | 919 (766 to 1,341) |
| One search of the ancestors for a receiver instead of two, and transfers decoded in place | 854 (776 to 1,167) |

The ranges overlap, so only the total is firm: the last row beat the first in all five runs. It is worth 0.8% of a core that runs four
validators. Signatures are the larger part. Zipf batches of 12, 50 and 500 take 8.6, 4.1 and 2.3 µs a signature, about
[twice their limit](signature-verification.md#roofline), and I changed nothing there. A third of that time is point decompression, which a proposer
could spare the others by sending each point's x coordinate. That would save about 0.8 µs and make a relayed block half as large again. It was not built.

## Snapshots

A version-2 block commits to a hash of fixed-width fields, computed by code that the file encoding does not share. It takes 18 ms for
1,000,000 accounts. The cost is that a download can be checked only once it is complete and decoded. State sync groups peers by
their file's hash, tries the largest group first, and remembers the files that it refused. With half of six validators on a release
with another snapshot format, no transfer stayed pending in 50 s. Before, the chain halted.

A snapshot at a version-1 height may have rival carriers of both versions, so such a state has two commitments.

## Outcomes of version-1 blocks

They have no hash, and release 1 could store wrong ones.

| Option | Why not |
| --- | --- |
| Trust a peer that holds the next 32 blocks, as before | A rolled-back node holds them, and still has its wrong outcome |
| Ask two or three peers | They may have copied it from the same node, and there may be only one archive |
| **Replay from the genesis** | Chosen. It downloads those blocks twice, so other nodes than archives stop at 4,096 heights |

The replay keeps 16 bytes a height, and the outcomes of any block that arrived with wrong ones, so the copy is right even if every
peer is wrong. [stored-outcomes.md](stored-outcomes.md) covers the outcomes that a node already stores.

## Activation

Announcements and the operator's request are kinds of roster change, so they reach the proposer as joins do, and consensus knows
nothing of them. A validator that has announced nothing counts as running version 2, so a network that never changes its rules pays
nothing. Each change names the height at which it was made, or a delayed copy could undo a rollback or a withdrawal.

- **Nine tenths of the roster.** A quorum would be enough for safety, but every node left behind stops. With a tenth left behind,
  another tenth can still fail within the fifth that may be down. Requiring everybody would let one dead machine block a release.
- **The request waits on the chain,** not in the command. It survives the operator's terminal, and needs a way to withdraw it.
- **The next block switches.** A delay would give nodes that are too old time to warn, but they cannot upgrade themselves.

Ten validators in three emulated sites at 2,000 transfers/s, rolling out a fee, one run each. With eight upgraded, the request waited.
With nine it activated, the tenth exited as too old, and the slowest of 100,000 transfers took 287 ms. With all ten upgraded in one
command, it took 651 ms.

The first `rules` command read a node that had not caught up, and so reported version 2 for a network that still ran release 1.
