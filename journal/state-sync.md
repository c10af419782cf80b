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

## The rules in detail, at `f21ef4da`

### What is checked

Peers are drawn from the address book, so a node catches up even if every validator that it knew has left.

| Data | Check |
| --- | --- |
| Genesis | Its hash is `--genesis-hash`, and it holds the hash of the accounts |
| An accepted header | Every sampled peer that holds the height and answers gives the same one. A sample is 6 random peers, and up to 3 archive nodes for a new node or after a failure |
| Blocks | They link by hash from the node's own head to such a header, and execute to the digests they carry. Signatures are not checked again |
| Snapshot | Each chunk has the hash in its peers' manifest, and the pages have the root that such a header carries. Releases may arrange the file differently |
| Backfilled blocks | Each is a proven ancestor of the head, and its header carries the hash of its outcomes |

A new node takes the newest snapshot whose hash is in the chain. A node that has a chain takes one
only if that skips more than 1,024 blocks and four snapshot steps, or one interval, or if its sample has pruned the
blocks that it needs. It keeps its key and its history. It downloads from the validators of its own machine first, and from archive
nodes only if fewer than two other sampled peers hold the data.

`--snapshot-file` (from `snownet snapshot save`) replaces a new node's download. A file that is
damaged or that the chain does not carry stops the node with an error. One older than the peers'
history, or above the head of their chain, is ignored with a warning. `snownet add --snapshot` passes the file only to the node's first start.

### Failures

| Event | Result |
| --- | --- |
| A peer dies, prunes the snapshot or sends a bad chunk | The node moves to another peer, then to another snapshot, then to blocks |
| A sampled peer is distant or silent | The node waits up to 2 s for its reply, or 250 ms once another peer has offered the data |
| A download receives nothing for 2 s | The node asks the next holder |
| A reply takes over 1 s | The node also asks the fastest other holder, for up to 5 s, and uses the first reply. It sends one such request at a time. Those without a result are limited to a tenth of the time, after a burst of 10 s. Beyond that, a request of 300 ms every 5 s detects a healed local link |
| A download times out at every holder, or one reply takes over 30 s | The node requests one reply of about 1 MiB at a time and allows 10 s of silence, until replies have been quick for a minute. Each reply must arrive within 60 s, which needs about 0.15 Mbit/s |
| A peer's snapshot has an encoding that this release cannot read, or holds a wrong state | The node discards it, and takes the file of another peer |
| The node is killed during a download | It keeps the chunks and blocks that it has stored |
| The network is stalled | A serving node asks two peers for their height every 2 to 4 s, and downloads nothing |
| A damaged log | The node names the file and offset, moves the log to `quarantine/`, and catches up as a new validator |
| A disk restored from an old copy | The node notices at its start, or once peers report votes that the disk lacks. It replaces its key and rejoins |
| A full disk | The node acknowledges nothing, reports `lagging`, and resumes once space is freed |
| `snownet recover` dropped blocks that this node had accepted | It imports and offers nothing, reports `diverged` also after a restart, and keeps its data, which may be the only copy of those blocks. It compares the highest stored descendant of its head, so a lost log hides none |
| `snownet recover` ran, and the peers have pruned this node's height | Peers check its head against their ID lists. If none can, it takes a snapshot, and withholds its unproven blocks |

### History and look-ups

Backfill runs only while the node is `serving`. An archive node fetches everything, at
`--backfill-mib-per-second` (16). Another node extends its history by 64 MiB, about 760,000
transfers, at an eighth of that rate. It asks random peers, and stops once five samples in a row lack the blocks.
`--disable-backfill` turns it off, and `--min-backfill-height` limits it on a node that is not an archive. Every node
repairs a gap of up to 64 blocks between stored ones, such as damage leaves. A block that no peer holds is skipped.

`history_ranges` in `/v1/status` lists the heights that a node would still hold after a power loss.

A block of rule version 1 has no outcome hash. To backfill such blocks, a node first executes the chain from
the genesis, and stores the outcomes that it computed. That downloads those blocks twice, and needs all of them to exist. A node that
is not an archive does it only for the first 4,096 heights, and otherwise leaves look-ups in version-1 blocks to its peers.
If no peer offers a block that this execution needs, an archive node copies the later blocks as they are. It serves only the outcomes that their source had proven.

If the ledger shows a nonce as used and the local history lacks it, the node asks an archive node of
its own site, then the other archive nodes, then six random peers. It also fetches a block that it lacks from them.
A peer's answer counts only if it is about that nonce and is in the block that it names, whose header commits to the outcome.
The node downloads that block, and caches up to 32,768 transfers of such blocks, and up to 16,384 that look-ups asked for.
A look-up has 3 s, but its download continues for up to 25 s, so a retry finds the result.
A block read has 3 s to find a holder, and 25 s for the download, including the wait for a busy holder. If other holders fail, it asks the archive nodes. A sequential one requests as many blocks as arrive in about 1 s, up to 1 MiB.

| Result | The client gets |
| --- | --- |
| A peer holds the data | The data |
| A peer's answer fails the check | The next peer's answer, or 503 |
| Every height that no node has searched is discarded | `pruned`, or 410 for a block |
| Anything else | 503 |

Without an archive node, the node also asks up to 128 members for a height that is not discarded.

A node builds one reply of blocks or snapshot data at a time, at up to 16 MiB/s in all, so that peers which catch up do not delay its votes.
The single block that checks a look-up is outside that limit.

### Genesis download

Nodes that share a genesis directory download it once, under a file lock. A node serves the genesis to at most two peers at a time. The others turn
to nodes that have finished, so no machine sends it to the whole network.
