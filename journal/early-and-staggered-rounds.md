# Early and staggered rounds, and a block every 50 ms

**Problem.** At 5,000 transfers/s, 2,000 validators took 292 ms at the median and 448 ms at p99, and 60 on one machine took 189 and 281. The stage times put 50 ms on half a block
interval, and 68 ms on evidence and syncs. Messages were also a machine's largest fixed cost: a query and its answer take about 410 µs, and four validators sent 95 a second each.

**Roofline.** With round trips of 30, 50 and 70 ms and a central proposer, a transfer needs 13 ms on average to reach the proposer. A uniform sample has then heard from every site after 50 to 60 ms,
and a count of the two nearest sites after 15 to 30 ms. With half of a 50 ms interval and two syncs that is about 105 ms by sampling, and 75 ms by counting.

Figures are p50 / p99 in ms. "Model" is `sim load --nodes 600 --cost-scale 0.5 --duration 3s --warm-up 1500ms`, on seed 1 unless stated. [The error bound has its own entry](early-and-staggered-rounds-proof.md).

## Each change, on top of those above it

| Change | Model | Median CPU | Datagrams a second |
| --- | --- | --- | --- |
| None | 238 / 328 | 34% | 216 |
| Early rounds | 218 / 296 | 34% | 216 |
| A turn at every fourth height | 219 / 301; seeds 2 and 3: 226 / 289, 228 / 307 | 28% | 101 |
| Pooling from 20 peers, not 12 | 209 / 280; 219 / 280, 220 / 292 | 28% | |
| A block every 50 ms | 175 / 235 | 34% | 127 |

So staggering pays exactly for the doubled blocks. With `--spread-clients`, where every validator often has a waiting client and the query rate binds, all four together take
307 / 422 to 193 / 319, and the share of sampled acceptances rises from 78% to over 99%.

With 2,004 validators on seed 2, the model went from 255 / 361 to 172 / 226, and over 99.9% of the acceptances were sampled. That includes the changes to the relay and to the choice of the proposer.

## Small rosters count

We expected the same changes to serve 60 validators. They did not: most have a waiting client, and 130 queries a second pay for neither a first round nor a pooling round at 20 blocks a second.
Sets of backers already decided nearly every height there, so the locks now go through the aggregation tree, for two datagrams a block.

| 60 validators, eight on each fast core | Model | Datagrams a second |
| --- | --- | --- |
| Before | 191 / 270 | 283 |
| The four changes | 195 / 254 | 294 |
| And the tree | 141 / 193 | 189 |

On real processes, with `scripts/measure-load.sh BINARY 60 5000 12` on 32 idle cores, alternately. Every audit passed.

| | Conflict-free | Conflict groups | CPU of a validator | Datagrams a second |
| --- | --- | --- | --- | --- |
| Before | 188 / 286, 182 / 272, 180 / 269 | 195 / 286, 190 / 272, 188 / 269 | 11.4%, 10.5%, 9.3% | 282 |
| After | 115 / 172, 115 / 179, 115 / 177 | 118 / 171, 120 / 179, 121 / 176 | 11.4%, 11.1%, 10.6% | 173 |

The same holds once many peers are suspected, since the tree avoids them. Validators used to gossip at their whole query rate for as long as the fault lasted. Without that, a paused fifth at 20,000/s
leaves the median machine at 41% instead of 50%.

## Timeouts must not add load

With over an eighth of its queries unanswered, a validator used to gossip at its whole query rate, and an overloaded network leaves that many unanswered. Now it counts in the tree instead, follow-up rounds have
an allowance, and only a waiting client gets fast gossip. The model's faults take as long as before, so the tree alone was doing the work.

| Fault | Before | After | Rounds in 3 s, before and after |
| --- | --- | --- | --- |
| A fifth paused, 5,000/s | 222 / 875 | 221 / 857 | |
| A site lost, 5,000/s | 197 / 609 | 196 / 610 | |
| A fifth slow, 10,000/s | 387 / 1,147 | 362 / 1,088 | 47,200 and 27,700 |
| A fifth lossy, 10,000/s | 466 / 982 | 325 / 814 | 28,600 and 21,800 |

A lossy fifth at first became slower, 528 / 1,154. It loses under an eighth of the queries, yet most pooled tallies wait for a timeout. So validators now report to the tree from 3% on, and a waiting client
takes its result at once. Letting that client adopt a peer's acceptance too was wrong: with 1% loss and spread clients, the sampled share fell to 64%, against 80% without.

## The interval

It is the greatest of three: 150 ms times the rate over 50,000 transfers/s; the old stretch by the time to a decision; and a floor that follows the loads that validators publish.
But it is no longer than it takes to fill half a block. Without that, six validators carried only 76,000 of 150,000 transfers/s, in full blocks 150 ms apart.

The rate is in it because loads come too late for a step. It first reached 150 ms at 25,000/s. At 30,000/s and `--cost-scale 0.65` that gave 357 / 488 at 52% CPU, where 90 to 100 ms gives 332 / 470 at 57%.
With turns at every second height instead of every fourth, the shorter interval lost: 365 / 532.

On six real validators with 32 cores, in three alternating pairs, both changes took 30,000/s from 210 / 339, 221 / 315 and 208 / 335 to 191 / 260, 177 / 273 and 191 / 262. Of 150,000/s they carry 112,000,
90,000 and 68,000, against 45,000, 61,000 and 67,000, so something else still limits that rate.

The floor was not planned. With `--cost-scale 1`, and before blocks entered each machine only once, 50 ms gave 440 / 960 where 100 ms gave 296 / 418. The slowest machines saturated, while the
quorum decided in time, so the proposer saw nothing.

| Floor | Model at `--cost-scale 1`, from the second at which it had settled |
| --- | --- |
| Rises while 3% of the validators are over 75% busy | 333 / 460 at 150 ms: too cautious, since a machine with a role is always that busy |
| Rises while 2% are over 90% busy, and stays while 5% are over 75% (kept) | 310 / 470 at 100 ms |

Loads are a second old, so such a network has a p99 of 700 to 1,000 ms for the first two to four seconds of a load. With the relay by machine, the same run stays at 50 ms, and gives 231 / 329.

## What staggering broke

| Effect | Remedy |
| --- | --- |
| A suspicion rests on a number of queries, so detecting a paused fifth took 1,050 ms, over the test's limit of 700 | A late answer causes one plain round at once. At 1% loss that adds 40% more queries; with a fifth silent each such round causes the next. Now 600 to 650 ms |
| A validator that had pooled for a client lacked tallies for the heights that it had decided before its turn | A turn's draw also serves those |
| By reading: up to nine undecided heights, each with a set of lockers, would displace the heartbeats from answers | Answers to held queries carry no such set while samples decide |
| By reading: a validator without a client decides 400 ms late, which looks like congestion | The time to a decision starts at the first pooled round |

A validator without a waiting client serves reads that are about 0.4 s old, where they were 0.25 s old.

## A split that the tie-breaks kept alive

When a site was lost with its proposer, two backups proposed within 30 ms, and the two remaining sites voted 170 to 170. The roots gave the split to the lower ID, and Snowball gives its ties to the better
rank. Snowball's unstable point is near 58% for the worse rank, which is just where the roots had put it, so the height took eight ballots and 1,270 ms. The roots now prefer the better rank too: two ballots, and 380 ms.

## Not kept

| Idea | Why not |
| --- | --- |
| Reporting the locks of undecided heights to the tree when a validator starts counting | No gain on a lost site: p99 584 to 637 ms, against 596 to 637. The wait is for the share of lost queries to rise |
| Fewer, larger first rounds, so that three pooled peers suffice | Not built. Validators without clients would decide 16 heights late |
| Pooling from the same machine, or one query for a machine's validators | Not built. Of three neighbours at most one has the turn. A draw of whole machines is a draw of correlated samples, and counts as a quarter of its size |
| A fixed committee in each site that pushes its tallies to everybody | Not built. The bound would hold, but validators would no longer sample for themselves |

## The rules in detail, at `f21ef4da`

### Early and staggered rounds

While owned blocks with transfers follow each other, a first round is **early**: it is sent when the parent is verified, before its block exists, which saves the outward trip.

Rounds are also **staggered**. A validator has a **turn** at every second to fifth height, at most 450 ms apart if the blocks allow, and that one draw serves the heights since its last turn. A validator with a
waiting client pools from the peers whose turn it is, saturated ones last, and needs no draw of its own. The others decide after two turns, so their reads trail by about 0.5 s, and by 1 s or more under a heavy load.

Turns come more often in a roster of up to 20, and in a site of under 100 that pools. A race has none.
A late answer causes an extra round unless its sender has published high load, so that turns do not slow the detection of failures. There are at most eight in a row, and then one a second.

### When peers are silent

With over an eighth of the roster suspected, or of the queries unanswered, sampling needs too many rounds, and validators count the locks in the tree. From 3% of lost queries on they do both.

Rounds of four, three of them in the own site, spread the sets of backers. They take the whole query rate only for a backup's first block, in a race that sampling cannot decide, and for a client whose height is overdue.

A validator without a quorum of live peers polls everyone, and neither test can pass. Suspecting a peer never lowers the quorum.
