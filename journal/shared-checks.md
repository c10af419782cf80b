# One signature check on each machine

## Problem

With `--verify all`, the four validators of a one-core machine each verify every signature. On 2,000 validators at
30,000/s that was 52% of their CPU time ([where-the-time-goes](where-the-time-goes.md)), and the small network carried
about 30,000/s with IFMA and 21,000/s without. `budgeted` carries more, but three faulty machines get a forgery accepted.

Validators of one machine and build already share every cause of a wrong check that the fault model names. So they can
rely on each other without adding a faulty validator. The limits of four and of a sixth of the roster are for networks
on one or two machines, in which a quorum then still rests on four checks.

## The channel

| Option | Verdict |
| --- | --- |
| A Unix socket, or the peer network | A system call and a wake-up for each result and reader, and a paused member cannot answer a newcomer. A host ID can be copied. Not built |
| A file in `/dev/shm` | It outlives killed processes, so every network would leave 4 MiB for each group. Not built |
| **A `memfd`, announced by a lock on the genesis directory** | Chosen. The genesis accounts are found in the same way, so most of the code existed. It has no name that could be copied, ends with its last member, and opens only through `/proc/PID/fd` of one's own user |

A slot is a lock on one byte of that memory, which the kernel frees when its holder dies. The group's size is part of
its name, so members never have to agree on a limit: one whose roster has shrunk verifies alone, and then moves.

The lock was on `genesis.json` at first. An agent replaces that file with each `add`, so restarted validators silently
formed groups of one; a reviewer (a model) found it. Groups with room now also merge, within a second.

A slot alone does not bound how many validators rest on a check, since a successor could read what its predecessor has
relied on. So each join draws a new nonce for all tags. For the same reason a block beyond the horizon, whose roster is
unknown, gets no job until the horizon reaches it. Verifying it alone would give a lagging machine four times the work.

## The unit

`go test ./internal/payments/sharing -bench Group`, on Zen 5. A signature takes 1,300 ns there, or 3,300 without IFMA.

| Option | Four members' cost for each transfer | Verdict |
| --- | --- | --- |
| A tag for each transfer | 890 ns, of which 460 were SHA-256 and 230 cache misses | Built first. I had estimated 320. In a dense run it was 6% of the cores, beside 18% for the signatures |
| A tag for each chunk of a block | 4 ns | It misses what the proposer verified before the block existed, so the busiest machine would verify twice |
| **Both.** Eight samples show whether a third of a chunk has tags of its own | 4 ns, and the 890 on the proposer's machine | Chosen |

The proposer writes no tag for its own block. Its pool may hold transfers of an orphaned block that a neighbor verified,
and such a tag would restate them. With several proposers every transfer gets a tag, which replaces the validator's own cache of rival blocks:
that would have published one check again after a join.

Chunks of 4,096 cost 1,310 and 3,290 ns a signature with and without IFMA, against 1,360 and 3,530 at 2,048 and 1,480 and
3,950 at 1,000 (Zipf senders, two runs each). On one core nothing is gained by splitting a block further.

## Waiting

A member claims a chunk with one store, and the others take another chunk or poll every 2 ms. A futex would wake them
sooner, but a validator on a one-core machine has one Go thread, which a blocking call holds until the runtime's monitor
notices it. It was not built. A claim names one chunk, so a paused or dead member costs one timeout. A member that is
late again and again costs at most a twentieth of the time. A long sleep counts as 8 ms, since the whole machine was
then stopped. At first work on other blocks counted so too, which stretched the timeout to seconds.

## Result

`scripts/measure_dense.py --host-cores 0-23 --client-cores 24-31 --nodes 96 --seconds 4 --no-audit --no-ifma`, on a quiet
32-core AMD EPYC. The modes alternated three times. Figures are p50/p99 in ms.

| Offered | `all` | `shared` |
| --- | --- | --- |
| 30,000/s | 398/735, 423/834, 463/848; hosts 82 to 84% busy | 151/224, 155/229, 158/243; 37 to 39% |
| 50,000/s | Carries 27,600, 28,800 and 28,000/s | 234/381, **325/2,122**, 248/404; 57 to 62% |
| 50,000/s without `--no-ifma` | Carries 26,000, 30,400 and 28,800/s | 260/378, 264/384, 242/377; 56 to 57% |
| 80,000/s without `--no-ifma` | Carries 28,200, 25,400 and 29,700/s | Carries 36,700, 36,900 and 42,100/s |

`--no-ifma` changed no cost, and a later machine of that pool was a Zen 3 without IFMA; I did not record this one's flags. Each check served 3.9
validators, and no wait expired in any run. The limit is now the proposer's machine: at 50,000/s the proposer took 45 to
54% of its core, against 13 to 15% for the median validator. Two thirds of that are its own signature checks.

On the small network with IFMA, one run each, in p50/p99/slowest ms. Each check served 3.8 to 3.9 validators.

| Machines | 30,000/s | 40,000/s | 50,000/s |
| --- | --- | --- | --- |
| Zen 5 | | 385/748/1,004, 352/854/1,202 and 379/852/1,046 | 408/820/1,130 |
| Zen 4 with much stolen time | 393/977/1,521 | | Carries 30,000/s |

On those Zen 4 machines at 30,000/s, signatures were still 26% of the validators' CPU time. The rest is execution, the
log, the history and the relay, which each validator repeats.

## Not adopted

| Attempt | Measurement | Decision |
| --- | --- | --- |
| The proposer verifies a quarter of its last block at a time, instead of 192 transfers | 24 validators on four cores at 25,000/s without IFMA, alternating: the proposer took 25.8, 25.0 and 23.9% of a core, against 28.5, 27.8 and 29.9%. Latency differed by less than the noise. A run at 50,000/s was lost to an overloaded host | Left out. Its batches already grow once its core is saturated, so no higher capacity was shown, and the last batch delays the block |
| Coefficients of 64 bits instead of 128 | By counting additions, 11% of a signature | Not built. It weakens every check for 3% of a validator's time |

## The default

Release 4 stored `up --verify all` only in the genesis, and wrote `budgeted` there unasked. So a genesis that names `all`
keeps that mode, and every other gets `shared`. Release 4 refuses the word `shared`, so a genesis omits it. I first let it
into `node.json`, where a reviewer (a model) found that it stopped a rollback. A host now writes an empty file in its place.

## How it is checked

- The simulator runs the same package. Its family `sharing` has whole machines, or a release, that accept forgeries
  always or at random, beside the other faults. It does not model the tags of an entry node's own clients.
- `internal/verify/mutation/sharing_test.go` plants a bug in each rule. Six of those survived the first tests, when the
  reviewer tried them; two would have accepted forgeries.
- The system test's seeds have 4 to 7 validators, and so form no group. `-default-verification -layout 3,3,13,0,0`
  gives it 13; thirty such seeds passed.
