# Results that release 1 stored

**Problem.** The upgrade kept every stored outcome, including those of a release with a wrong ledger. We reproduced it with release 1 built without its
balance check, on two of six nodes. After the upgrade both stayed `diverged`, since the log's replay contradicted the history or the snapshot was wrong, and
`up` failed. Once a later snapshot has pruned that part of the log, nothing contradicts the history any more, and the wrong `accepted` is served.

**What can be trusted.** A version-1 digest covers each outcome with both balances after it, and all earlier digests. A header carries it 32 blocks
later, and the first version-2 header carries its own. A quorum verified those headers, so a computation that reaches one of these digests is right.

| Option | Verdict |
| --- | --- |
| Compare with a majority of peers | Unsound. Release 1's backfill copied outcomes, so one faulty node can become a majority through turnover |
| Overwrite the history with what the log's replay computes | Unsound. The new release may be the faulty one, and nothing has confirmed the last 32 blocks |
| Drop the version-1 history and backfill it | Deletes what may be the only copy |
| Every node replays from the genesis | Sound, but 2,000 pruned nodes would each download the chain from three archives |
| Pruned nodes fetch outcome hashes from an archive | Sound. It needs a new call and a table of hashes, and a network without an archive loses all old answers |
| **Replay what the node holds, and undo the rest** | Chosen. It is local, and needs no new message |

**Undoing.** A pruned node has no state below its oldest snapshot, 3,000 blocks back at most. But a payment is reversible: from the snapshot's balances and the
stored outcomes, each earlier block's effects can be rebuilt and hashed. A match is a proof, however the balances were obtained. It cannot correct an outcome,
and a roster change adds the roster to the digest, which is not reversible. We leave those blocks to the archives. Guessing the wrong outcome by flipping
each in turn was not built, since a faulty block may have many.

**Withholding.** A node serves new transfers during the check, and only look-ups of unchecked blocks wait, for 1 s, before they go to a peer. Checking before
the start would have been simpler, but keeps an archive of 100 million transfers down for over a minute, and cannot prove the last 32 blocks anyway.

**Snapshots.** We first thought that only outcomes could be wrong. A faulty node executes 32 further blocks before it diverges, and one time in 32 stores a
snapshot meanwhile. The run with real binaries hit that case. A snapshot that no stored header commits to is therefore computed again at the start, which is at most
one snapshot interval of blocks.

**Corrections** reuse the salvage of damaged segments. A table of overrides would have been less I/O, but a wrong `nonce_used` also hides a transfer from the segment's index.

| Stored by release 1, then upgraded; one run each, four or five nodes on four cores | Check | Unchecked afterwards |
| --- | --- | --- |
| Archive, 5 million generated transfers, during 3,000/s (p99 131 ms) | 4.9 s | None |
| Archive, 740,000 transfers | 1.6 s | None |
| Pruned to 470,000 transfers, with and without an archive in the network | 0.7 s | None |

**The same fault under version 2.** A digest covers only the accounts that a block touches. A release that corrupts another one, or encodes it wrongly, stores a
wrong snapshot, and used to stay `diverged` after its rollback. And `recover` would have built its epoch block on that snapshot, so that every correct node diverged.
The snapshot check therefore applies to every version, and to `recover`. It adds at most one snapshot interval of execution to a start in the 64 blocks after a
snapshot, when the log is nearly empty, or after a checkpoint.

## The rules in detail, at `f21ef4da`

### Results that release 1 stored

Release 1 executed a block before it compared the result with its peers'. So a node that once ran a release with a wrong ledger may store wrong
outcomes or a wrong snapshot. A node serves none of these results until the digests in the chain's headers prove them. Wrong outcomes are
corrected, and their file moves to `quarantine/`.

| Data | Proof |
| --- | --- |
| A snapshot that no stored block commits to | The starting node computes it again from an older snapshot or the genesis |
| The ledger | The node serves only after it has accepted a version-2 block, whose digest covers all earlier results |
| Outcomes above a snapshot, or of a whole chain | The migration executes the blocks |
| Outcomes below the oldest snapshot | It undoes the blocks, newest first. That corrects one wrong outcome in a block of up to 1,024 transfers |
| Outcomes of the newest blocks, and of backfilled ones | The running node repeats the proof after the first version-2 block and after a backfill. It takes over what the sending peer has proven |

Undoing cannot prove a block that lies below a gap, or that shares an account with an uncorrected outcome above it. Nor can it prove one that
changed the roster, if a later join or `recover` has overwritten an entry of that roster.

The migration lists such heights, and so do the node's warnings and `unchecked_ranges` in its status. A read there goes to a peer that has
proven them, as every archive node without a gap has. Without such a peer it gets 503, which is a limit of the fault model.
`snownet discard FIRST-LAST` gives those heights up, and the answer becomes `pruned`.
