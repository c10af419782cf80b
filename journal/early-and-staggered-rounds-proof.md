# The error bound of early and staggered rounds

**Problem.** Two changes make the [pooled test](../docs/consensus.md#the-pooled-test) faster and cheaper. An *early* round is drawn before its block exists.
A *staggered* round is one draw for up to five heights, and a validator with a waiting client pools only peers whose turn it is, possibly without a draw of its own.
The argument so far assumed a fresh draw for each height, made after the block had arrived. This entry proves the same bound without that.

## Statement

Fix a parent, the height h of its children, and a claim: "a quorum of q members of h's roster has locked (b, X)". Fix one process, the *asker*.

> The probability that the asker's test of this claim is the first to pass while fewer than q validators have locked (b, X) is at most ε.

"First" is among all tests of this claim. The union bound over tests and claims then bounds the chance that any test errs, as before.

## Model

The engine reads a tally only to decide whether a test passes. So consider the run in which no test of this claim may pass. It equals the real run up to
the first error, and no tally of this claim influences anything in it. In that run:

- **B** is the set of validators that lock (b, X) before a q-th does. So |B| ≤ q − 1, and until the claim is true, every known backer is in B.
- Each validator j has a secret, uniformly random order π_j of the slots, independent of the others. Its draw **D_j** for this parent and height is the first k slots in that
  order of its population **L_j** at the time of the draw, without those that are no members at h. If j never draws, let L_j be empty.
- The **environment** is B, every L_j, which of j's processes may report, and the lists of candidates from which the asker picks its peers.

**Assumption.** The environment is independent of the orders π_j. This is the fault model's "who locks a block, and the network's timing, do not depend on a validator's secret
draws", with suspicions counted as timing. Nothing is assumed about *when* a draw is made, or which answers arrive, or in what order. From here on, everything is conditional on the environment.

## Rules

1. **One draw.** A process has one draw for a parent and a height. After a timeout it asks the same peers again.
2. **The population's size is fixed at the draw,** and is at most the number of h's members in L_j. So h's roster must be known then: h is within the horizon, and in the epoch of the roster drawn from.
3. **Tallies of different heights are never combined,** although one draw serves several.
4. **One process reports.** A tally is reported only with a durable lock, and never for a vote or lock that was restored at a start.
5. **Peers are pooled before their tallies are seen,** each once, and never the asker itself. A turn depends only on the height, the chain and the rank within the site.
6. **Drawn peers count whether or not they answer,** both in a first round and in a pooling round.
7. **A query carries no lock, block ID or set.**

## Proof

*Step 1: one sample has a mean of at most 1.* Let M be the members of h in L_j, m the size that j reports, and r = max(1, m/(q − 1)). A sample contributes g = u + (1 − u)·r if it is in B,
and u otherwise. A uniform member of M is in B with probability at most min(1, (q − 1)/|M|), which is at most 1/r by rule 2. So the mean is at most u + (1 − u) = 1.

*Step 2: so has one draw.* Given its size n, D_j is a uniform n-subset of M. Let T\*_j be the product over its samples. It is the exponential of a sum, hence convex in that sum, and
by Hoeffding's comparison (1963, theorem 4) its mean without replacement is at most its mean with replacement. By step 1 that is at most 1. Let F\*_j = w + (1 − w)·T\*_j, whose mean is also at most 1.

Steps 1 and 2 use neither the time of the draw nor the block's existence. That is all that early rounds need: B is whoever locks later, and is independent of π_j either way.

*Step 3: the asker never sees more than F\*_j.* By rules 1 and 4, every tally that j ever reports for this claim is of the one draw D_j. A process that draws early and crashes before
its lock has reported nothing, so its draw is not D_j. By rule 6 a tally has the full size n, and its backers are a subset of D_j ∩ B. Since g ≥ u, its value is at most T\*_j.
A missing tally gives w ≤ F\*_j. That covers a peer that is silent, has no lock, or has not had its turn. It also covers an asker without a draw of its own, or with one that it makes only later.

*Step 4: the product is a supermartingale.* Let S_1, S_2, … be the asker's pooling rounds. It picks S_i from its candidates with fresh random numbers. Whether and when it does so
may depend on its own draw, but by rule 5 and the choice of the run not on the draw of a peer. The sets are disjoint and exclude the asker. So the F\*_j of S_i are independent of each other, and
of everything in the earlier rounds. With the floor f = 0.05, define

    E_0 = F*_asker        E_i = E_(i−1) · (f + (1 − f) · product of F*_j over S_i)

Each new factor has a conditional mean of at most 1. So E is a nonnegative supermartingale that starts with a mean of at most 1, and by Ville's inequality it ever reaches 3/ε with probability at most ε/3.

*Step 5: the test.* At any moment, the asker's value after i rounds is increasing in each factor, so by step 3 it is at most E_i. It may thus look after every answer, at every i, and
keep improving the tallies of old rounds. There are three pairs (u, w), and three times ε/3 is ε. ∎

*Staggering.* One π_j serves up to four heights, so the tests of those heights are dependent. The proof concerns one height, and a union bound needs no independence. By rule 3 no test contains one draw twice.
Turns only select the candidates, which are part of the environment.

*The yearly bound* charges each round of k queries with a new test at each of D heights. A staggered round starts at most D, and a repeated round none. A pooling round may now start a
test too, so it does that only if it has at least k peers. The figure of `snownet params` therefore stands.

## What the proof leaves to the assumption

- Heartbeats travel in queries, so suspicions depend slightly on draws. A suspicion takes 350 ms and dozens of rounds of many validators, of which one draw is a small part. That was so before.
- An early round can tell its sender of a block that the relay has not brought, so a validator may lock *because* it drew a locker. That is the spread of a lock through first rounds, which
  `TestErrorRateIsBelowEpsilonWhenLocksSpreadThroughFirstRounds` measures in its extreme form, with no relay at all: 0.003 at ε = 0.05.
- A staggered draw also times the tests of its other heights. Those set the proposer's pace, and so may influence B.
- A peer on an undetected old disk breaks rule 4, and at most doubles the error of each test that pools it. That too is unchanged.

## What writing it found

The second half of rule 2 is new. Between deciding an epoch's first block and syncing it, a validator's tip is in the new epoch and its roster in the old one. A round for a block that has arrived
cannot start then, since the packets of the new epoch are still refused. An early round could: it would weigh old slots, and a population of 2,000, against the quorum of 600 survivors.

## Monte Carlo

`TestEachRuleOfStaggeredRoundsIsNeededForTheErrorBound` runs the real `Decision` on a claim that lacks one locker, in a roster of 200, at ε = 1e-3. Every draw precedes the block, and the asker's
whole site has locked. Each row has the sizes at which its violation shows best. The test runs 4,000 seeded trials a row; these rates are from one run of 200,000.

| Violation | Rule | k, peers a round, rounds | Error rate with the rule | Without |
| --- | --- | --- | --- | --- |
| A new draw after each of up to 8 timeouts | 1 | 4, 5, 2 | 6.5e-5 | 0.49 |
| The size is read after a heal, 200 instead of 130 | 2 | 4, 5, 2 | 0 | 0.55 |
| One draw's tallies at four heights are combined | 3 | 4, 3, 2 | 8.0e-5 | 0.038 |
| Eight processes of each peer report | 4 | 4, 5, 1 | 2.5e-5 | 0.057 |
| The best tallies are pooled first | 5 | 4, 5, 2 | 6.5e-5 | 0.067 |
| Each peer is pooled twice | 5 | 9, 1, 2 | 5.5e-5 | 0.0045 |
| The asker pools itself | 5 | 8, 1, 2 | 9.0e-5 | 0.0073 |
| Whoever has a good draw has a turn | 5 | 6, 2, 4 | 1.1e-4 | 0.45 |
| Silent peers leave the draw | 6 | 4, 5, 2 | 6.5e-5 | 0.92 |
| Drawn validators lock because they were asked | 7 | 4, 5, 2 | 6.5e-5 | 1 |

With ε = 0.05 and twelve rounds of two peers, which leaves the least slack, the rates are 0.005 to 0.017.
