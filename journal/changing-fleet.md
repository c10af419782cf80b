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

## Removing a dead host

`host remove` waits for the eviction of validators that do not answer, which took 61 to 68 s. Forgetting them at once would be faster, but the command would return while they still count in
every quorum, and a second removal would be judged on the wrong roster. A proposer could be told to evict at once; that is a new kind of roster change, and was not built.
While it waits, the dead nodes use up churn's `--max-down`.

## An hour of churn

`scripts/faults/fleet.py --transfers 10000000 --rate 1000` ran ten validators on ten agents for an hour, on three cores that other tests also used. That is a tenth of the
chain and a fifth of the load that the script defaults to, and the validators ran the engine from before the owned ballot.

| | Result |
| --- | --- |
| Churn | 264 joins, 235 drains, 322 restarts and 310 crashes. None failed, and one join was abandoned with its host |
| Hosts | 24 replaced, 8 of them killed first and 12 with an archive. A removal took 4 to 9 s, or 63 to 67 s for a dead host |
| Load | 3,636,783 transfers, none pending. p99 230 ms, slowest 710 ms |
| Audit | Passed, on 277 nodes. It replayed the transfers from height 20,288, and so not the generated ones. P4 was unchecked |
| Peaks in each third of the hour | Node memory 156, 153 and 161 MiB; descriptors 92, 99 and 95; the operator's state files 23 KiB throughout |
| **Not flat** | The stored address book: 18, 21 and 33 KB. The event log grew to 609 KiB, and rotates at 4 MiB |

![Resources over the hour](changing-fleet.png)

The script's check of the address book failed. A silent peer's entry is kept for an hour, so that the sides of a long partition find each other again, and every join and
drain leaves one. It should level off after that hour, but no run has been long enough to show it. Deleting the entry of a validator that has left the roster would bound it sooner.

On a generated chain of 100 million transfers, with six validators on one machine and 1,000 transfers/s, three fresh nodes served after 1.0 s and voted after 4.4 to 4.8 s.
