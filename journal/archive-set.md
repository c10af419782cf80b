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
