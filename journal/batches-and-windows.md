# Batches at the proposer, and windows from time

**Problem.** Release 3 capped a block at 4,096 transfers, and six pools and windows followed from that. With larger blocks the proposer was the next cap: it paid
8.7 µs a transfer, against 3.3 on other validators, because it indexed, ordered and scanned every one.

**Roofline.** A proposer must decode a transfer, check its verdicts, look up its nonce, execute it, and hash and send its bytes. All but the look-up and the sending is what any
validator does. So it should cost little more than the others, and an ordinary validator should pay only three hash misses for a transfer that is not its own.

## The block limit

[The format's first design](chain-format.md#room-for-later-work) put the limit in the state, with a change kind. It is a parameter of the genesis instead, and an older genesis gets the default, as it does for
`evidence`. That needs no command, no snapshot field and no activation. The price is that a running network cannot change it. That matters little, since the limit only bounds bytes: time sizes the blocks.

## The proposer

| Option | Verdict |
| --- | --- |
| A cheaper pool | Built for the collectors. It still orders every transfer twice |
| A plain queue of transfers | Unfair: a flood of one account delays all others by the queue's length |
| Batches that the proposer refuses when it is full | A batch with verdicts cannot be split, so each refusal wastes its bytes and its verdicts |
| **Whole batches, and the proposer's room in each acknowledgement** | Chosen. The queue stays one block long, and the rest waits in the collectors' fair order |

A batch may hold a double-spend's loser. Executing it with the outcome `NonceUsed` would have given a transfer two heights in the history, the indexes and the audit. So the block carries it beside its transfers.
Accounts near their gap limit still use the pool, since runs of nonces must be sorted. That is why the package did not get smaller.

## Each change's gain

"Dense" is `scripts/measure_dense.py`: 24 validators on six cores of a shared Xeon, one run each. Other work landed between some of these runs. "Simulated" is `sim load --nodes 96 --cost-scale 0.5`, one seed.

| Change | Before | After |
| --- | --- | --- |
| Blocks of up to 16,384, alone | Capped at 41,000/s | Dense: 284 / 581 ms at 30,000/s, and a collapse to 26,000/s at 50,000 |
| The pool's own hash table and heap (`BenchmarkTransferLife`, three runs) | 783 to 1,186 ns | 358 to 418 ns |
| The same, for another validator's transfer (`BenchmarkAbsentNonce`) | 29 to 34 ns | 5.5 to 5.9 ns |
| Those two, no gap look-ups, and batches (dense, 30,000/s) | 284 / 581 ms; median validator 19.1% of a core, busiest 29.9% | 220 / 305 ms; 15.4%, 23.8% |
| A block waits at most 80 ms for verification, and a verifier's job is short (the simulated flood of one account, slowest other transfer) | 2.7 and 2.8 s | 1.2 s |
| Backups keep batches whole, and resends keep their verdicts (simulated, proposer paused at 36,000/s) | 2.75 million signatures, p99 1,261 ms | 0.94 million, 1,029 ms |
| The window stays open while cores are free (simulated, 10% loss at 30,000/s) | p99 4,281 ms | 2,899 ms. At 2.5 times the capacity it carried 51,000/s instead of 57,000 |
| An entry validator's window from its own rate, with the other changes of that hour (six validators at 32,000/s on idle cores, slowest new transfer after a heal, three runs) | 934 to 1,173 ms | 657 to 883 ms |
| A probe in every block interval, and new turns for resends (the flood, four seeds) | Up to 2.3 s | Up to 1.5 s |

Refusing before the signature check, the cache of nonce states and the later resends of an entry validator were not timed alone. After all three, 24 validators on two cores answered 13,300/s of 42,000
offered, against 10,500 to 11,500/s in three earlier runs. They carry about 13,000/s with a p99 of 1 s. That one run had no demotion, and two of the earlier ones had one.

On 32 idle Zen 3 cores, six validators carried 150,000/s from three generators with a p99 of 247 to 268 ms, in three audited runs. With only the large blocks, 30 to 40% stayed pending.
In one dense run from 10,000 to 30,000/s, in which one validator proposed every block, a further transfer cost it 2.6 µs, and the median validator 1.4.
With `--proposers 3`, the dense network carried 36,000/s at 459 / 684 ms.

## What went wrong

- **A window from latency alone collapses.** Scaling it by the target over the decision time assumes that the window causes the delay. Behind slow links it shrank in every round, to its floor. It now needs busy machines too.
  On 150 machines, three times the capacity still halved the goodput when the factor counted only saturated machines. It counts them from 75% now, which was not measured there.
- **I blamed the validators for one generator's limit.** One `replay` got 79,000 of 150,000/s through, while the nodes held few transfers and decided in 60 ms.
- **A livelock.** A proposer that sealed its own clients' transfers parked those at a gap limit while it still took others, which released them again. Only an overload long enough to give one account 16,384 gaps reached it.
- **Overload scatters nonces.** "No account is near its limit" was first derived from the total of borrowed gaps, which overload raises. Every validator then read each sender's gap count, 7% of a machine, just when it had none to spare.
- **A backup stepped in with an empty block,** because it skipped the entries that it had sent in batches.
- **The oldest entry lost its promise.** The scan that found a pool's oldest work also acted on that entry before it was due. The new order of steps exposed it.
- **Large turns for a refused connection** gained nothing that I could measure, and gave a flood a larger share. I reverted it.

## What remains

Building and executing a block still hold the engine's lock, though signature checks do not. Moving them out needs a ledger that can be read during a commit.
A resend of a decided transfer makes its entry validator scan that transfer's whole block, which large blocks made dearer.
A proposer's own pool, and an entry validator's while the network is congested, are still visited once for each block.
