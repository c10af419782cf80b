# Membership

**Problem.** No node has a member list, yet every quorum needs an agreed denominator, and every packet needs a compact index of peers.

**Choice.** The roster is chain state ([docs/membership.md](../docs/membership.md)). [membership-runs.md](membership-runs.md) has the measurements.

| Question | Options | Choice and reason |
| --- | --- | --- |
| How is the roster of each undecided height held? | A list for each height; one table with a range of heights for each member | One table. Membership at a height is two comparisons, and a round that spans rosters needs no union. |
| What indexes the per-peer tables? | A map by key; position in the sorted roster; a stable slot | A slot, assigned by the chain and not reused for 128 blocks. Heartbeats then need no names on the wire, and a join shifts nothing. |
| Is an over-limit or stale change invalid? | It invalidates its block; execution ignores it | Ignored. Validity would depend on undecided ancestors' rosters, and need speculative state. Only the proposer simulates them. |
| Is a join signed? | A key pair for each validator; a random 64-bit key | A random key. Validators do not lie and peers are authenticated, so a signature would add nothing. What matters is that the key is lost with the log. |
| How long is a name's last change remembered? | For good; until older requests expire | 128 blocks, so the table stays bounded under churn all day. |
| Where do addresses live? | In the roster; in the transport's gossip | In the transport. The engine names peers by key, and 10,000 simulated nodes need no 100 million address records. |

## What went wrong

- **A drain overtook its own join.** A node drained just after it asked to join saw that it was no member, and exited; the join then took
  effect, and two such nodes cost a roster of four its quorum. The simulator found it in the first 100 seeds. A drain now sees a requested
  join through. A node that also crashes in between forgets that, and is evicted after 60 s.
- **A wiped node drained without leaving.** Its new key was no member, so it exited at once, and its old key stayed in every quorum's denominator
  until the eviction. It now requests the leave of the key that holds its name. Joining first would also retire that key, but takes two roster changes.
- **A join starved behind a losing proposer.** With three racing proposers a rejoin took 20 s, because it went only to the one in the
  node's own site. Requests now go to all racers.
- **Twenty joins at once take two steps.** The limit of a quarter of the roster in 32 blocks makes 20 joins to 40 validators take twice as long to
  vote as one. They serve reads as early as a single node does.

## Evicted nodes that return

After evictions had shrunk a roster from 15 to 6, the limit of a quarter readmitted one node in each 32 blocks at first, and the
whole return took five windows. Pausing three of the six members meanwhile stalled a network of which 12 of 15 nodes were up. From rule
version 2, the join of a name that has a departed entry counts against no limit. Safety does not rest on the limit, since each height's
quorum is taken from that height's roster, and a proposer still holds back joins that could cost the quorum.

The entry does not say whether its node was evicted or drained, and adding that would change bytes that version-1 digests cover. So both are
exempt. Leaves stay limited, so a node cannot flap. A wiped node takes its own former slot, or it could erase the entry of another that
is about to return.
