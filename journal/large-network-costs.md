# What 2,000 validators cost that 600 do not

Latencies are p50/p99 in ms. Shares are of one machine with four validators.

## Problem

The first run on 496 one-core machines had 254/507 at 5,000 transfers/s, and collapsed at 30,000/s. The median machine was 73% busy, a fifth were above 89%, and the hypervisor took 8% from the median and 29% at the 95th percentile.

| Part, at 30,000/s | Share | Cause |
| --- | --- | --- |
| The tunnel | 22% | About 180 µs for each packet, by estimate, and most packets are polls |
| The ledger | 9.6% | Each account was searched in every undecided ancestor |
| Signatures and verdicts | 6.9% | Over half was signatures of transfers without verdicts |
| `View.Refresh` | 4.6% | Some straggler changed its state at nearly every tick, and each change rebuilt the sites and the roles |
| History and log | 4.5% | |

The traces of 41 blocks showed that relays were no less loaded than leaves: 81% against 70% at the median. A machine above 96% locked after 1,535 ms at the median, and one below 70% after about 320. Validators received up to 1.5 times the blocks' bytes.

## Roofline

A machine must receive 30,000 × 95 bytes a second and on average send as many (5.7%), and pass three copies over loopback (3%). Each validator must decrypt them, hash them twice, execute them and store them twice, at about 0.6 µs a transfer (7%).
Each must send 25 queries a second and answer as many (8%), and commit 7 to 10 times a second (about 3%). That is **27% at 30,000/s and 37% at 50,000/s**, before stolen time. These are estimates from unit costs.
The second run measured 51% at 30,000/s, with 2% stolen.

## The simulator

Its costs for datagrams were too low for this network. The figures here use 190 and 150 µs for sending and receiving one, and 2 ns for a byte on disk, where the repository has 85, 60 and 3. It then collapsed as the machines did.
It does not model `View.Refresh`. A run of 2,004 validators takes several minutes, so most figures are one seed, and single runs near a collapse vary by a factor of two.

## Queries

2,004 validators at 30,000/s, `--cost-scale 0.65`, seconds 4 and 5 of the load:

| Build | Datagrams a second and validator | Median machine | Latency |
| --- | --- | --- | --- |
| Before | 249 | 79% | 1,419/2,566 |
| Turns up to 450 ms apart, no follow-up for a loaded peer, slower plain rounds, and the relay's first changes | 182 | 67% | 671/1,321 |
| Also: a client's resends share a node | 90 | 56% | 606/1,061 |

I had taken first rounds for the main cost. Counting queries by their cause gave pooling 37%, first rounds 31%, plain rounds 14% and follow-ups 13%. A validator with one transfer in a block pools from 20 peers, and the client sent each
resend to another node. So late answers made nearly every validator pool at every height, which made the answers later.

**What failed: leaving saturated members out of the population.** One late answer spoils a tally, so rounds skipped the tenth that had been saturated for longest. But each sample then gives 0.49 nats instead of 0.60.
Three of four simulated pairs were worse: 360/480, 341/496, 347/468 and 414/630 became 323/471, 959/2,059, 383/1,014 and 534/1,049. It was removed. Saturated peers are now only pooled last, which costs no evidence, and was not timed.

A stride of five delayed the detection of failures in a roster that counts: 600 to 750 ms in 16 seeds, against 600 to 700 with four. So such rosters keep four.

## The relay

| Change | Reason | Own gain |
| --- | --- | --- |
| Avoidance has two grades and never ends | It had ended once a quarter of the machines were saturated, which was the case | Not timed alone |
| One root for chunks | Two roots with different views of the loads choose different delegates. That this caused the duplicates is an inference | Not timed alone |
| A fetch's timeouts allow for the block's bytes | A second request overtook the first answer | Not timed |
| Archives relay nothing | In the second run they were the roots of tree 0, and had twice a validator's CPU time | Not timed; the simulator has no such cost |
| Eight trees above 512 KiB | In the second run roots saturated at 50,000/s, and held chunks for up to 780 ms | 2,004 validators, 50,000/s, scale 0.55: 676/1,035 and 707/1,203 became 638/974 and 497/814. The machine at the 95th percentile fell from 91 and 89% to 84 and 81% |
| Slow decisions lengthen the interval only of small blocks | Blocks of 1 MB took 300 ms through the relay, which lengthened the interval again | Not timed alone |

With 600 validators, eight trees from 384 KiB on were no better (703 and 875 became 911 and 928 in the worst second), so the threshold is higher.

## CPU

- **The view.** Changes that concern under 1% of the members and no role wait for each other, up to 500 ms with 2,000. `Refresh` was no longer among the functions above 1.1% in the second run.
- **The ledger.** A filter in front of each ancestor's table gained nothing by itself (261 and 265 ns a transfer, against 271 and 259), since hot accounts are in every ancestor. Searching the newest first, and dropping what is found, gained about
  a tenth: 248, 251 and 270 became 230, 212 and 271 with Zipf senders, and 345, 336 and 361 became 285, 318 and 315 with uniform ones (`BenchmarkPipeline`).

The second run, on machines with far less stolen time, had the changes above except the last three of the relay: 170/271 at 5,000/s, and 303/765 at 30,000/s for 40 s. At 50,000/s it carried only 29,000/s.

## What remains

The second run's profile at 30,000/s: the tunnel 13.7%, execution 5.0% (loading accounts 2.7%), receiving streams 6.7% with decoding 1.7%, datagrams 4.1%, the log with commits 3.7%, the history 2.7%, verdict digests 2.2%.

- The [second copy of a block](block-written-twice.md) in the log is under 1%, so it stays. Execution stays under the engine's lock, since these machines have one thread.
- A digest could leave out the genesis keys, which would save about 1%. But it would no longer notice a verifier with a wrong copy of a key. Not built.
- A relay acknowledges a chunk before it has sent it on, so a root that is slow to send is noticed only by its published load, over a second later.
