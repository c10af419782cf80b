# A random test of lost data

## The problem

Each fault and each remedy for lost data had a test of its own, and the bugs were in their combinations. `internal/verify/dataloss` draws them from a seed, on real
processes under load. [The fault tests](../docs/fault-tests.md#random-losses-of-data) list its operations and invariants.

## Decisions

| Question | Chosen | Instead of |
| --- | --- | --- |
| Where the truth comes from | A tree of all blocks, read from the nodes' files after each operation | One node's block stream, which shows one branch and is itself under test |
| Outcomes | Amounts that are always or never covered, so the first use of a nonce decides | A second ledger |
| Which copies count | Those in the present data directories | Also backups and unmounted disks, which would excuse the removal of the last copy that the network can reach |
| When a copy is gone | After four reads in a row have missed it | Pausing all nodes for each read, which changes their timing |
| Who repairs | Code that follows `status` and the refusals | A fixed remedy for each fault, which cannot find a state without advice |

## Runs

Eight operations a seed (four for seeds 1 to 3), with up to 11 networks at once on four cores, on tmpfs. A seed took 22 to 322 s.

| Version of the test | Seeds | Failed |
| --- | --- | --- |
| First | 1 to 21 | 4, 6, 14: the test |
| Those three corrected | 4, 6, 14, 22 to 24 | None |
| An abandoned branch returns at once | 7 to 10, 13, 15, 16, 19, 25 to 37 | 8: the product. 19: the test |
| A repair follows that return | 13, 15, 18, 19 | None |
| The branch's nodes stay a quorum | 7, 9, 13, 15 | 7: the product |
| Bursts without an archive node, and the fix below | 7, 8, 38 to 48 | 7, 48: the test |
| The checker reads `.damaged` files | 4, 7, 13, 48 | 7: the test |
| It compares the node's epoch | 4, 7, 13 | None |

The fixed seeds 4 and 13 took 74 s together on two cores, on tmpfs. On a disk that other work had saturated, they had not started their agents after six minutes, and were stopped.

## Findings in the product

- **A node exited at every start, and no message named a remedy.** Its log continued one branch, and its newest snapshot was of another. The store compared only their heights.
  In seed 8 an old `log/` had returned. In seed 7 an old `history/` had returned and `recover --keep` had chosen its branch, so the node downloaded that branch's snapshot beside its own log.
  The store now compares the block IDs too, and quarantines such a log.
- **`drain` advised deleting a data directory** to give its blocks up (seed 6). That only makes it unavailable. It now advises `up --adopt`.

## Errors in the test

- Seed 14 mounted a disk over a directory that a wipe had formatted since, and so deleted blocks itself.
- Seed 6 did not run `up --adopt` for a draining node, although the error said so.
- Seed 19 took the only validator's disk with blocks that the checker had not read. It now reads each disk that it takes.
- Seeds 7 and 48 reported blocks as gone that were in the quarantine, in files with the suffix `.damaged`.
- Seed 7 then called a block abandoned although `recover --keep` had just returned to its branch. The checker had compared the block's epoch instead of the node's.
- Seed 4 counted a log's blocks below its snapshot as last copies. A log segment is larger than the test's retention, so they outlived the history's copies.
  No command reads them, not even before `discard`. The checker now exempts them.
  That is no loss: they have no outcomes, no pruner counts them as a copy, and the history had released each of those heights with evidence
  (`TestLogBelowTheSnapshotHoldsNoBlockThatThePrunerHasNotReleased`). Keeping the history back until the log is pruned would only raise the least retention by a segment of 8 MiB.

## Planted bugs

| Bug | Missed by | Caught by |
| --- | --- | --- |
| A history serves its files without proving them | Seed 13 at first, and seed 9 | Invariant 1, seed 13: a look-up had another outcome than the head's chain |
| Expired segments are pruned without evidence | Seeds 13 and 18 at first | Invariant 2, seed 4: 27 blocks were gone |
| A refuted position is admitted | | Invariant 3, seed 13 |

The misses showed two wrong guesses. The test stopped up to half of the nodes so that the others would build a branch alone, but those were then often no quorum: the first 21
seeds had no diverged node and no `--keep`. And an archive node was rarely down for the 22 s that it takes to fill the retention, so no last copy expired.
The test now prints what each seed has exercised. The fixed seeds are the two that caught these bugs.

## Not covered

Partitions, power loss, full disks, faulty releases, validators that were started by hand, `--archive 0`, two operators, migrated chains, and a restored network beside its running original.
