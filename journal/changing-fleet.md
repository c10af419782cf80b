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
