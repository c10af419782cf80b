# The archive set is chain state

## Problem

Nodes gossiped a registry of archive nodes, and concluded from it that a block was gone: no archive and no member reported it, and no evicted node could hold it.
Every bug was a holder that the registry had not heard of, and every fix added a record: evictions, the generations of disks, witnesses of a loss, expired retirements, and a pseudo-node for evictions
that nobody had recorded. It had seven collections, and still answered `pruned` for blocks that existed. Without an archive node, one look-up asked every member.

## Options

| Option | Result |
| --- | --- |
| Shard the history over the validators | Rejected by calculation. A look-up by nonce has no height, so it asks every shard. With three copies and a fifth of the disks lost, 98 spans lose one with probability 54% |
| A watermark on the chain, below which all may prune | Rejected. It outlives the disk that it describes, so nodes would prune after the only archive was wiped |
| An empty set means "no archives" | Rejected. The set is also empty before the first archive has run, and after a migration |
| Members and discarded heights on the chain, an explicit `disable_archives`, and pruning on live replies | Chosen |

A silent member of the set now permits nothing and proves nothing. So no command has to succeed in telling every node that an archive is gone, which most of the deleted code was for.
The set needs no initial value either: an archive adds itself, and until then three ranked members keep each block.

The price is one operator's step. Lost blocks give 503 until `snownet discard`. Without archives, the chain also discards heights that an evicted node still holds, since the disks must stay bounded.

## Without archive nodes

Discarding whatever exceeds any node's retention would let the smallest retention decide for all. Keeping three ranked holders until the discard would fill small nodes up to the largest retention.
So a node prunes what a member still retains, and the last one discards it. The two rules must not be mixed: three nodes could prune because a fourth retains a block, while the fourth prunes because those three hold it.

## Cost

Six validators, `--archive 0 --retention 8MiB`, 5,000 transfers/s for 45 s. Then two nodes drain, an archive node is added, and it drains at 2,000/s. Three runs, with both builds side by side on four cores.

| | Registry | Archive set |
| --- | --- | --- |
| Largest history, MiB | 7.8, 7.8, 7.8 | 8.0, 8.1, 8.1 |
| p99, ms | 160, 142, 151 | 159, 142, 149 |
| 503s among 222 reads just below a node's oldest block | 22, 19, 20 | 11, 16, 23 |
| Drain of two nodes, s | 6.6, 6.6, 6.7 | 6.8, 6.9, 6.9 |
| Drain of the only archive node, s | 3.7, 3.8, 3.8 | 4.0, 3.8, 3.8 |

A node exceeds its retention by what arrives between two rounds of its pruner. By calculation that is about 45 MB at 5,000/s among 2,000 validators, as with archive nodes. No large network was measured.
In a unit test, 40 `pruned` look-ups among 40 members request no summary. They used to request one from every member outside the sample.

## Wrong guesses

- Counting an archive as a copy only once it is in the set made a resync right after `up` fail. Commands now wait for that registration.
- Discards that follow expiry alone left a generated network without archives at 503, because it lacks its old blocks from the start. `up` discards those.
- A hand-over that always waits for a copy never ends if no member accepts one. Without archives, the leaver discards those heights after 3 s.

## Pending transfers of a drained node

`drain` used to guess from the text of a stuck node's warnings whether it had forwarded its transfers, and otherwise waited for ever. A `pending` transfer was never durable, and clients already resend after a crash.
So a stuck node now gets 20 s whatever the cause, and the same contract applies. That costs a node with a full disk and pending transfers 18 s more.

## Deletion and `discard`, tested on real processes

A network without archive nodes passed "every height is held" to the host's check before a deletion. A hand-over ignores withheld blocks, so those could be deleted
without a copy or a discard. With archive nodes the opposite held: a discard did not lift the refusal. Both networks now use one rule: held or discarded.

That rule makes a wrong discard costly. After a drain of the only archive and a wipe of its successor, an unforced `discard 1-5` succeeded, and clients got 410 for blocks
that the next `up` copied from the drained disk. `discard` now reads the drained disks first.

## An archive node that release 1 has forgotten

Release 1 stores no name of an evicted archive node that was started by hand, and a chain may have run it before any later release. So an upgrade under `--archive 0` disabled the archives, and discarded blocks which that node lacked.
The evictions in the chain cannot decide it, since they name no role and may be pruned. A chain with format-0 blocks now counts as unknown until `snownet disable-archives`. Repeating `--archive 0` on `up` was rejected as the confirmation, because scripts pass it every time.

## The rules in detail, at `f21ef4da`

### The archive set

The chain records the archive nodes, each as a name and the instance ID of its data directory, and the heights that the network has **discarded**.
`archive_set` in `/v1/status` shows both. Neither an eviction nor silence removes a member.

| Change | Requested by |
| --- | --- |
| `add_archive` | A node that has the role, for itself. A draining archive node, for its successor |
| `remove_archive` | A member, after its hand-over. A new data directory, for earlier ones of its name, once it lacks no block. `drain` and `host remove`, for a member that cannot |
| `discard` | `snownet discard`. Any node, in a network without archive nodes |
| `disable_archives` | `up`, after `--archive 0`, but `snownet disable-archives` after an upgrade. The last archive node, after `{"archive": false}` |

A request names the height at which its sender decided, and is void if a member has been removed since. So of two archive nodes that each rely on the other, only one is removed.
A change needs a quorum. If a command cannot remove a member, it says so: run `snownet drain NAME` later. Until then that member only counts as silent.

A node whose name is in the set takes the role, also with an empty disk. An archive node that returns after its removal adds itself again.

### Pruning

A node asks its peers once a second plus 50 ms for each member, on average. It deletes an expired segment only if the replies of that round show one of these for each block:

| Evidence | Effect |
| --- | --- |
| A member of the archive set has synced the block | The normal case |
| Three members with free space hold it, and precede this node in a ranking by name that changes every 1,024 heights | While no archive node answers or has the block, at least three nodes keep it |
| This node has less than 128 MiB free, and two members with more hold the block | Full nodes leave new blocks to the others |

A draining peer counts as no copy. A draining or `diverged` node deletes nothing, and neither does one whose chain is in format 0.

While no archive node has a block, each holder counts the copies among the first 32 members of the ranking. Below three, it asks others to download it.
A member does so if it serves, has 256 MiB free and runs without `--disable-backfill`.

Nodes that keep blocks beyond their retention say so in `warnings`. Once fewer than two of 32 sampled members have 128 MiB free, nodes refuse new transfers with 503.
Both end after you start or add an archive node. It backfills those blocks while it has 64 MiB free, and blocks that another archive node has while it has 256 MiB.

#### Without archive nodes

A node deletes an expired block while it is within the retention of one of the first 32 members of the ranking. Otherwise it asks the chain to discard that height, and deletes the block afterwards.
`snownet add --archive` ends this. The new node collects the blocks that still exist.

### Hand-over

A node that is told to drain keeps voting and serving until its blocks are safe, and says in `warnings` what it waits for.

| The node is | It leaves |
| --- | --- |
| An archive node | Once archive nodes that stay have each block, and the chain has removed it from the set. If none answers for 3 s, it promotes a member, of its own site if possible |
| Another node | Once each block is on an archive node, or on three members that stay. One suffices if no other member accepts a copy |
| In a network without archive nodes | Once each block is on a member that stays, or is discarded. It discards those that no member accepts for 3 s |

A member accepts the role if it would accept a copy, and its control file lacks `"archive": false`. To leave the network without an archive node, drain the last one with
`{"drain": true, "archive": false}` and without `--archive`.

`drain`, `host remove` and `recover` choose successors beforehand, so that each site keeps an archive node and the network keeps the number that `--archive` gave.
If no other node of the site votes, a stopped one gets the role as well. One whose host is silent gets it at the next `up` in this directory.

#### Deleting an archive node's data

A drain deletes nothing. No unforced command deletes a stored block, served or withheld, unless another node holds that height or the chain has discarded it.
Before `host remove`, `churn` or `restart --resync` touches an archive node's data, the hosts of the other archive nodes read their whole histories and verify the checksums.
The command waits about 10 s for the repair of a damaged block, which then counts as no copy. Neither does an archive node whose agent is silent, or that was started by hand.

### Lost blocks

Clients get `pruned`, or 410, only for discarded heights. For any other block that no node supplies they get 503, because a stopped, evicted or drained node may still hold it.

`status` names the heights that no answering node holds. An archive node lists them in `lost_ranges` once every member has said that it lacks them.
Only a history counts as a copy. A log's records below its snapshot have no outcomes, and outlive the history's only for heights that were pruned with evidence.

1. Start every node that may hold them, and run `snownet up`, which also copies from the disks of drained nodes.
2. If they are still missing, run `snownet discard FIRST-LAST`.

`discard` cannot be undone. It deletes nothing, but lets `host remove` and `churn` delete a disk with the last copy. It refuses heights that a node serves and, without `--force`, any while a node is silent or a drained node's disk may hold them. It accepts heights whose outcomes no node can prove (`unchecked_ranges`), and with `--force` withheld ones whose ID list is lost.
If a discarded block turns up later, archive nodes copy and serve it. `audit` names the discarded heights, and fails for any other lost block.
