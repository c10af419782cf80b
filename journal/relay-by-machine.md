# Relaying blocks by machine

## Problem

At 30,000 transfers/s the blocks are 2.7 MB/s for each validator, and a megabyte a second over TCP costs a one-core virtual machine about 1% of its core, in either direction. A message costs
about 200 µs besides. The old tree had validators as its nodes and a fanout of 5. So a machine with four validators received each block four times, and one with a root sent it seven times more. At 20,000/s the
median validator sent 0.2 MB in a run, and the busiest 150 MB.

**Roofline.** A machine must receive each byte once, and on average send it once: 5.4% of its core at 30,000/s, against 21.6%. Three loopback copies add about 3%.

## Options

| Option | The busiest relay sends | Hops within a site of 165 machines | Verdict |
| --- | --- | --- | --- |
| One tree of machines, fanout 5 | 7 blocks | 4 | 19% of a core on the roots. Kept for small blocks, with a fanout of up to 7 |
| One tree, fanout 3, pipelined chunks | 5 | 5 | Each hop waits for a busy core, which costs more than the bytes |
| Trees that rotate with the height | 1 on average | 4 | Tried earlier. Each new tree has to find its own dead delegates, and P3 failed with a fifth paused. Idle streams also restart slow start |
| Every machine relays one stripe | 1 | 3, in each of four stripes | The slowest machines are interior too, and with a fifth paused 93% lack a stripe |
| Erasure codes | 2 | 2 | Two hops with a fifth lost need about twice the bytes, for everyone |
| **Four fixed trees of fanout 13, a quarter of the block each** | 3.75 | 2 | Chosen |

Only the last was built; the others' figures are calculated. In it a third of the machines relay, so there are spare ones to choose from. A machine depends on four delegates in parallel, where it depended on three in series: with a fifth paused,
59% wait for one timeout, against 49% for up to three. Each tree keeps two roots, since a root's delay is everybody's. Their duplicates add 9% to the bytes in a site of 165 machines, and 18% in one of 50. In a site of up to 14 they
would double them, so chunks have one root there.

A gateway passes on each chunk, rather than the joined block. That is twelve loopback messages instead of three, but senders then need not agree on the gateway.

A chunk has a CRC-32C and not a cryptographic hash. Validators do not lie, and the header's SHA-256 still covers the joined block.

At first a damaged chunk was only dropped. With a fifth of the machines damaging every chunk, two such proposers in a row then took a transfer to 2.7 s (simulated). A receiver now tells the sender, which after reports from two peers
sends whole blocks and refuses to relay chunks. The slowest transfer of 16 seeds took 382 ms.

**Machine IDs** are in the gossiped peer record and not in the roster: they affect only speed, a validator may move, and the chain's format stays. **The load** is in two bits of the heartbeat counter. In the record, each change
would start two seconds of fast gossip in the whole network.

## What each change gains

Latencies are p50/p99/max in ms. Simulated runs have 600 validators, four to a machine, and one seed. The simulator's loopback costs, 50 µs a message and 2 ns a byte, are estimates from `BenchmarkRelayBlock`. Dense runs are
`scripts/measure_dense.py`: 24 validators on six cores.

| Change | Run | Before | After |
| --- | --- | --- | --- |
| Machines and chunks | Simulated, 15,000/s, which both builds were then too slow for | 10,100 answers/s; streams 14.0% of a core; 708 fetches | 12,800 answers/s; 8.4%; 127 fetches |
| The stepping goroutine writes first | Dense, 30,000/s, one pair on a busy machine: the mean `forward` time, and the p90 of the locks | 33 and 110 ms | 8 and 87 ms |
| | The same with verdicts, three alternating pairs: `forward` | 19.5, 19.7, 19.6 | 4.1, 4.6, 4.0 |
| | The p90 of the locks | 68, 70, 79 | 60, 64, 64 |
| | Transfers' p50, and p99 | 250, 254, 271; 376, 378, 378 | 233, 240, 255; 369, 380, 359 |
| Busy machines relay nothing | Simulated, 18,000/s | 399/551/934 | 393/526/650 |
| The same | Simulated, 30,000/s, overloaded | 23,960 answers/s; 212 relay timeouts | 24,160; 785. No gain |
| One buffer for the chunks, and only the encodings of committed blocks | Dense, 45,000/s, three alternating runs: peak MiB | 239, 244, 239 | 209, 209, 206 |
| | The median validator's % of a core | 16.6, 16.4, 16.9 | 17.0, 17.2, 16.4. No gain |
| | Dense, 60,000/s: p99 | 9,912, 491, 688 | 2,320, 844, 1,185 |

The first pair at 60,000/s failed P3, on a virtual machine that had never touched its memory. A warm-up run at 45,000/s collapsed in the same way, with 24% of a core for each validator. The other two pairs were worse after the change, which
the runs at 45,000/s (443, 520, 420 against 434, 432, 401) did not repeat.

Not timed by themselves: the proposer serves its own machine last, the idle trees' streams stay open, and verifiers avoid occupied machines. With an MTU of 1,500 on loopback, 30,000/s took 207/283/324 and passed the audit.

With a fifth of the machines paused for 4 s, the proposer's among them, 30,000/s took 423/1,392/1,772 (simulated, `--cost-scale 0.6`, at which the median machine is about as busy as a real Zen 5 one).

With 2,004 validators and no fault, the same rate and scale took 291/399/718 (3 s).

**On 150 real machines,** validators received 1.06 times the blocks' bytes at 30,000/s. In the first heavy run after their start, when a fifth of them was saturated, it was 1.8 times, with 33 relay timeouts for each validator. By reading the code: each late
acknowledgement moved a chunk to the machine's next validator, which passed it on again, and fetches overtook chunks that waited in the streams. Now a chunk is passed on once in a machine, a loaded machine gets no second copy, and it fetches nothing while
the relay still brings it earlier blocks. These three have unit tests and no measurement. That run's trace blamed an idle relay for 203 ms, probably its wait for a full stream, which now counts as the receiver's.

**The trace found the second change.** The first `explain --heights` showed 16 to 18 ms of `forward` at each hop. A node on one core has one Go thread, and the goroutine that was readied last runs first. That was the verifier, so
"forward before verifying" was true only of the engine's output.

## What did not help

**A thread of lower priority for signatures.** Dense, 30,000/s with verdicts, one run each, p90 of the decisions:

| One thread | Two | Two, with the verifier in `SCHED_BATCH` and a slice of 10 ms | Also at nice 8 |
| --- | --- | --- | --- |
| 73 ms | 78 | 83 | 83 |

I had expected polls to wait behind the neighbors' signatures. Verdicts had already removed most of those.

**Execution outside the engine's lock** was not built. Signatures, and the hashing and decoding of chunked blocks, are outside it. At 60,000/s executing a block of 10,000 transfers holds the lock for 1.7 ms and committing it for 0.6 ms,
which is 1.4% of the time, while the socket is read only every 5 ms. With one thread no query could be answered meanwhile anyway. It would need every read of the ledger to be safe beside an execution, and commits to wait for one.

**The fixed cost of a block** has no large part left on this hardware. At 5,000/s and 17 blocks a second a validator takes 5.1% of a core. Of that, signatures are 41%, the receive loop with its engine steps 12%, the log 8%,
streams 5%, the scheduler 4% and the collector 1%. Reading `/proc/stat` is 1.7% on a machine with 32 processors.

## Left

- Rivals in a race travel whole, through one tree, to keep their deltas.
- After an idle time, TCP's slow start should delay the first large chunks between sites at an MTU of 1,500. That was not measured.

## The rules in detail, at `f21ef4da`

### The relay

A block enters each machine through its **gateway**, the first live validator there, which passes it to the others over loopback. The proposer hands a chunk to one **root** in its
own site, and a whole block to two. Each root passes it to one root of every other site. A root splits its site's machines into ranges, and gives each to a **delegate**, which does the same with its own.
Ranges travel with the block, so validators need not agree on who is live.

| Block | Travels as | Trees | Machines that one node sends to |
| --- | --- | --- | --- |
| Up to 64 KiB, or a rival in a race | One message, or a delta | One | About 7 at most |
| Larger | 2 to 4 **chunks**; above 512 KiB, a multiple of eight of up to 128 KiB | Up to eight, with different roots and delegates. | About 13 at most |

A node passes on each chunk as it arrives, before the block is complete or verified. It checks the chunk's CRC-32C first, and the joined block against the header's SHA-256.
After either mismatch the block is missing, never invalid.

| Event | Response |
| --- | --- |
| A root or delegate does not acknowledge in time | Another machine gets its range. It is a distant one, since consecutive machines often fail together |
| A gateway does not | The next validator of its machine gets the piece, and the following ones |
| A root is slow | A further machine gets its assignment too, for 3 s. That of a notice or of a takeover's first block always does |
| A node's own last three hops went unacknowledged, for blocks that no delegate acknowledged | It refuses ranges, and its sender gives them to the next machine |
| Two peers report damaged chunks from a node | For 10 s it refuses to relay chunks, and sends its own blocks whole |
| A peer names a block that the node lacks | It fetches the missing chunks. A gateway asks first and passes them on, and the others wait twice as long |
| A machine with high load is late | It gets no second copy, and fetches nothing while the relay still brings it earlier blocks |
| A machine has published high load within 10 s | Machines with less load become roots and delegates first. One that relays already goes on until its load is full |
| A machine has the proposer, a collector or an archive | It is no delegate, and an archive's is no root |

#### Load

Twice a second, a validator reads from `/proc/stat` how long the processors that it may use were not idle, which includes other processes and the hypervisor. Its heartbeats carry
the class: low, medium from 55%, high from 75%, or full from 90%. On other systems than Linux it is always low.

### Explaining slow blocks

```sh
snownet explain --heights 1200-1300   # one line for each block, and the machines that delayed them most
snownet explain --heights 1234        # every hop from the proposer to one validator's lock
snownet explain --heights 1200-1300 --json --all-nodes   # also each validator's own times
```

Each validator remembers, for the last 4,096 blocks that its process accepted, who sent each piece and when, and when it verified, locked, decided and accepted
the block. `explain` follows each validator's last piece back to the proposer, and charges every step to a machine:

| Step | Lasts | Machine |
| --- | --- | --- |
| `forward` | From a piece's arrival, or from the start of building, until its write begins or has to wait for the receiver | The sender's |
| `receive` | From then until the receiver handles it, less the fastest hop between the two sites | The receiver's |
| `fetch` | From the holder's receipt until it answers a fetch, because the relay was late | The receiver's |
| `verify` | Until the block is decoded, verified and executed, which includes any wait for its parent | The validator's own |
| `sync` | Until its lock is on disk | The validator's own |

A single block's path is that of the validator whose lock came after four fifths of the others. Times are on wall clocks, so a clock that is ahead moves time
from its machine's senders and receivers to that machine's `receive`.
