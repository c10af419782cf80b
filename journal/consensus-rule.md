# The consensus rule and its thresholds

**Problem.** Textbook Snowman (k=20, α=15, β=20) must keep a 2 s promise with a fifth of the validators silent, and must not finalize
on both sides of a partition. It cannot do both: a round then succeeds 80% of the time, and 20 in a row take about 394 rounds.

**Choice.** Votes and locks in ballots, with a test whose length follows the margin ([docs/consensus.md](../docs/consensus.md)). The
textbook rule stays as `--consensus classic`. On 60 real validators it has a p99 of 1,309 ms against 483 ms ([baseline.md](baseline.md)),
and [simulator.md](simulator.md) has both rules at 2,000 validators, and the sweep over k, θ and the query rate.

The rule came with the design, which had already rejected three simpler ones in a model of one decision: a single permanent lock
(stalls for good in 0.5% of small runs), following the most common lock (livelock), and locking only on a node's own evidence (stalls at 5
nodes). We did not retry them. Timing the polls gained more than the 100 ms that the last promises, with no change to the rule
([poll-timing.md](poll-timing.md)).

## Decisions made while building it

| Question | Options | Choice and reason |
| --- | --- | --- |
| How is "only durable state is reported" enforced? | Delay each answer until the log is synced; mark each vote durable; publish whole views | Views. Each batch of records carries a copy of the preferred chain, published when the batch is synced. Answers read nothing else, so one assignment guards the invariant. |
| How is one-by-one evidence kept? | The latest answer of each peer, as in the model; a bit for each claim and slot | Bits: 250 bytes a claim at 2,000 validators instead of 280 KB a height. It is valid because "has voted (b, X)" never becomes false. Late answers count too. |
| Whom does a node without a quorum ask? | The live set; everyone | Everyone, while the test still uses the live share. That understates the share, so it is safe, and it finds returning peers without a separate probe. It also lets a network restart when nobody beats yet. |
| Does Snowball count children that the node lacks? | Yes, as in the model; no | No. A preference for an unheld block blanks the node's answer above that height. Only the highest lock can name an unheld block. |
| May the tree evict a block? | Least recently named; never | Never: a block carries its children's votes. A full tree refuses new blocks, with room kept for the lowest height. |

## The error bound

1. A guess on paper, with exact binomial tails and one test in each round, gave 2.4e-7 a year.
2. The first code gave 7.7e-6 and refused the defaults. It bounded the case where two tests fail by putting the smaller claim at 50% and the
   larger at 55% at once, which disjoint sets cannot do. Splitting 45% to 50% into four intervals gave 2.9e-7.
3. An independent review found that a round can test three times as many false claims as we had counted ([safety-review.md](safety-review.md)). The
   bound is 8.8e-7, still under 1e-6, but with no room above 2,200 validators.

We considered ε = 3e-16, the smallest that still allows three unanimous rounds. Five suspects among 2,000 would then cost a fourth round, so ε stays.

With the 10% slack fully used, the bound for a year-long stall is vacuous. A useful one needs ε near 1e-22, or 85 samples instead of 58, for a
case in which a tenth of the disks are rolled back undetected. We state it instead of paying for it.

## The classic rule stalled on an even split

With two racing proposers, rosters of 4 and 5 stalled for good in 5 of 7 runs. A sample of the whole roster has no noise, so a 2 to 2 split never
reaches α. A failed round now moves the preference by plurality, as under the default rule; finalizing is unchanged. Four repeats then passed.

## A healed partition stalled for as long as it had lasted

One run of `site-partition.yaml` failed P3: after an 8 s cut into three sites of two validators, all six stayed stalled for another 8 s. In the simulator,
9 of 1,500 such runs took 8.0 to 8.2 s to accept ten blocks, and the rest at most 1.4 s.

Each site had its own child of the last accepted block, with about 400 wins from the rounds within the site. The cap of three wins on a child's deficit
was applied after each round, relative to that round's winner. A rival fetched after healing began at 0, and was raised only if the site's own child won
once more. In an exact tie the best-ranked child wins every round, so it had to earn all 400. A new child now begins at most three wins behind the
leader, and the slowest of the same 1,500 runs takes 1.34 s. The preference bears on speed only, not on safety.

The 100,000 chaos seeds could not show it: their faults last at most 10 s, and a healed network is given 60 s to recover.
After the fix, 4,000 runs with 2 to 30 validators cut into two to four sides for 12 s took at most 1.44 s, and 2,500 chaos seeds of up to 20 validators
passed with that allowance lowered to 4 s.

## The rules in detail, at `f21ef4da`

### The rule

A **quorum** is more than θ = 55% of the roster. In rosters of 5, 7 and 9 it is one larger, so that two quorums always share two validators.
Those three therefore stall once 2, 3 and 4 validators are missing, which is under 45%.

For each parent block a validator keeps a preference, a vote, a lock, and the highest lock that it knows of. A vote or lock is a ballot
number and a child. Both are synced, with their block, before any peer hears of them. A validator backs a block only after it has verified
every signature or has verdicts on it, has executed the block, and computed the same result as the block's header.

Each block names one process, by a random nonce that lives only in memory. That process may mark one child as **owned**, and validators ignore the mark on any other's block. No other child can be
locked in ballot 0, so a validator locks the owned child as soon as it has verified it, and one step of evidence decides. Every other block
starts at ballot 1: a backup's first block, every block of `--proposers N`, and a block whose parent has rule version 1 (there, in ballot 0).

| Step | When |
| --- | --- |
| Prefer | The child of the highest lock known; a verified owned child counts as locked in ballot 0. Without one, Snowball's choice. |
| Vote | For the preference, once in each ballot. A validator follows the highest ballot that it sees. It opens the next if it has no lock in this one, and most answers are in this ballot and share a preference that differs from its vote. |
| Lock (b, X) | On a set that names a quorum of voters for (b, X), on hearing of that lock, or on verifying the owned child; but never below its own vote. |
| Accept X | The parent is accepted, and there is evidence that a quorum locked the same (b, X), or a peer has durably accepted X. |

**Snowball.** A validator first prefers the child that reached it first. It then asks six peers, from each site in proportion, or nine in a
roster of up to 20. The child that most of them prefer wins the round; if none has a majority, the best-ranked wins. The preference is the
child with the most wins, and no child trails by more than three. In a race the first vote waits for one round. A validator also turns to a
child that has two thirds of a quorum's votes, and to a racer whose transfers the last winners have left out.

These details carry the promises. Each has a script in `internal/protocol/engine/testdata/scripts`, and a planted bug that the script catches.

1. The preference is recomputed at the moment of voting, and a restart restores the highest lock from the validator's own.
2. A validator backs only blocks that it holds and has verified. It never adopts a ballot-0 lock by hearing of it.
3. Votes, locks and blocks stay on every branch until a decision passes or excludes them. A full tree refuses new blocks instead.
4. A vote or lock counts only at its own height.
5. A block's validity depends only on it and its ancestors.
6. A process marks at most one child of a parent, even if that child was lost. A restarted proposer owns nothing.
7. After a rollback, a validator may hold a ballot-0 lock on a block that it now finds invalid. It keeps, names and serves that block, and
   ignores the lock only once a quorum reports the block invalid.

**Safety.** At most one child can be locked in a ballot. Once a quorum has locked (b, X), its members prefer X until they hear of a higher lock.
That needs a quorum of votes in a later ballot, which a rival cannot get, because two quorums share more validators than may forget. So two
children are accepted only if a test errs. As for detail 7, a quorum of rejections includes a correct release, so the block is invalid and only
the faulty minority can have locked it.

**Liveness.** The highest lock spreads with every answer and overrides every preference. Without one, Snowball converges. Either way
the connected validators come to vote alike in some ballot, and no state of locks waits on a stopped minority.
