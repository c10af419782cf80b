# State sync

A node must catch up in a time that does not depend on the chain's length, from peers that may die or prune at any moment, and possibly after every validator that it knows has left.

All figures are from one 32-core AMD EPYC virtual machine that other work kept at a load average of 50 or more, with three emulated sites (30, 50, 70 ms), 1,000,000 accounts and the portable signature verifier.

## Who says that a block is accepted

| Option | Verdict |
| --- | --- |
| The engine's polls | They go to the node's roster, which may be gone. Not built |
| Follow the roster from the genesis, as a light client would | Grows with the chain, and needs signed votes. Not built |
| **Ask a random sample of the address book; all who answer must agree** | Chosen |

Validators do not lie and report only durable acceptances, so one answer would be enough. The sample is there for a diverged release or an old epoch. A disagreement imports nothing and draws a new sample. There is no minimum count, since a network of one validator must be able to grow. Whether the node has *every* acknowledged block is a different question, and stays with the engine's read gate.

## Linking blocks in bounded memory

A hash chain is verified from the top, and executed from the bottom.

| Option | Verdict |
| --- | --- |
| Download backwards, then execute | Holds the whole tail: up to 390 MB for 1,088 full blocks. Not built |
| Confirm each batch by sampling | A sampling round trip for every 16 blocks. Not built |
| **Fetch up to 4,096 headers (153 bytes each), then bodies in parallel, imported in order** | Chosen |

## Designs that were written and thrown away

- **Archive nodes refused snapshots**, so as not to open a gap in their history. Once the store allowed gaps, that rule only made them slower to serve. They now skip ahead like any node, and backfill.
- **Every sample included archive nodes.** With 2,000 validators a moment of overload would have sent 2,000 TLS handshakes to each of three machines. Now only a new node, a failed step, an archive node's backfill and look-ups favor them. In a stall a node asks two random peers every 2 to 4 s.
- **A new node also began with that two-peer probe.** With 20 nodes added to 3, both are new nodes three times in four, and the back-off then grows. A new node now skips the probe.
- **Look-ups were batched**, 1,024 nonces a call, but the API asks for one at a time, from 32 workers. Asking the archive node of the same site first cuts the round trip instead.
- **Look-ups trusted any peer.** A node left in an old epoch could have named a winner from a block that `recover` dropped. Replies now carry the epoch.

All five came from reading the code, not from a failed run.

## Time to serve

`snownet generate --transfers N --accounts 1000000 --nodes 6 --sites 3 --site-rtt 30ms,50ms,70ms`, `up`, then `add` three times in a row during `replay --rate 5000`. Times run from the node's first log line.

| Chain | Snapshot stored, s | Serving, s | `add` returns (voting), s | Blocks after the snapshot |
| --- | --- | --- | --- | --- |
| 5 million | 0.32, 0.28, 0.36 | 0.77, 0.72, 1.00 | 4.3, 4.2, 4.5 | 106, 149, 194 |
| 50 million | 0.45, 0.43, 0.31 | 1.09, 0.89, 0.86 | 4.5, 4.4, 4.4 | 108, 152, 196 |

The snapshot is 6.0 MB. Most of `add` is the 32 blocks before a join takes effect. Both replays left nothing pending, with a p99 of 248 and 269 ms and a maximum of 678 and 686 ms; the cause of those maxima was not traced.

These tails are short, and their first 64 blocks are empty. The longest tail at this load is 1,088 full blocks, or 48 MB, and was not measured.

### Twenty at once

One run on the 50-million chain under the same load, at a load average of 146. The tail was about 950 blocks, most of them empty.

| | Serving, s | `add` returns, s |
| --- | --- | --- |
| One node added to 10 | 1.3 | 4.9 |
| 20 nodes added to 11 | 1.3 to 2.1 | 18.0 |

Sync is not what makes the second slow. The roster may grow by only a quarter in 32 blocks, so going from 11 to 31 takes five such windows. The goal of at most twice one node's time is met for serving and missed for voting, in a network this small. That replay left nothing pending, and its p99 rose to 559 ms (maximum 751).

## Backfill

An archive node added to the 50-million chain served after 1.1 s and held block 1 after 305 s more: 4.48 GB at 14 MiB/s, or 164,000 transfers a second, for at most 48 s of CPU. The network was under load for the first 20 s or so. The throttle of 16 MiB/s is what limits it; at about 15% of a core it fits beside a validator's own work in half a core. No other rate was tried.

Other nodes stop at 64 MiB. Filling their 512 MiB would cost each new node eight times the traffic to answer retries that an archive node answers in one call. `--disable-backfill` exists for measurements right after adding many nodes. It is off because a node without recent history asks a peer about every retry.

Every new node had the archive nodes in its sample, and spread its downloads evenly over that sample. So one archive node would have sent a seventh of every new node's snapshot and blocks, and all 64 MiB of each backfill on a generated chain, where nobody else has the history. Downloads now leave archive nodes out if two other peers hold the data. A node that is not an archive also backfills only from a random sample, at 2 MiB/s, and gives up after five samples without the blocks. These changes follow from that arithmetic; their effect on latency was not measured.

## Not measured

The genesis download's spread over many hosts (two downloads from a node at a time) is tested only with peers in memory and with one real downloader. The snapshot is 6 MB only because generated balances and nonces are small numbers with no gaps.

## Joins to a long chain, before early joins

One busy 32-core machine, six validators in three emulated sites, 1,000,000 accounts, 5,000 transfers/s,
three runs each. The node imported 106 to 196 blocks after the snapshot; up to 1,088 are possible.

```sh
snownet generate --transfers 50000000 --accounts 1000000 --nodes 6 --sites 3 --site-rtt 30ms,50ms,70ms
snownet up
snownet replay --rate 5000 --duration 35s &
snownet add
```

| Chain | A new node serves after | `add` returns, with the node voting, after |
| --- | --- | --- |
| 5 million transfers | 0.7 to 1.0 s | 4.2 to 4.5 s |
| 50 million transfers | 0.9 to 1.1 s | 4.4 to 4.5 s |

With `add --count 20` on 11 validators (one run), all 20 served within 2.1 s and voted after 18 s, because
the roster grows by at most a quarter in 32 blocks.

With `add --archive`, backfilling all 50 million took 305 s (164,000 transfers/s), in one run on a mostly idle network.
