# Clients remember a block, not a height or an epoch

**Problem.** A recovery or a restore can drop accepted blocks, and clients had only heights and epochs to notice it. Two tests showed the gaps.
After a restore, commands failed until the new chain reached the old height, and then succeeded without a word. And a client that knew of no later
epoch believed a stalled node that `recover` had not reached.

**Decision.** Answers carry a position and `confirmed`. Requests carry the position, and the node proves it, refutes it (409) or cannot tell (503).

| Option | Result |
| --- | --- |
| The height alone | Silent once the new chain is as long |
| Height and block ID | Cannot refute while the chain is shorter: the node may only be behind |
| Those and the epoch (chosen) | Epochs never decrease along a chain, so a shorter chain in a later epoch is a proof |
| Those and the block's time | No proof: a block's time may be earlier than its parent's |
| Refuting after a timeout in the same epoch | A guess, which would tell the client of a lagging node that its payments are lost. A restore of machine images keeps its epoch, so it gives 503 until the chain is as long, and then 409 |

Details that a first design got wrong:

- `confirmed` cannot come from the health. `draining` and a slow disk hide a stall there, so the engine reports it separately.
- Only a confirmed node may refute. A stalled node of the old epoch would otherwise tell the new chain's clients that their chain is replaced.
- The highest position is not always the right one. Of two concurrent requests, one can be answered from a block that is then dropped, and the other from
  a higher block of the new chain. So the tracker changes epoch only through a request that carried its current position. The operator's directory keeps one position for each
  epoch until a node has proven the earlier ones.
- An idle transfer stream outlives its node's change of epoch, and would pay on the new chain unchecked. The node ends it.
- A Pool takes positions only from outcomes. A heartbeat may come from another network's node at a reused address.
- Returning a stalled node's `accepted` with a flag would leave every existing program wrong, so `Client` returns it as `pending`.

**Cost.** A decided transfer that is repeated during a stall stays `pending`, and exports read no blocks then. A stream sends the position only when it has changed.
`BenchmarkSubmit/stream/nodes=6` at 5,000 transfers/s, alternately, on three cores of a busy machine, in µs of CPU for each transfer:

| | Client | Server |
| --- | --- | --- |
| Before | 26.5, 29.7, 25.2 | 38.1, 41.0, 37.4 |
| After, together with the signed reference | 27.7, 29.7, 27.7 | 40.8, 40.9, 38.7 |

The latency at the end of a partition, where an outcome can be unconfirmed and is then asked for again, was not measured.
