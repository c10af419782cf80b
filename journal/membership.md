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

## Two stalls in 100,264 seeds

**A drained node's join landed after it had gone** (seed 82757). The node had crashed after its request, and its next process had no trace of it.
Two earlier patches, a flag for the process's own request and a search of the undecided blocks, had each closed one path.

| Option | Why not, or why |
| --- | --- |
| Store the request on the disk | A wiped node has lost it |
| Wait until every earlier join has expired | 128 blocks, which is two minutes on an idle network |
| Always join, then leave | 64 blocks, and the node counts in a quorum for no purpose |
| **Let a non-member leave** | One block. The leave changes no members, but updates or creates the entry of its name, and a request from before an entry's last change was already void |

The drain now ends when the roster itself says that a join at the greatest possible request height is stale. That one test replaced both patches.

**A leave removed the quorum** (seed 89771). Four members had lost their keys two seconds earlier, but the proposer had just restarted, and a new
liveness table trusts everyone. "Not suspected" is the right test for routing, and the wrong one for a decision that cannot be undone. One advance of a
counter is no evidence either: a restarted or reconnected node hears a dead peer's last beat late. So a member counts only while its counter has been
advancing for 350 ms. That costs nothing in a steady network, where this is always true. Evictions now pass the same test, and a request that must wait
no longer takes a safe one with it. A member that dies within 600 ms before the proposal, or in the 32 blocks after it, can still cost the quorum; no
rule can tell that from a loss after the change.

The family `churn` aims at these faults, and the checker now fails as soon as a drained node is in the roster, without waiting for a stall. The old
engine failed 8 of 1,500 such seeds (`--max-nodes 12`), against 1 in 100,264 of `chaos`. The new one failed none.

### What the next search found

**Four of 25,200 `churn` seeds** (701, 11143, 15644, 21083) stalled after three to seven disks were lost at once, most of them of nodes that were joining. In each, the
decisive change was proposed 70 to 88 ms after the loss, by a proposer that had heard those nodes' heartbeats just before. No engine can avoid that. Whatever evidence it waits
for, a node can die after sending it, and the proposer then sees exactly what it sees in a run where that node dies just after the proposal. The simulator already excused both
cases, but allowed time for detection only after losses that its own rule forbade, and that rule does not see undecided joins. It now allows one second after every loss.
In exchange it checks every change when it is accepted: the new roster must have a quorum of the keys that still existed one second before the proposal. Until then, any bad
change before the run's last loss had been excused, and one that happened not to stall the chain had gone unseen.

**A join waited for a minute** (`chaos` 17388, one of 18,000). A rolled-back proposer rejected its own logged block and demoted itself. It then took its only peer for the
proposer, and looked for a successor among the backups alone, so it never handed over. That peer had restarted, and kept following it. The joiner agreed with the first, and sent
its request to the one that proposed nothing. A proposer now hands over to the first in rank too, and a request also goes to the successor that the tip names.

### A restore beyond the simulator's own limit

One of 100,566 seeds stalled (`chaos` 93485, `--max-nodes 20`, three validators, depth 12). n0 lost its key at 1.25 s. Block 15 admitted its new key from height 27 on, so
heights up to 26 needed both n1 and n2. At 3.535 s the disks of n0, n1 and n2 had accepted heights 20, 24 and 26. Then n2 got a disk of height 25 and took a new key.
No disk now recorded the acceptance of height 26, and one of that height's three keys was left. Every node reported the stall, and none gave a wrong answer.

The engine must stall here: n1 alone cannot tell that height 26 was decided, and new keys cannot vote at an old height. This is the case for `recover`. The fault was in the draw.
`canLose` checked the rosters from the greatest acknowledged height on, here from 27, although the disk that it was about to replace held the only record of height 26.

| Option | Why not, or why |
| --- | --- |
| Let `needsRecover` excuse the stall | It loosens the verdict, and the draw would still break its documented limit |
| **Also check the rosters above the greatest height on the other disks** | The verdict is unchanged, and only losses that leave such a height without a quorum are no longer drawn |

The seed now passes because that restore is not drawn, which says nothing new about the engine. `TestCanLoseCountsHeightsThatOnlyTheTargetHasAccepted` fails with the old rule.
`recover` was not run on this state, since the simulator does not model it. A loss that `loseDisks` draws beyond the limit on purpose can still produce the same state, and would be reported as a stall.
The new rule changed 1 of 56,157 decisions of `canLose` in 5,000 seeds of three to six validators, all of which passed.

## The rules in detail, at `f21ef4da`

### The roster

The roster is chain state. Operators never edit it: `add`, `drain` and failures change it.

| Change | Requested by | When |
| --- | --- | --- |
| Join | The node itself | It has caught up and is not a member: it is new, wiped or evicted. A join retires any older key of the same node name. A new name joins while it still catches up, if the roster has 20 members and at most a seventh is then unconfirmed. |
| Leave | The node itself | It is being drained. It keeps answering until a quorum of the new roster have accepted its last height. A wiped node that has not joined again removes its previous key. Beside at most five live members, one that cannot catch up leaves all the same. A node that is not a member leaves too, which takes one block and voids any join of its name that is still on its way. |
| Evict | A proposer | The member has been silent for 60 s, during all of which the proposer had a quorum. |

A change in block h applies from height h+32, and at most 32 blocks are undecided, so the roster of every height being polled comes
from accepted state. Proposers fill those 32 heights without waiting for transfers, which takes 3 to 5 s.

| Limit, over any 32 blocks | |
| --- | --- |
| Joins and leaves | A quarter of the roster, or one. Leaves stop at one member. A node that returns after an eviction is exempt, unless a new node has taken its slot. A drained name is not. |
| Evictions | A twentieth of the roster, or one. They stop at three members. |

A change waits unless the members that are confirmed to run would be a quorum without the newcomers, or all members are confirmed and each join names a height that was the newest within the last second. A member is
confirmed once the proposer has seen its heartbeat advance for 350 ms without a gap of 600 ms. While a join or leave waits, silent members are evicted after 3 s.
An admitted change cannot be withdrawn. So if disks are lost after its proposal, or up to a second before, the new roster may lack a quorum although the present
one has it. The chain then stalls until `recover`.
A replacement key counts only from the height at which it becomes active, so a second loss just after that can still need `recover`, if the lost disk alone had accepted the height before.
A node that has caught up and is not yet a member is `joining`, and already serves clients.

While three validators shrink to two, the drained one is their **spare**. If a remaining member comes back with a new key before the drain has finished, the spare
votes until that key is active. Any two of the three intersect, so that is safe. It does not vote for a member that is only stopped.
`drain` therefore waits during a stall. It stops a node that has left only if its height has stood still for 5 s, and then trails the chain for 2 s more.

A request names its sender's height, and is void if that node name has changed since, or after 128 blocks. A minority accepts no
blocks, so it cannot evict its way to a quorum.

### Starting

A starting node passes three gates.

1. **Disk.** Peers remember the highest vote sequence number that they have heard from each member. The node waits for 11 of
   them or a majority, whichever is fewer. In a roster under ten it waits for a quorum, and up to 2 s more for every unsuspected member (0.8 s after a pause).
   An unverified log needs more witnesses. An empty disk has no key to begin with.
2. **Voting.** It holds a chain as high as any that those peers have accepted.
3. **Reads.** Every answer states the greatest height at which its sender has locked or accepted a block. The node serves once it has
   accepted a height T for which answers given after it started are evidence that a quorum stated at most T. Any block acknowledged above
   T was locked by a quorum, so there is none. Block T must also carry its own result, which those of rule version 1 do not.

A node goes back to the first gate after a pause of 1.5 s, since its machine may have been restored with its memory. In a roster under ten it then gives
even suspected members 350 ms, or its answer timeout if that is longer. It goes back to the third gate when it falls 32 blocks behind. After a pause it relays none of the blocks that
waited in its sockets, and fetches the missing ones from one peer of its site. For the first 2 s it takes five blocks in each block interval, so
that it does not delay the validators that share its machine.

State sync takes over if a node is 32 blocks behind, makes no progress for 1 s, still serves no reads after 2 s, or stays six blocks
behind for 1.5 s without gaining. While it imports, the node fetches no blocks and starts one round every 400 ms. If it was serving, it reports `lagging` for 5 s more.

#### Peers outside the roster

The roster on a restored disk may be obsolete. So unless a member that already votes answers it, a starting node listens for 1 s, compares its chain with up to nine peers outside its
roster, and waits while one is ahead. A running node repeats the comparison while it is stalled, or while most of its peers are outside its roster. If most of them hold
another block at a common height, and those are as many as a quorum of its roster, it is `diverged`, also after a restart.

#### Claims of single peers

One peer may be the only witness of an old disk, or may run a faulty release. Its claim holds a node back until a later answer retracts it, or:

| The peer claims | The node | Until |
| --- | --- | --- |
| A greater height | Catches up first | Recent answers of a quorum, or in a large roster of most of a sample, are below that height |
| A later epoch | Neither votes nor serves | The same process denies it when asked over a stream, or derives it from a block of the node's own chain. Or it has been silent for 5 s, if the node had served before |
| A vote that the log lacks | Does not vote, unless that peer had confirmed its log since the last start or pause, and sends no receipt for the vote | It has caught up, and the others have accepted 32 more blocks |

For each member, a node keeps a **receipt**: the unparsed start of that member's packet with the highest vote sequence. Receipts survive a restart.
A disputed node asks the claimant for its receipt, and any reply that shows no lost vote retracts the claim.

A claim of lost votes has no timeout, since its sender may be the only witness of a restored quorum. If the quorum needs the disputed nodes, the chain stalls.
If their disks were restored, run `snownet recover --force`. If not, the sender's release is faulty: roll it back, since stopping it retracts nothing.

If a quorum remembers lost votes, or 11 members that are most of those asked, the node drops its key and joins as a new validator.
