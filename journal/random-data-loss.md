# A random test of lost data

## The problem

Each fault and each remedy for lost data had a test of its own, and the bugs were in their combinations. `internal/verify/dataloss` draws them from a seed, on real
processes under load. [The last section](#random-losses-of-data) lists its operations and invariants.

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

## Two seeds on an overloaded machine

At a load average of 80 to 215, seed 4101 logged no event for 15 minutes, and seed 4110 exceeded the two minutes of a repair. Neither is a hang of the product.
Both passed unchanged at a load average of about 100, in 111 s and 180 s, which explains nothing.

**4101: the checker fell behind the load.** It walked from a block to the genesis several times for each exchange, and the clients go on while it checks. With little CPU,
each check took longer than the period that it covered, and the chain grew meanwhile. The original run left no record, so we reproduced the symptom by stopping only the
test's process for 44 of every 50 ms. One run each, side by side:

| `findAncestor` | Step 3, which runs only `status` | The seed | CPU time in `checkInvariants` |
| --- | --- | --- | --- |
| A walk over the parents | 386 s, and it ended only after the throttling did | Not finished after 635 s | 70 s. `findAncestor` took 65 s in all |
| With skip pointers | 41 s | Passed in 331 s | 4.6 s |

The results of the search are the same, which a test checks against the walk. The transcript now marks the verification of answers.

**4110: a long repair, and the checker's time counts.** Its transcript shows no wait without progress. The repair needs a 20 s stall, three calls of `recover` and two of `restart --resync`,
because each flag is passed only after a refusal. Of the 135 s until the last remedy had succeeded, those commands and `up --adopt` took 72 s, the stall 18 s,
and the test's checks and calls of `status` between them about 45 s. The same remedies took 55 s in the rerun. The limit is unchanged, so a machine that is as overloaded can still exceed it.

With the skip pointers, seeds 4102 to 4113 passed, four at a time on four shared cores, in 55 to 289 s.

## A stricter check of last copies

`listRemoved` takes any remaining copy for a survivor, even one in a log below its snapshot, whose later deletion it excuses. A version that does not was tried, and is not in the repository.
Of 185 runs, with seeds from 5001, 5101 and 6001 and all but five with that version, only seed 6028 failed. That was an error of the new check: a returning snapshot had only changed the class of a log's blocks.
With that case excused, the seed passed, and so did 4, 13 and 104. No run showed a loss.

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

## The rules in detail, at `f21ef4da`

### Random losses of data

`internal/verify/dataloss` is a Go test. It operates three to six validators through the command line, with or without agents, under up to 2,000 transfers/s.
Histories of 4 MiB and a snapshot every 24 blocks make them prune, and the first operation waits until one has. While no archive node runs, a burst exceeds that retention again.

```sh
go test ./internal/verify/dataloss                                                        # the fixed seeds
go test ./internal/verify/dataloss -timeout 1h -parallel 4 -seed 100 -seeds 40 -steps 12  # more
```

A seed draws the operations, their nodes and their variants. Timing still varies. A failure prints the seed, every command and fault, and the
command line that repeats them. `-artifacts` keeps a failed seed's disks and logs, and `-binary` tests another build.

| Kind | Operations |
| --- | --- |
| Commands | `backup`, `restore` with another node count, `drain`, `restart --resync`, `add`, `host remove`, `up --adopt` |
| Processes | Any number of nodes are killed. An agent is killed, with or without its nodes |
| Disks | A wipe. A history segment is overwritten, truncated or deleted. A data directory or a subdirectory disappears and returns, or an old copy replaces it. A host is reinstalled |
| Loss of a quorum | At least half of the disks go, often with answers that the others lack. After `recover`, they may return with that abandoned branch |
| Repair | The faults end, and the test follows `status` and the commands' refusals. It passes `--keep`, `--destroyed` or `--force` only after a refusal |

Faults overlap until the next repair, and every run ends with one. The checker builds its own tree of all branches from the nodes' files, and shares only the decoders with the product.

| Invariant | Check |
| --- | --- |
| 1. Every answer is from the serving head's chain | Each served block, outcome, 404 and balance matches the tree at its position, which is an ancestor of that node's head. A confirmed one is also on the network's branch |
| 2. Nothing unforced removes a last copy | Between two faults, each accepted block of any branch stays in some history, log or quarantine. Without `--keep`, `recover` drops no block that extends its chain on a readable disk |
| 3. Exactly the lost answers are reported | A request with an earlier answer's position gets `chain_replaced` if the chain lacks that block, and otherwise the same outcome. Only discarded heights are `pruned` |
| 4. The remedies bring the network back | Within two minutes every node votes, and every height is served or discarded. The test discards no height that a readable history holds, or a drained node's log above its snapshot |

Invariant 2 has three exceptions. Nodes may prune for 3 s on the word of an archive node that has just lost its disk, and for any time if its copy was silently damaged.
A log's copies of its newest snapshot's ancestors count as deleted already. A quarantined block of an abandoned branch may be deleted with its host.
