# Keeping clients and roles off busy machines

**Problem.** On 496 one-core machines at 30,000 transfers/s, the machines were 55, 72 and 96% busy at the 10th, 50th and 90th percentile. Clients and roles were spread over all of them alike. One run collapsed for good.

What the records of those runs showed:

| Question | Answer |
| --- | --- |
| Does a machine's load last? | Its correlation with the load 2, 5 and 80 s later was 0.88, 0.81 and 0.64. So a figure that is a second old is useful |
| Does it matter to a client? | One account's transfers had a p99 of 2.5 s through machines at 60 to 90%, and 4.5 to 5.7 s through busier ones. Both rose during the run, so this overstates it |
| To the proposer? | In the collapse, machines were 50 to 98% busy before they took the role, and 10 of 15 were over 85% after |
| What did resends cost? | 16% more transfers in the best run, whose median was 735 ms. In the collapse the Pool's budget fell to 16 a second, also for the transfers of a node that reported `lagging` |

## Roles

Backups must agree on their order, and validators hear of loads up to a second apart. So the proposer judges 32 ranks, and its header marks those above the least load that leaves five. That costs 8 bytes a block.
If an eighth of the machines have the lowest load, the best of three has it one time in three, and the best of 32 nearly always. The marks change at most once in 16 blocks, and only if a standby is no longer among the best.

| Option | Why not |
| --- | --- |
| Each validator skips loaded backups | Two backups that each think they are first propose rivals |
| The proposer asks lightly loaded volunteers for offers | Their streams are cold, and it does nothing for a takeover |
| The header names the backups | It replaces the rank order that terms, races and the tests rest on |

A machine is **busy** from 75%, while a third of the validators have less. It gets no collector at the start of a term, and is asked for verdicts late. A collector that saturates is replaced for the rest of the term.
A lightly loaded backup sees blocks that busy relays have delayed, so in a saturated network the deadlines for blocks also allow for the time of a decision.

## Clients

A stream's heartbeat says `busy` while the node's machine is, while its link is poor, and for 2 s after it lacked a block that a peer had accepted 200 ms before. It still takes transfers: a refusal would cost a round trip, and the flag is pushed.

| The Pool's rule | Reason |
| --- | --- |
| It prefers nodes that are not busy | |
| It avoids busy and suspended nodes only while that leaves a quarter | In the model, a rise of the latency suspended 18 of 20 nodes for 16 s, and two got everything |
| Transfers leave an unhealthy node in a late network too, if three quarters of the nodes are healthy | Each that stays leaves a gap in its account's nonces |
| A first resend waits for 1.75 times the latency of the last block's answers, and through a gap between blocks, up to 1.3 s | The median follows a rise too slowly. Only from 128 transfers in flight |
| With little traffic the second resend goes to two nodes | Three sick nodes in a row took 2.4 s. Four in a row still do |

`sim load --nodes 204 --rate 30000 --cost-scale 0.65 --fault preemptions`, 4 s, seeds 21 to 26:

| | p99 in ms | Clients' resends |
| --- | --- | --- |
| Before | 1,136, 899, 709, 740, 1,211, 703 | 480 to 5,748 |
| The roles alone | 721, 2,255, 839, 1,256, 879, 909 | 3,017 to 11,578 (five seeds) |
| And the clients | 818, 736, 730, 647, 802, 1,019 | 22 to 1,754 |

So the roles alone show no gain there. Those runs end within the first term, and a seed's preemptions differ between builds: in the worst one, the first proposer's core was taken. Their case rests on the machines' records.

## Lossy links

Loss alone set no [degraded flag](degraded-links.md). A node that loses a quarter of its queries for a second now sets it, and says `busy` after half of that. A fifth of the machines with 20% loss, the proposer's among them, p99 in ms for three seeds:

| Second of the fault | Before | After |
| --- | --- | --- |
| First | 1,288 to 1,416 | 1,460 to 1,698 |
| Third | 1,057 to 1,141 | 742 to 1,240 |
| Fifth | 651 to 943 | 360 to 425 |
| The slowest transfer | 2,063 to 2,226 | 1,824 to 2,124 |

"After" had `busy` without the wait. That made a paused fifth about 150 ms slower, since healthy nodes lose as many queries until they suspect it. A flag after 500 ms gained nothing certain.
**The first two seconds of a slow or lossy fifth still miss 2 s in some seeds.** In the worst, a takeover's ballot took 1.2 s, before the flags had spread.
With all changes, the slowest transfers of three seeds took 1,868 to 2,201 ms with a slow fifth, and 1,801 to 2,115 ms with a lossy one. Resending at once what a degraded collector holds changed neither.

## Three sick nodes in a row, in the simulator

Two sickness seeds with over 500 validators missed 2 s because a transfer met sick entry nodes in a row. The simulated client resent through a random node, while the Pool uses one that has just got a transfer decided. The model now does too.
