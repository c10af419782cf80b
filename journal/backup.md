# Backup and restore

## Problem

The only way to keep or clone a network was to copy its disks. A copy holds each validator's key without the votes that it
cast afterwards, so restoring enough copies can fork the chain, and no protocol can tell that from a power loss.
Most of the known ways to lose data began with such a copy.

## What a backup holds

| Option | Why not |
| --- | --- |
| The data directories without `log/identity` | Needs stopped nodes, grows with their number, and fixes the node count |
| A snapshot alone | Loses every outcome, so a repeated transfer could not be answered |
| Blocks from the HTTP API | JSON is several times larger, and the encoded block would have to be rebuilt from it |
| **A committed snapshot and the encoded blocks, read from any disks** | Chosen |

No disk is trusted. The blocks are copied from the head downwards, so each segment is proven by the parent ID of the one above it.
Below a discarded range the snapshot's span hashes take over. A backup executes nothing, so any build can back up a chain with
a custom rule version. The discarded ranges are the snapshot's, plus the changes in the blocks above it.

Nodes may discard blocks between the choice of the head and their copy. The backup then starts again from a newer head, and keeps its segments.

## How the new nodes get the chain

| Option | Result |
| --- | --- |
| Give every node the backup's snapshot and all blocks above it, then run `recover` | Up to 1,088 full blocks for each node, and `recover` would count the old roster as possibly intact |
| **Append the epoch's first block and empty blocks until a snapshot is committed** | Chosen. Each node gets one snapshot and 64 empty blocks, by the code that `generate` had |

The new keys are in no roster of the genesis, so nodes that an interrupted restore left empty cannot start a second chain.
The epoch, its time and its keys are recorded before the first node exists, so a repeat builds the same blocks.

## Storage

`gocloud.dev/blob` reads and lists both kinds of location. Its `fileblob` writer calls no `fsync` and creates files with mode 0666
before the umask, which does not suit a file with the account seed, so directories are written with `statefile`. Its S3 opener ignores
a URL's path, which would have put two networks' backups under one prefix.

The AWS SDK takes the binary from 39 to 56 MB. Package initialization allocates 2.0 MB instead of 1.4 MB, in the same 7 ms.

## Measured

One run each, on four cores that also ran the nodes, with files in the page cache: 10 million transfers (864 MiB of blocks) and 1,000,000 accounts.

| Step | Time |
| --- | --- |
| First backup, beside 2,000 transfers/s whose p99 stayed at 135 ms | 21.9 s |
| The next backup, which reads all segments back | 2.6 s |
| Restore onto five nodes, until they serve | 7.8 s |

The first backup takes 21 s of CPU, probably mostly for the JSON in which an agent's task returns the bytes. That was not profiled.

## Wrong guesses

- `init` has already written an account seed when a restore onto hosts begins, and the seed's writer refuses to replace one.
- The record of an unfinished restore was first to stay for good, so that the command could be repeated. A `restore` weeks later would then have reported success and changed nothing.
- The head was first the highest block of any node that served and whose agent answered. With one node cut off and the other three agents stopped, a backup
  succeeded at height 2 after answers at heights 3 to 5, since a node takes seconds to notice that it is alone. The head must now pass the accepted and undecided blocks of a quorum.
  Nodes without an agent are asked directly, so one agent is still enough. On an idle network that costs about a second.
- Only `up` refused an unfinished restore. After `recover` or `fault start` the restore refused the nodes because they had run, and after `fault wipe` it installed a roster of lost keys.
  Every command that changes nodes now makes the check.
- A backup from an attached directory silently lacked `customers.json`, and became the one that `restore` selects. Taking the file from an earlier backup would miss a first backup and later imports.
  The agents know which accounts have customers, so the command now compares the file with that set.
- ID lists came only from the nodes. Without an archive node they are pruned, and the earlier backups were then no proven ancestors, so the location took no further one. The last backup's lists now come first.

## Kills

Two concurrent backups were killed at random moments, 60 times each, beside 1,000 transfers/s. 14 restores of the result, half of them onto hosts, were killed up to three times each.
Each finished when repeated, and passed the audit of all 15,000 answers.

## The rules in detail, at `f21ef4da`

### Restore

```sh
snownet init --dir clone     # then start the agents with clone/credential.pem
snownet restore s3://backups/testnet --dir clone --hosts hosts.txt --nodes 60
```

`restore` takes the flags of `up` that place nodes, with the same defaults. `--height` selects an earlier backup.

1. It reads the whole backup. If an object is missing or damaged, it names that object and creates nothing.
2. It executes the blocks above the snapshot. So run it from a build that has the chain's rule version.
3. It creates validators with new keys, and names that continue those of the backup's roster.
4. It begins a new epoch with them, and adds empty blocks until the chain has committed to a snapshot.
5. The first archive node gets the history, and all nodes that snapshot. Other archive nodes backfill once they run.

If the command is interrupted, run it again. Until it has installed the chain, commands that start or change nodes refuse the directory.

The restored network has the same genesis, accounts and account keys. Balances and outcomes are those at the backup's height.
A client that had a later answer gets `chain_replaced`, and `audit --results` reports such answers as lost. Later openings and key replacements are lost too.

To roll a network back on its own hosts, run `down --delete` and then `restore`. Other operators must `attach` in a new directory, since `up` in an
earlier one adds the deleted network's nodes.

The original network may keep running, since the two have different credentials. A transfer that was signed for one is valid on both.
