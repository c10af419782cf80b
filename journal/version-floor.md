# No mixed operation with earlier releases, and one migration

## Problem

The peer protocol stayed at version 2 and the agent's API at `/v1` while their behavior changed. The tools therefore inferred a
release from absence: a 404 for a task, a status without an epoch, a binary without `keeps_unarchived_blocks`. Each fallback had to guess, and some
guesses lost data. An archive behind an older agent counted as verified, and such an agent emptied a restored directory. Nine known issues were of this kind.

## Options

| Option | Result |
| --- | --- |
| Keep the fallbacks, and fix each | Several cannot be fixed: the old program does the damage |
| Roll from release 3, then finalize in a second phase | No downtime, but both forms of the archive registry and of the history checks must ship until the finalization. Not built |
| Raise both protocols, stop once, and migrate | Chosen. `up --to-release` took 2.0 to 3.0 s for seven nodes with up to 76,000 transfers, on four shared cores. It was not measured on a large network |

## Markers

Old binaries ignore a new file, and take a new frame magic for damage. They refuse a valid frame of another version.

The first design gave version 2 only to `log/identity`. That passed on data in the old chain format, and **failed after the format switch**:
the `node` of releases 2 and 3 opens the history before the log, could not decode the new blocks, and salvaged the segment into `quarantine/` before it
refused the key. Only the run with real binaries showed this. Three fixes were considered:

- A false snapshot file with version 2, since snapshots are opened first. Every lister of snapshots would have to skip it.
- A directory in place of `lock`. The old error would say nothing of versions.
- Version 2 in every new frame, while the reader takes both. Chosen: it has no special case, and also protects a directory without a key.

`operator.json` keeps version 1. It holds only secrets and addresses, and an old command that reads it reaches no agent.

## Where the progress is stored

A separate completion file cannot tell a new directory from an unfinished one, and can come from another backup than the log. So the
key's file has a stage byte, and one rename changes it. The labels prove nothing here, because `--adopt` also labels old data.

## Who migrates

The agent's binary may lack the users' rule version, so the target release runs the migration, as a child process. All hosts check before any
writes. Until then the new `down` keeps version 1 and the old fields of each file, so a refused upgrade leaves a network that the old binary runs.
The check executes undecided blocks too: one of them can activate a version that no stored block has yet.

## Unclosed logs

Without `log/end`, an erased last commit looks like a power loss. A log's end counts as proven if a marker frame follows it, or if `log/end` covers all
commits but the last. Any other log is unverified. The cost: if all are, the network waits for every member, not for a quorum.

## Release 1's outcomes

The proof used to live in state sync, and downloaded blocks to replay them. It is now one function of the local disk, and a backfill only copies the
sender's proven ranges. It could not leave the running node altogether: the newest `Depth` blocks are proven only by the first version-2 block, and
blocks beside a gap only after a backfill. One ability is gone: a node no longer proves outcomes with blocks that it does not store.

## What independent tests of the upgrade found

All ran the released binaries, with four or five nodes. The 20 cases of `scripts/faults/upgrade.py` had passed before any of these fixes.

| Case | Result | Change |
| --- | --- | --- |
| `--archive 0`, and a hand-started archive node that was evicted | `up` disabled the archives. 12 s of load then destroyed 92 blocks that the archive lacked | Nodes report the names in their old `archives` file until the chain's set has a member or is disabled |
| A generated network that had never run | Three of four nodes were refused, because their empty `history/` looked unmounted | The check expects a history only if the log has a vote, a lock or a block of the snapshot |
| Blocks below a gap, on a drained node only | No command could bring them back | `adopt-history` copies them to an archive node first |
| Blocks below a gap, on the archive node | `status` called them lost, and advised `discard` | It names `adopt-history` |
| `backup` after `adopt-history` | It called the adopted blocks missing, because the snapshot was older than their span hashes | It also applies the hashes that the blocks above the snapshot record |
| A release that records wrong span hashes | Nothing was quarantined. Backfill, drain, backup and restore worked. Pruned nodes answered 503 | [They follow the headers](remaining-stalls.md#wrong-hashes-of-base-spans) |

Adding the remembered names to the chain's set would also have worked, but one stale file would then promote a node, or leave a member that never answers.

A pruned node could ignore a wrong span hash by fetching every header from the switch down. That is 920 KB for 4,096 heights, so 34 MB for one read
on the chain of 150,592 blocks that was tested. That chain had all its span hashes about 2 s after `up`.

## The rules in detail, at `f21ef4da`

### What the migration does

`up --to-release` lets the new release do this for every node, drained ones included. It does step 1 on all hosts before it writes anything.

1. It executes the log's accepted and undecided blocks, and stops if the release lacks a rule version.
2. It writes format version 2 to `network.json`, the node's `record.json` and `log/identity`. The old binaries refuse each of them.
3. It labels the data directory, marks a log with an unproven end, and proves release 1's outcomes.
4. It records the completion in `log/identity`. No command opens the store before that.

The nodes then decide the open heights under their old rules, and an ordinary block switches the chain's format.

## Release 4

Release 4 has today's peer protocol, so it needs no migration. `release4_test.go` builds it from its stored source, and lets it write a network with TLS, a history store, a backup, opened
accounts and a killed replay. This build must open all of it, and agree with that release in a half-upgraded network. Both tests failed on [a change of execution](bugs/bug-receiver-key-invalidates-release-4.md) that no other test had noticed.
