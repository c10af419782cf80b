# A fleet that changes

## The problem

The protocol has open membership, but release 1's tools knew only `network.json`. A validator started by hand voted while `status` said "4 nodes; roster 5".
A dead host could never be removed. On a chain of 36 million transfers, churn's drain of an archive hit its fixed timeout of 3 minutes, and the node stayed
`draining` and used up the whole `--max-down`.

## Finding every validator

| Source | Why not, or why |
| --- | --- |
| `endpoints` of `/v1/network` | A sample of 32 live nodes. It cannot show a silent member, or that a node has left |
| All nodes of every agent | It misses the nodes started by hand, and makes every poll wait for dead hosts that hold no node |
| **`/v1/roster` from one node** | Chosen. One request, made as soon as the first host has answered, so it overlaps the wait for dead ones |

An unlisted member is probed directly, and the agents at its address are asked whether they run it. If one does, another operator has added it, and it goes into `network.json`.

Draining a node without a host needed a way to tell it. A peer call would have needed the tools to join the peer network, and an unauthenticated route would let any client
remove validators. The route takes an HMAC of the validator's ID under the network's credential. The API is plain HTTP, so the token can be replayed, but only to drain the same key again.
The same path serves a node whose agent has died.

Two processes with one name replaced each other in the roster without end, since a join retires the name's older key. Gossip already delivered each one's record to the other, as if from an
earlier process. A node now asks the API in such a record, and the one with the later start time exits. Both compare the same two numbers, so wrong clocks can pick the wrong one but never both.
A warning alone would have left the flapping.

## Timeouts

A wait fails when nothing has advanced for 3 minutes. The first definition of progress, any change in a node's status, would never end for a node that flaps or loses ground. Progress is
a stage that the node has not been in, or fewer blocks left than ever. The accepted height does not count: a node that never gets to vote still follows the chain.

An archive that is being replaced keeps voting, and is not reserved, until its history has been copied. So churn goes on meanwhile. It replaces one archive at a time, or on a long chain
the successor would be drained before it had finished.

`status` waited 1.8 s for a silent host plus 15 ms for each host, because 500 TLS handshakes at once are slow. With any dead host among 500 that is 9.3 s. It now gives up after 1.7 s,
or 425 ms after the last answer if that is later. `BenchmarkStatusWithDeadHosts` has 2,000 simulated validators on 500 agents, of which 25 never answer. It takes 1.87 s on three cores
that also run the agents' side. That leaves out real round trips, which lengthen the handshakes but not the wait for the dead.

On one core it took 1.79 s: the constant 1.7 s, and 0.09 s to indent the JSON. The operator's 0.3 s of CPU for handshakes and decoding overlaps the wait, so a faster
decoder would gain nothing. The 1.7 s exist for a live host whose node hangs, since the agent's probe takes 1 s. A dead host never gets that far.

| Option | Verdict |
| --- | --- |
| Lower the one timeout to 1.5 s | A distant host with one hung node would be reported as dead, with all its nodes |
| Give up on a handshake after 0.5 s | A lost SYN is resent after 1 s, and one is likely among 1,000 |
| **1.3 s for the handshake, 1.7 s for the answer** | Chosen: 1.40 s. It covers one lost SYN and two round trips of 70 ms |

## Removing a dead host

`host remove` waits for the eviction of validators that do not answer, which took 61 to 68 s. Forgetting them at once would be faster, but the command would return while they still count in
every quorum, and a second removal would be judged on the wrong roster. A proposer could be told to evict at once; that is a new kind of roster change, and was not built.
While it waits, the dead nodes use up churn's `--max-down`.

## What grew

**The address book.** A silent peer's entry was kept for an hour, so that the sides of a long partition find each other again, and every drain leaves one.
In a first hour of churn (10 million transfers, 1,000/s, the engine from before the owned ballot) the stored book peaked at 18, 21 and 33 KB in the three thirds, and failed the script's check.

| Option | Verdict |
| --- | --- |
| Store fewer entries than the book holds | It passes the check and leaves the growth |
| A shorter expiry | The size still follows the rate of churn, and a majority forgets the minority that it has evicted |
| Delete a validator when it leaves the roster | A node that synced later never saw it leave, and gossips it back. It needs tombstones |
| **Keep as many silent non-members as there are members** | Chosen. An evicted minority is smaller than the roster, so it fits. Only a node that serves reads trusts its roster |

**An archive's descriptors.** The first hour had hidden this behind the sockets of its short chain. On 100 million transfers an archive held 308 descriptors, 269 of them history
segments, and gained 48 an hour. That is within the script's 25%, but under a limit of 1,024 the node's files have 320, or seven hours of load.
Only the newest 24 segments now stay open, and an older one is opened for each read. A cache of descriptors would not help, because a look-up visits every segment in order.
`BenchmarkFindNonceUse` on 50 million transfers, on tmpfs, alternately:

| Look-up, µs | All open | 24 open |
| --- | --- | --- |
| Recent | 67, 73, 84 | 56, 77, 81 |
| Random | 210, 229, 248 | 779, 816, 821 |
| Absent | 162, 182, 171 | 1,335, 1,371, 1,199 |

That cost falls only on archives, and only for transfers over 9 million back.

## An hour of churn

`scripts/faults/fleet.py` ran ten validators on ten agents, on seven cores of a 32-core AMD EPYC virtual machine. Its chain of 100 million transfers took 6 minutes to
generate. Three runs were ended early:

| After | Why |
| --- | --- |
| 7 minutes | The archive's descriptors grew |
| 11 minutes | The script killed a host only while two others held the whole history. A copy takes about 15 minutes, so it would never have killed one. It now kills an archive while one other is complete, and fails unless all four kinds of replacement occur. It no longer removes the sole complete archive, or one that is backfilling |
| 3 minutes | Churn drained an archive whose copy was under way. Its only source was restarting, so its status showed no backfill. Churn now looks at the heights that each archive holds |

The fourth passed every check, at 5,000 transfers/s and a load average of 12 to 101:

| | Result |
| --- | --- |
| A fresh node, three times | Served after 0.8, 0.9 and 0.9 s, and voted after 4.1, 4.2 and 4.4 s |
| Churn | 232 joins, 206 drains, 320 restarts and 317 crashes. None failed, and one crash was abandoned with its host. 724 turns were skipped, since one node may be down at a time |
| Hosts | 23 replaced: 12 killed, two of them with an archive, and 11 removed alive, one with an archive. A removal took 4 to 8 s, or 59 to 71 s for a dead host |
| Load | 18,177,047 transfers, none pending. p50 82 ms, p99 143 ms, slowest 513 ms |
| Audit | Passed, on 245 nodes and all 236,501 heights. It replayed the transfers from height 200,512, and so few of the generated ones. P4 was unchecked |
| Peaks in each third | Node memory 166, 167 and 168 MiB; descriptors 91, 95 and 96; the stored address book 7.5, 7.4 and 7.6 KB; the operator's state files 24, 24 and 23 KiB |
| The event log | It grew to 587 KiB. It rotates at 4 MiB and keeps eight files, so it levels off after about two days |

![Resources over the hour](changing-fleet.png)

The audit's verdict took 10 minutes after the load had ended, with no output while it read the 3 GB of results. An archive copied 160 to 330 blocks a second, below its
throttle of 390, since churn keeps restarting it and its source.

## The rules in detail, at `f21ef4da`

### Validators that the directory does not list

The tools ask each agent for all its nodes, and read the roster from a node, so they see every validator. They take the roster
and the height from a serving node, and from a stalled one only if none serves.

| Validator | Appears as | Commands |
| --- | --- | --- |
| Started by hand with `snownet node` | `unmanaged` in the JSON, while it is in the roster. After an eviction, a directory that has seen it lists it while it is `diverged` | `status`, `audit`, `replay`, the dashboard, the Prometheus targets and `drain`. No host controls its process, so the others refuse it, and a rollout that leaves it on the old release exits with status 1. |
| Added by an operator with another directory | An ordinary node, which is then recorded in `network.json` | All |

If two processes run under one name, the later one exits with an error that gives the other's address.
They find each other through their API ports.

### Adding and draining

`add [--count N] [--site S] [--archive] [--release R] [--snapshot FILE]` returns when the new nodes
vote and serve. They go to the hosts and sites with the fewest nodes, and run the release of a rollout
in progress, or else the most common one. `--partition-of NODE --no-wait` adds them on one side of a partition. It refuses a size at
which the error bound would exceed 1e-6 a year: 11,000 nodes is about the most for the default
`--epsilon`, so create a network that will grow further with `--epsilon 1e-23`. A `snownet node` that
is started by hand exits instead of joining a roster that is over the bound.

`drain SELECTOR` returns when the nodes have left the roster and exited. Their data
stays until `down --delete`. If blocks are missing later, `up` and `recover` restart an archive node to copy them from a drained node's disk. Blocks below a damaged one, or below a range that every disk has lost, are copied too, if the archive node's chain proves them.

- It is refused unless the remaining voters are a quorum of the remaining roster.
- A node leaves only after its hand-over. It keeps voting meanwhile, and is started if it was stopped.
  Until it has opened its data directory, it counts as holding every block that is not discarded.
  While no archive node serves, the holders of a block leave one at a time, so that it is copied first.
- A node whose host does not answer, or has lost its files, is asked through its own API. If that is silent too, `drain` waits until the network has evicted it,
  which takes 60 s. It refuses if that node may hold heights that no other has, until you discard them.
- If the host of such a node returns with its files, the node may join again. It counts as draining until `drain`, or an `up` that finds it stopped, makes it leave.
- A node that has diverged, cannot be launched, or exits during its drain leaves by eviction too. While no quorum serves, `drain` restarts an exited one, up to five times.
- A node that has left the roster but cannot follow the chain, as behind a cut or on a full disk, gets 20 s of the drain to forward its pending transfers, including the wait for its eviction. It then stops, and its clients must resend them, as after a crash. The SDK and `replay` do.
- `drain NAME` also replaces a member of the archive set that no host lists, such as an evicted one that was started by hand.
- A drain cannot be canceled. After an interruption, run it again. `restart` still applies to the node, so it can be rolled back first.

`churn [--rate R] [--max-down F] [--duration D]` begins a random join, drain, restart or crash `R`
times a second. At most `F` of the nodes (default 10%, at least one) are out of service at once, for
any reason; a turn without room is skipped and counted. It deletes the nodes that it drains, and replaces
one archive node at a time. An action whose host dies counts as abandoned, not as failed, but its node must [vote or have left](bugs/bug-churn-leaves-node-stopped.md) by the end.

### Hosts

```sh
snownet host list                   # address, ID, site, node count, agent version and state
snownet host remove 10.0.0.7        # dead or alive
snownet up --hosts hosts.txt        # adds the hosts that are new in the file
```

`host remove` drains the host's validators under the rules above, deletes the network's files there if the agent answers, and forgets
the host. Delete its line from your hosts file too, or the next `up --hosts` adds it again. `--force` skips the drain, even if that costs the
quorum or the only copy of some blocks. If a dead host comes back after its removal, its validators join again as
unlisted ones, and `up --hosts` takes the host back. Deployment covers setting hosts up.

- Without `--force`, the agent deletes nothing while one of its nodes has not drained, or has a block on its disk that no remaining node
  reports or that is not in the network's chain. That includes nodes that were drained earlier. The same check precedes each deletion by `churn` and `restart --resync`.
- A silent host is not removed without `--force` while some heights are on no node that answers, even if the directory lists no node there.
  The removal of the last such host gives up the archive nodes that the launcher named and that no other host has.
- `up` refuses a hosts file that names one agent twice. If a network has two such entries, `host remove` of one only forgets that address.
