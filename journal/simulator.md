# The simulator

**Problem.** A bug in a rule that errs once in 1e15 tests almost never shows as a divergence, so a checker of the promises alone would pass a broken engine.

**Choice.** The checker sees every disk and tests the invariants behind the promises ([docs/testing.md](../docs/testing.md)). Each of eight planted engine
bugs then fails within the 200 seeds of the ordinary test, and scripts catch seven more. Bulk catch-up is modelled rather than run: it is I/O with no
bearing on votes, and has its own tests on real sockets.

The event queue is a heap of 16-byte keys, and datagram buffers are reused. A seed of 3 to 50 validators costs about 0.3 core-seconds, or 0.5 with roster changes.

## What it found

| Seed | Finding | Fix |
| --- | --- | --- |
| In the first 100 with roster changes | A drained node's join took effect after it had gone | The engine ([membership.md](membership.md)) |
| A counter, not a failure | The relay missed part of each site | The engine ([transfer-path.md](transfer-path.md)) |
| 756 and 2497, up to 20 validators | The harness paused a fifth on top of members whose keys were lost, leaving no quorum | The harness counts those as stopped. An independent check found that this skipped the latency check in 1% of runs, and it now waits for the evictions. |
| 58651 of 100,000 | The harness wiped four of eight keys while a join and an eviction were undecided | The harness expects a stall once wipes have cost the quorum. No other run changes. |

The full runs were at `93fd5cc`, before the last harness change. The two of 100,000 seeds were repeated at `4736d9f`, and passed.

**Independent review of seed 58651.** The old check was wrong. At height 66 the roster has eight keys and four are wiped, which is over the 45% past which
only `recover` helps. The two changes that made this roster were proposed at 6.8 and 7.0 s, when it still had a quorum of keys, and the fourth wipe came at 7.9 s.
But the replacement looked only at the final roster, so it would also have excused an engine that evicts intact validators after a wipe until the
lost keys block the quorum. A stall is now expected only if the blocks proposed up to the last wipe or old disk already imply it (`TestNeedsRecover`). Seed 58651 still
passes; the 100,000 seeds were not repeated. The checker does not test that an evicted validator was silent for the whole timeout, so it would miss a wrong eviction
that precedes the last wipe.

The same seed shows that a wiped node which is drained before it rejoins exits with its old key still in the roster, until that is evicted. Two of the four keys were such.

## After the changes to failover and racing

The simulator now charges two round trips for a stream's first message. 100,098 seeds with a fixed roster passed at `158c6b3`. Of as many with roster changes, two failed:

| Seed | What happened | Outcome |
| --- | --- | --- |
| 98598 | 14 roster changes, one every 32 blocks, did not finish in a minute, because racing had slowed the blocks | Fixed in `1fdb0cd`. The 100,000 seeds were repeated |
| 29455 | Three founders. Two joiners were wiped, the second 0.7 s before its join was proposed, and a cut-off founder was evicted in between. Two of the four keys were then lost, so the chain needs `recover` | Still fails |

The harness excuses such a stall only if the blocks proposed before the last wipe imply it. A proposer cannot know that a joiner died after asking. Deferring joins while a member is silent
would prevent this case, but would also keep a roster of three with one dead member from ever taking a replacement. We changed neither the engine nor the harness.

## Against the design's model

The model decides one block with evenly paced rounds. The engine is shown as first written, with the same pacing, and with bursts, before [failover.md](failover.md). All are for 2,000
validators: a block's median / worst in milliseconds.

| Case | Model | Evenly paced engine | With bursts |
| --- | --- | --- | --- |
| Healthy | 520 / 582 | 460 / 535 | 257 / 289 |
| Split | 839 / 1,125 | 775 / 981 | 435 / 493 |
| 20% paused, not yet suspected | 1,507 / 1,863 | 784 / 907 | 756 / 930 |
| The same, split | 2,042 / 2,815 | 1,051 / 1,157 | 1,036 / 1,153 |
| 20% paused and suspected | 720 / 779 | 656 / 724 | 365 / 392 |
| The same, split | 1,036 / 1,372 | 892 / 1,003 | 639 / 697 |
| One site lost | 1,137 / 1,191 | 1,091 / 1,149 | 588 / 606 |
| After a partition | 1,174 / 1,268 | 887 / 964 | 485 / 684 |
| Classic, healthy | 1,129 / 1,199 | | 1,075 / 1,141 |
| Classic, split | 1,796 / 2,580 | | 1,070 / 1,139 |
| Classic, 20% paused | 13,926 / over 30,000 | | 3,075 / 4,496 |

Three differences are expected. The engine suspects paused peers after half a second, which the model's "not yet suspected" never does. Two racing
proposers split the vote evenly only when their blocks happen to arrive together, so the split rows depend on the seed (the last column's is not a gain from
bursts, which racing does not use). And the classic rule with a fifth paused takes 3 s, not 14 s, most likely because it shares the engine's catch-up: once one
lucky validator has finalized a block, those a second behind import it. We did not confirm that by turning catch-up off.

## Faulty releases and old disks

The first simulator ran one release and restored at most one disk, in rosters of 12 or more. So it missed the forks and wrong answers that real processes showed.
It now draws both to the limits of the fault model. Two of those limits depend on rosters that change during a run:

- A roster change can turn a faulty minority into a majority. The harness rolls every faulty release back when such a change is accepted, which is `Depth` heights before it applies.
- An undetected restore is allowed only if every roster from the old disk's height to `Depth` above the accepted one has slack for it, counting the earlier restores at those heights.

Restores at random times rarely meet the order that forks. So half of them stop the nodes that a quorum can do without, and later start exactly those with the old disk.

| Seed, with 3 to 20 validators | Finding | Fix |
| --- | --- | --- |
| 359; 89 with roster changes | After a rollback from a release that checks no signatures, nodes restored a forged block from their log as verified, kept voting for it, and stalled the chain | The engine verifies restored undecided blocks again |
| 1723, 1783 | The harness paused one of five, and then peers exposed a restored disk, which left three keys for a quorum of four | The harness counts a restored node among the stopped fifth |
| 32969 with roster changes | The harness wiped keys past its own margin, leaving exactly a quorum. 0.3 s later, before any node could suspect them, the proposer evicted an intact member that had been silent for the whole timeout | No proposer can know. Only after such a loss, the harness now expects a stall that blocks proposed within 1 s imply |

## Release 1 at 2,000 validators, on infinitely fast machines

`snownet sim measure --nodes 2000 --rate 1000`, and `--consensus classic --rate 100`, one seed, in milliseconds. A block is timed from its
proposal to each validator's durable acceptance. Rivals are two racing proposers. The classic column predates commit `8ff818c`.

| Case | Block, median / worst | Transfer, p50 / p99 | Classic: block, median / worst |
| --- | --- | --- | --- |
| Healthy | 256 / 286 | 364 / 471 | 1,075 / 1,141 |
| Rivals | 431 / 491 | 543 / 675 | 1,070 / 1,139 |
| 20% paused, not yet suspected | 645 / 845 | 620 / 870 | 3,075 / 4,496 |
| The same, the proposer among them | 462 / 635 | 577 / 849 | |
| The same, with rivals | 1,118 / 1,323 | 861 / 1,457 | |
| 20% paused and suspected | 453 / 514 | 606 / 765 | |
| The same, with rivals | 688 / 800 | 765 / 897 | |
| One site lost | 959 / 1,043 | 1,197 / 1,466 | |
| After a 10 s three-way partition, from healing | 1,567 / 1,656 | 893 / 1,588 | |

At 1% packet loss no validator is wrongly suspected, and 90% of them know of all 400 paused ones after 650 ms
(`go test ./internal/sim -run Detection -v -detection-nodes 2000`).

## Parameter sweep of release 1

`snownet sim measure --nodes 500 --rate 500` with one flag changed. Each cell is a transfer's p99 in milliseconds, from one seed; the rival and paused
columns vary by several hundred with who proposes.

| Flag | Healthy | Rivals | 20% paused | Site lost |
| --- | --- | --- | --- | --- |
| Defaults | 466 | 915 | 907 | 1,624 |
| `--sample-size 10` | 456 | 722 | 830 | 1,355 |
| `--sample-size 40` | 546 | 727 | 923 | 1,373 |
| `--theta 0.6` | 567 | 756 | 964 | 2,454 |
| `--theta 0.65` | 657 | 879 | 1,281 | 6,228 |
| `--query-rate 200` | 756 | 960 | 1,368 | 3,142 |
| `--query-rate 800` | 357 | 531 | 719 | 788 |

k=10 is as fast as 20, but closes twice as many rounds, which raises the error bound. θ is as low as the slack allows. 800 queries a second is
faster, but polls at 400 already take most of a half core on real machines.

## The one-step engine

The checker got the owned ballot's rules before the engine existed, and three families were added: `sickness`, `heal` and `overload`. A failed seed prints its faults,
and a broken P3 the blocks that were proposed while the transfer waited. Most diagnoses below needed nothing more.

| Family and seed | Finding | Fix |
| --- | --- | --- |
| `chaos` 33, 231 | A race never voted. Strata of one or two validators gave each site a fixed sample in which its own block won 4 to 3 | One random offset, so that every validator has the same chance |
| `chaos` 13694, roster changes | An owned block that failed verification before its parent arrived was never reported as rejected, so two ballot-0 locks stayed for good | The rejection is reported once the parent is attached |
| `chaos` 13209, roster changes | A restarted node drained and exited while its join was in an undecided block | The drain waits for that block |
| `chaos` 21798, roster changes | A join was proposed 0.5 s after its node had lost its key, and cost the quorum | A join request lives 300 ms, not 1 s. A shorter race remains |
| `chaos` 10273 | 104 queries under a cap of just below 104 | A query's cost is rounded up |
| `chaos` 27622, roster changes | Twelve joins and leaves, one in 32 blocks of a race, took over the minute that the harness allowed | The harness was wrong about the rate limit. It now waits while a join or leave is accepted every 10 s |
| Reading the code | A restarted peer drew a second first round, and askers kept its better tally. With four processes for each peer, a test at ε = 0.02 erred in up to 32% of 4,000 trials | A restored validator reports no tally. The worst rate is then 0.13% |
| Reading the code | A release that is too old reported a block of a new rule version as invalid. After a rollback of most validators, that could void a quorum's lock | It reports nothing |
| A story | A last heartbeat that no peer had heard before a pause revived the node before it had caught up | The node retracts its counter |

**Sick nodes.** Failures of P3 in `sickness`, with 5 to 20 validators, after each change in turn. Every change shifts the random draws, so differences of a few seeds are noise.

| Change | Seeds 1 to 500 | Seeds 1 to 1,200 |
| --- | --- | --- |
| The engine as first written | 36 | |
| A node that is its own collector sends late transfers straight to the proposers | 29 | |
| Racers share what the winners leave out, such a block ranks first, and validators follow a leading vote that third parties report | 14 | |
| A backup demotes a proposer whose blocks keep lacking its transfers | | 25 |
| An earlier demotion does not protect the same proposer; a block that several peers keep naming is no longer ignored | | 23 |
| Blocks are ignored only after a notice; the clients suspend a late node for 16 timeouts, as the SDK does | | 21 |
| The round trip's estimate is capped at twice its 67th percentile | | 12 |
| The later tuning of the engine | | 16 |

- We expected the roles to be the problem. The largest single gain in the second half came from the timeouts: with a fifth of the peers slow, the 98th percentile of the round trip was theirs.
- Ignoring a demoted proposer's blocks twice made things worse. When only some validators ignored a block, the vote split and stalled for 3 s. And a backup's takeover renewed the demotion that had caused it, so the p99 stayed at 1,410 ms after an overload.
- **163 of 10,000 seeds still fail**, half of them by at most 0.2 s and the worst (6489) at 5.8 s. Typically a transfer enters through a sick node and loses the client's timeout of up to 1 s, and then meets a second sick node, or a race that needs two ballots.
- **17 of 1,000 `overload` seeds fail.** In 14, a burst alone demotes two proposers within 5 s. Allowing a second demotion while blocks are decided in time, which helped against sick backups, is a likely cause; takeovers by a backup are not limited at all.

## New seeds after the changes to slow links and shutdowns

These ran at `fb79b75f` and `a33cdd93`. A seed of over 500 validators takes 30 to 180 s of a core, so those are few.

| Family | Validators | First seed | Passed |
| --- | --- | --- | --- |
| Each of the nine | 500 to 600 | 91001 | 2 of 2 |
| `sickness` | 500 to 700 | 93001 | The 5 that ended before I stopped the run |
| `chaos`, `churn`, `heal`, `sickness`, `upgrade`, `verdicts` | 5 to 60 | 92001 | 40 of 40 each |
| `sickness` | 5 to 120 | 93001 | 400 of 400 |
| `upgrade` | 4 to 60 | 93001 | The 180 that were reported before I stopped the run |
| `chaos --roster-changes` | 3 to 40 | 93001 | **299 of 300** |

Seed 93084 stalls, as it does without these changes. Five of 13 validators lose their disks, and a sixth returns with an old one and abstains, which leaves seven for a quorum of eight.
That is the old disk's case of [`disk-loss-during-roster-change`](bugs/bug-disk-loss-during-roster-change.md), which the simulator does not excuse.

## The rules in detail, at `f21ef4da`

### Families of seeds

`--family` selects what a seed draws. A third of the seeds have three racing proposers. With 3 to 20 validators a seed takes 0.1 to 0.2 s of one core, or over a second in `overload`; set `GOGC=400` for long runs.

| Family | Faults | What must hold, besides the checker's rules |
| --- | --- | --- |
| `chaos`, the default | Those of the next table, for 2 to 10 s. Then everything heals, and half of the runs with a fixed roster stop a fifth of the validators. | Every node serves and votes again, and every transfer gets its answer, unless lost disks have cost the quorum. Then P3 holds with a fifth paused. A node on a restored disk counts as stopped during the recovery, because it may lose its key. |
| `churn` | Mostly joins, drains and lost disks, with crashes, pauses and partitions between them. Some new nodes restart during their join, with the order to drain. | The same as in `chaos`. |
| `sickness` | For 5 s, up to a fifth of the validators are sick, one or two with a role among them. They omit transfers, cannot forward or relay, have a slow, narrow or lossy link, are cut from a site or from some peers, have a slow disk or core, run a faulty release, or stop. | P3 holds throughout, also for transfers that enter through a sick node. |
| `overload` | Bursts of up to 20 times the load, stalls, slow machines and partitions, with a quarter of a core for each validator | The backlog is answered within 30 s, and 2 s later the p99 is at most 1.25 times its earlier value plus 100 ms. Bursts alone demote at most one proposer in 5 s. |
| `verdicts` | The faults of `chaos` above the signature budget, with rollouts of other builds. Two machines, or a minority release, accept forgeries always or at random | As in `chaos` |
| `accounts` | Those of `chaos`, while clients open accounts, replace keys, and sign with old and new ones | As for `chaos`, and that each block's keys are in force and each refusal is final. P3 covers the other accounts |
| `snapshots` | Those of `chaos`, with snapshots that are spaced by bytes | As for `chaos` |
| `upgrade` | Those of `chaos`, on a chain of format 0. During them every validator is killed and restarts on format 1. Clients then send references, and validators add and remove archives. | The same as in `chaos`. Every node also ends with an archive, and with the right hash for every complete span. |
| `heal` | One partition of up to 16 s | P3 holds from the instant of the heal, and the backlog is answered within 8 s. |

`--timing NAME=DURATION`, here and in `sim load`, changes one of the engine's durations (`step.Timing`), so that it can be swept.

`--short-terms`, here and in `sim load`, changes the proposer every four blocks instead of fencing a sick one.
It exists for comparison: on busy machines it raises the steady p99 by 40 to 70%.

Only rosters of 500 or more pool tallies, so run `--min-nodes 505 --max-nodes 560` after a change to the polls. Such a seed takes 20 to 60 s of one core.

| Faults of `chaos` | Limit |
| --- | --- |
| Partitions (by site or at random, one-way, flapping), cuts of single links, loss up to 30%, duplication and reordering | None |
| Pauses, frozen disks, slow machines, and crashes that drop unsynced writes. Receipts are written and synced as often as in a real node. Two crashes in three are power losses, which revert half or all of the unsynced ones. | None |
| Releases with a wrong ledger or a wrong signature check, on the proposer too, and their rollback. Nodes that check no signatures get forged transfers. | The nodes that ever ran one are a minority of every roster. |
| Restored and truncated disks that nothing on the machine reveals, in any restart order | A tenth of every roster from the old disk's height on, or one node of four or more |
| Restored and truncated disks that the machine detects, so that the node takes a new key | A quorum of keys remains at every height that no other disk has accepted. |
| With `--roster-changes`: joins, drains, evictions, and empty or truncated disks | None |

#### Results

| `snownet sim --seed 12000000` with | Seeds | Failures |
| --- | --- | --- |
| `--max-nodes 20` | 6,000 | 0 |
| `--max-nodes 20 --roster-changes` | 6,000 | 0 |
| `--max-nodes 12 --roster-changes` | 3,000 | 1 stall |
| `--min-nodes 20 --max-nodes 60 --roster-changes` | 500 | 1 stall |
| `--family churn --max-nodes 20` | 5,000 | 3 stalls. Other seeds can show a stall after a disk loss during a roster change. |
| `--family churn --min-nodes 20 --max-nodes 60` | 500 | 2 stalls |
| `--family heal --max-nodes 20` | 3,000 | 0 |
| `--family sickness --min-nodes 5 --max-nodes 20` | 5,000 | 2 miss P3: 2.1 s behind a proposer with a lossy link, and 2.3 s through a paused entry node and then one with a fiftieth of a core |
| `--family overload --max-nodes 9` | 200 | 0 |

In each stall, lost disks leave a quorum only with an old disk that still abstains. That is the known issue `disk-loss-during-roster-change`.
No seed gave a wrong answer. Other seeds can show the known misses of P3. A seed in which lost disks cost the quorum must not fork, but may stall. An old disk that keeps its key does not count as lost.
