# Overload and backlogs

**Problem.** In release 1, lateness made work: fixed timers resent every late transfer, backups proposed rival blocks, and late blocks were fetched as well
as relayed. A short burst could leave a network collapsed after the load had gone, and a stall's backlog delayed new transfers for many seconds.

Two experiments drove the design. In **the burst**, 42 validators on three cores carry 5,000 transfers/s, and a second client adds 25,000/s for 4 s. In **the partition**, three sites are
cut from each other for 15 s at 5,000/s, which leaves 75,000 transfers waiting.

## Options

| Question | Options | Choice |
| --- | --- | --- |
| When to resend | A longer fixed timer; backoff; acknowledgements | Acknowledgements, with a window. Backoff alone cannot tell a lost transfer from a queued one, and is slow after a failure |
| What goes first | Arrival order; newest first; two classes by age | Two classes. In arrival order every new transfer waits for the whole backlog, and newest first starves. Accounts take turns in the recent class |
| Where the order lives | In the proposer; in every holder | One queue type in every holder, since a backlog also fills the hops before the proposer |
| How much backlog a block takes | A quota that grows by half; one that grows by 128; one scaled from the last decided block; a window of undecided transfers | The window. Growing by half overshot, since the signal lags by several blocks. Growing by 128 took 4 s to reach full blocks. The scaled quota swung between 1,000 and 4,096 every 1.4 s |
| Who refuses | The proposer, by a probability in the header; each entry node, by its own lateness; each entry node, by a share of a window | The share, max-min fair between accounts. A probability is blind to a flooding account. Local lateness takes 1.5 s to show, and then also refuses new transfers for as long as the backlog lasts. Only the share was built |
| How a backlog reaches the proposer | Datagrams of 14 transfers; fragmented datagrams; a stream | A stream, once an empty batch has proved it. One lost fragment loses a whole datagram, so that was not built |
| How to gain capacity | Fewer queries; a longer interval | The interval, since most of the cost is for each block |

## The burst, change by change

One run each, on a machine with other work. "Recovered" is the time from the burst's end until the p99 stays under 1 s.

| Change | Recovered after | What the profile showed |
| --- | --- | --- |
| Acknowledged routes, one queue, the additive quota | Over 29 s | Gaps of nonces 36% of the CPU, scans of the pool 8%, signatures 21% |
| Cheaper gaps, scans at a rate that falls with the queue's length, the stream | About 12 s, with 15,000 transfers/s against 9,000 | Gaps 12%. Nearly the whole burst is still admitted |
| Entry nodes take only their share | 6 s | 37,000 refusals, where there had been 500 |
| The final design | 4 s. With 54 validators 10 s, and with 24 and three proposers 2 s | |

We expected signatures to bound a backlog's drain, and they were a fifth of it. A backlog uses a busy account's nonces out of order, so nearly every transfer searched and rewrote a
chunk of gaps four times. One search for a nonce and its neighbours, bitmaps in the overlays and a sorted commit took `BenchmarkShuffledBacklog` from 3.4 to 1.2 µs a transfer.

The stream also carried 20,000/s on two validators a machine: p99 fell from over 1 s to 432 ms on 63 machines. The proposer had been receiving and acknowledging 1,400 datagrams a second.

## The partition, change by change

On 63 one-core machines unless stated, one run each. "Late" counts the transfers sent after the heal that took over 2 s.

| Change | Validators | Late; slowest | Backlog answered after |
| --- | --- | --- | --- |
| The additive quota (332 machines) | 1,332 | 7,290; 7 s | 22 s |
| The burst's changes | 315 | Most of them; 13 s | Not within 20 s. 300,000 resends and 105,000 refusals |
| No resend of what only waits for room; refusals of new transfers only after 3 s of full blocks | 315 | 2,772; 4.3 s | 18 s |
| The same, with all sites healed by one command | 315 | 12,794; 7.0 s | 19 s |
| Proposals wait for the choice between the branches; unlocked rival branches are not fetched; no state sync at the heal | 252 | 0; 1.9 s | 11.4 s |
| The interval at 62% of the decision time, not 45% | 252 | 0; 1.5 s | 8.3 s |
| The same code | 315 | 128; 2.4 s | 13.7 s |
| The same code (333 machines) | 1,352 | 0; 1.8 s | 17.7 s, at a median of 60% CPU |

At the heal each side's proposer went on extending its own branch, and every validator fetched and verified all three, over new TLS connections. That saturated every machine for 3 s.
Waiting 0.4 s made the network resume sooner. The last row left CPU unused, because a deep relay adds time without any queue. A roster of 500 or more now gets 100 ms more.
With 90 validators on one machine, full blocks from 1.2 s on left the last nodes to resume no CPU, and the slowest new transfer took 2,132 ms. A backlog now fills only a third of a block for the first 1.75 s.
[dense-runs](dense-runs.md) has the final figures.

## What went wrong

- Collectors took an overloaded proposer's full blocks for omissions, and demoted one proposer after another. A block now says whether it had room.
- A block that a peer named was fetched at once, though its relay was a few milliseconds away. A wait of 25 ms cut the fetches of a race from 8,067 to 765.
- The time that a block spent waiting for a quorum was read as overload, so a healed network resumed at its slowest pace.
- The proposer verified transfers in order of arrival, so a backlog delayed each block by up to 1 s. Its inbox now has two classes too.
- A collector verified its peers' transfers only when no block waited. One that had fallen behind acknowledged everything and forwarded nothing.
- Three full blocks in a row counted as overload. That is also what a heal looks like, and new transfers were refused.
- `Pool.Submit` waited for the same mutex as each of 75,000 answers. After a heal, new transfers left the client 1 to 5 s late; now 11 ms. We had blamed the validators.
- Each repeat of a decided transfer decoded and hashed its whole block, which took 15% of the CPU under overload. With eight blocks cached, one account's flood of unfunded
  transfers delays the others to 0.5 s, where it was 1.3 to 1.6 s.
- Limiting one account to 768 transfers a block did not help against that flood (2.9 and 3.5 s against 2.5 s). Nor did an overdue age of 1.1 s, or a target of 300 ms.

## What bounds it

Answering 75,000 transfers within 8 s, beside 5,000 new ones a second, takes 15,000/s. With four validators a core, the slower machines saturate at 11,000 to 14,000/s: the
tunnel takes a sixth of the core, signatures a seventh, and the rest is spread thin. A faster drain leaves those machines behind, and their clients miss P3, which matters more.

Above its capacity a network also pays for reading and refusing the excess, on the same cores, and a proposer with a quarter of a core or less spends three times as much on its pool as on signatures.
