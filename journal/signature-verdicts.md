# Signature budget and verdicts

## Problem

Every validator verified every signature. That was 1.7 of the 3.3 µs that a further transfer cost release 3 with AVX-512 IFMA, and 3.7 of 5.3 without.
At 30,000 transfers/s and four validators a core, signatures alone take 44% of a core without IFMA. The target for a whole transfer was 2 µs.

[The kernels](signature-verification.md) are within about twice their instruction limit, so no faster check gets there. Either the check gets less to do, or fewer validators do it.

## Roofline

| Design | Least work for an ordinary validator | Trusts |
| --- | --- | --- |
| Verify everything | Two square roots, and the bucket additions for R and its key | No one |
| Carry coordinates | The additions, plus up to 64 more bytes to relay, hash and store | No one |
| Verdicts | SHA-256 of 128 bytes, about 0.1 µs, and one cache miss for the key | That three machines of its own build are not all wrong |

## The alternative: the block carries each point's other coordinate

A point is compressed to y and a sign, and recovering x takes 251 squarings. If the proposer supplies x, a validator only checks the curve equation, and takes the root
itself if that fails. `BenchmarkCarriedCoordinates` has this design. µs a signature, three alternating runs on a shared Intel Xeon, with `GODEBUG=cpu.avx512f=off` for AVX2:

| Batch of 3,000 | Backend | Nothing carried | Keys' x | All x | Added bytes |
| --- | --- | --- | --- | --- | --- |
| Zipf senders | AVX2 | 4.8, 4.1, 4.5 | 3.5, 4.3, 3.5 | 2.3, 2.3, 2.7 | 47 |
| Distinct senders | AVX2 | 7.1, 7.0, 6.9 | 5.2, 5.3, 5.7 | 4.3, 3.7, 4.3 | 64 |
| Zipf senders | IFMA | 2.6, 1.9, 2.1 | 2.3, 1.7, 1.8 | 1.5, 1.2, 1.3 | 47 |
| Distinct senders | IFMA | 4.1, 2.7, 2.8 | 2.3, 2.9, 2.4 | 2.3, 2.1, 2.2 | 64 |

It saves 22 to 48% of a check by the medians. Without IFMA the signature alone still exceeds the target for the whole transfer, and blocks grow by half or more, which costs
every validator again in the relay, the hash and the disk. So it was measured as a function and never put into blocks. It would be the next step for `--verify all`.

The column for the keys also bounds any cache of decompressed keys: at most 25%, with a perfect hit rate, at 32 bytes an account or more. With verdicts an ordinary
validator decompresses almost no key, so no cache was built.

## Verdicts: the options

[docs/verification.md](../docs/verification.md) has the rules. These were the choices.

| Question | Options | Chosen, and why |
| --- | --- | --- |
| When are verdicts made? | After the block, by verifiers that broadcast them; before it | Before. A broadcast is a second trip through the relay and further messages for every validator, and messages are the largest fixed cost. In the block they cost 81 bytes a batch |
| Who gives the three? | Collector, proposer and one verifier; collector and two verifiers | The second. A proposer that verifies everything pays 3.7 µs a transfer without IFMA, and it is the busiest validator. It would also get one more message for each batch |
| Rollouts | A second protocol that divides each block within a release; the same gathering once for each build | The same gathering. The proposer carries verdicts that it cannot read |
| Authenticity | A signature by the author; a hash keyed by the build | The keyed hash. Three signatures on a batch of 80 would cost 4% of verifying it at the least. Validators do not lie, and what must be excluded is another build's bug, which cannot reach a key that is never sent |
| A batch's losers and retries | Leave them in the block with an outcome; carry them beside it | Beside it, so history, look-ups and the audit still see each transfer at one height |
| The hash | SHA-256; a polynomial hash, several times as fast | SHA-256. Anyone with the binary can derive the key, and then make a polynomial hash collide |
| The sample | A fixed share; a fixed rate | A fixed rate, in runs of 218, so a further transfer adds nothing. A batch of 16 costs 18 to 24 µs a signature without IFMA, one of 50 costs 11 to 14, and one of 500 costs 6 to 7 |

The budget is a count, not a time, so that the simulator and all machines decide alike. 7,000/s leaves 5,000/s, with its bursts, as it was.

## Results

`BenchmarkCoveredBlock`: a covered transfer costs **0.17 µs** on the Xeon, with keys spread over 40 MB. That is 4% of a check without IFMA.

`scripts/measure_dense.py --rates 15000,30000 --seconds 5 --no-ifma`, with 24 validators on six cores of an idle AMD EPYC, `--verify all` and `budgeted` alternating. All runs were audited.

| | `all` | `budgeted` |
| --- | --- | --- |
| Median validator at 15,000/s, % of a core | 15.0, 13.1, 13.9 | 9.2, 8.9, 9.5 |
| The same at 30,000/s | 24.1, 20.2, 19.0 | 13.2, 13.0, 12.2 |
| Busiest validator at 30,000/s | 28.9, 26.7, 24.9 | 16.1, 15.8, 13.9 |
| p99 at 30,000/s, ms | 2,818 (P3 failed), 519, 416 | 366, 363, 349 |
| p99 at 15,000/s, ms | 277, 249, 257 | 277, 280, 272 |
| A further transfer, µs | 9.7, 4.9, 3.6 | **2.8, 2.8, 1.8** |

Three more pairs without `--no-ifma` gave 3.4, 5.2 and 6.8 µs against 2.5, 2.5 and 2.4. The flag made no difference on that machine, which probably lacks IFMA.
Verdicts cost about 20 ms of p99 at 15,000/s there, since a site has only two machines and the third verdict crosses to another.

**The 2 µs are missed in this network.** Each of its 24 validators is also an entry validator, a collector, and the verifier of two others, so it checks an eighth of all
signatures, in small batches. A profile of all validators on the Xeon without IFMA, at 33,000/s:

| Work | % of the CPU time | In a network of 600 |
| --- | --- | --- |
| Clients' signatures | 13.6 | A 25th as much |
| Verifying for collectors | 12.6 | Only on 48 validators |
| Samples and parts without verdicts | 2.9 | Stays, or shrinks |
| Hashing for verdicts | 2.8 | Stays |

**An ordinary validator meets them in four runs of six.** With `--nodes 60 --host-cores 0-14 --rates 30000,50000 --seconds 6` the sites have collectors, so the median validator has no role.
On an idle EPYC of family 25 without IFMA, a few commits later, a further transfer cost it 2.2, 1.4, 1.0, 1.7, 1.0 and 2.5 µs, with a median of **1.5**. The p99 at 50,000/s was 298 to 391 ms, 94% of the
signatures were covered, and every audit passed. The busiest validator paid 1.5 to 6.0 µs.

Later still, the 24 validators on the shared Xeon, between 20,000 and 40,000/s, alternating and audited: 1.9, 1.8 and 1.5 µs with IFMA, and 1.8, 2.2 and 2.5 without.
The busiest validator paid 2.0, 1.9 and 2.1 µs with IFMA, and 3.1, 2.8 and 4.3 without.

A rolling upgrade of 24 validators between two builds, four at a time, at 30,000/s without IFMA had a p99 of 678 ms and a slowest transfer of 986 ms, and passed its audit.
The load ended about 7 s before the rollout did. An earlier run, two at a time, had 610 and 977 ms during the first half of its rollout.

## Slow must not mean more work

The first version let a batch whose verdicts were late go into a block without them, and then all 600 validators verified it. In an overload, and with a fifth of the
machines on slow links, that tripled the verified signatures. Counting the causes in the simulator (120 validators, about 190,000 transfers a run) led to three changes.

| Change | Effect |
| --- | --- |
| The proposer gathers the verdicts that a batch lacks | Step from idle to 50,000/s, three seeds: 7,800 to 13,400 transfers without enough verdicts fell to about 2,600, which is the first block. p50 1,138, 1,262, 1,049 ms fell to 757, 841, 936. The overload itself remains |
| Collectors open streams to the standbys, and batches without any verdict skip that gathering while they fit the budget | With the first change, proposer paused at 30,000/s, 18 seeds: median p99 1,350 against 1,250 ms, which is within the seeds' spread of 1,070 to 2,740 |
| A verifier's timeout grows with the transfers that it owes | Fewer timeouts in the step (63 to 98, from 83 to 156), and no change of latency that the seeds could show |

Every validator still verifies the transfers that a proposer takes one by one from its pool, which are 3 to 12% in the seconds after a takeover, and the rest of a batch that is mostly duplicates, which are 2 to 8% in an overload.

## What failed, and wrong guesses

- **Letting a block wait 25 ms for the proposer's own gathering.** Over five seeds the mean p99 after a takeover was 1,238 ms with the wait and 1,333 without, and three other seeds favoured no wait. That is noise, so the simpler code stayed.
- **Trusting a block again after a restart because this build had backed it.** The `verdicts` family found a validator that kept voting for a forgery after its transient fault had gone. It now verifies again, and stays silent about the result.
- **A result that is a pure function of the block and a stored secret,** which would need no sync. A peer's hint, or a changed rate, would still flip it.
- **Never both backing and reporting costs liveness.** In 1 of 300 seeds, two faulty machines had backed a forgery and five disks were lost, so every remaining validator had to report it. The chain stalled until those restarted on another build. The docs state that, and the family now does so whenever it may lose disks.
- **I expected the verdicts' hash to matter.** It is a tenth of the target. The small batches of entry validators and verifiers cost nine times as much in a network of 24.

## Forgeries at 30,000/s on real processes

Each row is one run on three cores. No run accepted a forgery: the victim's balance did not change.

| Lenient validators | p50/p99/max in ms | Audit |
| --- | --- | --- |
| 5 of 13, always | 227/780/2,414 | P1 and P2 hold |
| 5 of 13, at random | 1,089/3,826/6,900 | P2 was reported for a forgery in a rejected block, a defect of `audit` that is fixed |
| 5 of 25, always | 943/2,085/3,473 | P3 missed; the lines of P1 and P2 were not recorded |
| 5 of 25, at random | 742/1,694/2,344 | P3 missed; the lines of P1 and P2 were not recorded |

## The rules in detail, at `f21ef4da`

### Slow verifiers

A collector prefers verifiers on machines with spare CPU and no other heavy role. It keeps them, so that their streams stay open. It replaces one that refuses a batch or is late by the measured round trip and delay, and
avoids that machine for up to 3.2 s. It asks at most six validators of a build about one batch. After 400 ms, or 1 s in a saturated network, the batch leaves with the verdicts that it has.
The proposer verifies such a batch, and adds its own verdict. If it still has under three, the proposer gathers verdicts itself before it puts the transfers
in a block, so a slow collector does not make every validator verify. Batches that arrive without any verdict, as after a takeover or a sudden
rise of the load, get the same treatment once they exceed the budget.

### Rollouts

A collector gathers three verdicts for each build that has at least five live validators on three machines, for up to four builds. So both releases of a
rolling upgrade divide their own work, and so do two kinds of processors. A smaller group, such as a lone canary, verifies everything and may lag.

A batch waits at most 150 ms for a build with under a fifth of the roster. If that is late, it is not asked for a while.

### Backing or reporting

On one build, in either mode, a validator either backs a block or reports one of its signatures invalid, never both. It syncs that choice before any peer hears of it.
Otherwise a forgery that is found late could void a block that a quorum has locked, and the chain would fork.

A validator that has backed a block and finds it invalid after a restart keeps silent about it. If the others are too few to
void the block, the chain stalls until that validator restarts on another build.
