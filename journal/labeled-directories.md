# Labeled directories

## Problem

Release 3 took an empty data directory for a lost one, and an empty host for a reinstalled one. Both can be an unmounted disk, whose key and
blocks return later. `recover` could then start a second chain, and `host remove` could drop the only copy of a block.

Three lists of mount points had been added against that: in the node's record, beside its marks, and in its lineage file. They needed a
comparison of creation times, and an environment variable so that two of them did not contradict each other. A disk that was unmounted
before any list was written still counted as lost. Shared links were found by comparing paths, which a rename defeated.

## Options

| Option | Result |
| --- | --- |
| More lists of mount points | They miss a mount above the directory, and need a start with the disk mounted. Rejected |
| The file system's UUID | Changes when data is copied to a new disk, and says nothing about bind mounts or links. Not built |
| One label in the data directory | Misses an archive's `history/` on a disk of its own. Not built |
| A label in each directory | Chosen |
| A hidden `.label` | `mv history/* /mnt/new` would leave it under the mount point, where it would later prove that the history is empty. So the name is visible |
| A label in `quarantine/` | Operators are told to delete that directory. It has none, and a link there is checked against the data directory's owner |
| The instance in `node.json` | Users copy that file to configure other nodes. The node keeps the expected instance beside its marks instead |
| Refuse an agent with a new ID | A reinstalled host would need a new command. Creating its nodes again is safe once the old instances are remembered and put-back data gets a new key |
| `node --adopt` that goes on to run | Left in a service file, it would format every unmounted disk. It exits instead |

A new key for adopted data also replaced the epoch that re-created nodes had to wait for. That wait could not cover a recovery that the
directory had not heard of, and stalled nodes after a restore.

## Wrong guesses

- The host's record seemed enough for the replaced instances. But when the original disk is mounted again, it hides the record of its
  replacement, and another operator's directory would take the replacement's key for erased. So the settings on all hosts have both instances.
- A binding of release names in `network.json` seemed to fix binaries that outlast `down --delete` behind a link. But a release can be added
  before that file exists. Deleting the network now removes the binaries' metadata, and a new network refuses a different binary without it.
  Overwriting the binary would have changed it for a copy of the old network.
- A replay that outlasts another directory's `down --delete` seemed harmless, since a new network refuses its signatures. With a new network on
  the same ports, no outcome was wrong, but the replay reported those 516 refusals as wrong answers. Its client now ignores nodes with another genesis.

## A stop on a read-only disk

The agent kept such a stop in memory, and started the nodes again after its own restart. It now writes an empty file to `/var/tmp` and
`/dev/shm`. With an aborted ext4 on a loop device, four nodes stayed stopped through a restart of the agent, `e2fsck` and a new mount.
A machine that can write to no disk and then reboots looks exactly like one that lost power, whose nodes must start. `down` exits 1 there.

## Cost

`go test ./internal/storage/label -run - -bench . -count 3`, on three cores of a busy Intel Xeon virtual machine:

| Operation | Time | When |
| --- | --- | --- |
| Inspecting a directory without data files | 61 to 69 µs | Each start, and each status of a stopped node |
| Formatting | 5.0 to 7.4 ms | Creation, wipe and adoption |

A running node reads its four labels every 2 s, off the path of acknowledgements.

Users pay with one more command: a deleted directory or subdirectory no longer starts by itself.

## Gaps that tests on real processes closed

- **`down` beside an unmounted agent directory.** A stop marker named a process ID, which only the unmounted record had. It now names the instance, which the operator
  sends, and the node's path, since a copy has the same instance. Every start deletes it. An agent that does not run still gets no marker, and `down` then fails.
- **A resync kept the instance,** so an earlier copy, with the deleted key, was available. It now draws a new one. A crash between its four labels needs `up --adopt`.
- **The refusal in a `cp -a` copy advised `--adopt`,** which deleted the original's key and took its data. The first fix refused only while the owner was at its recorded path,
  and so took the data of a renamed one. Nothing proves that an owner is gone, so adoption now always refuses, until the user deletes the labels behind the link.
  Copying the target instead was rejected: data is linked because it does not fit the root directory's disk.
- **Only `up` and `add` checked a release's SHA-256.** `restart` and the faults that start a node now do so before they stop any. Automatic starts, `drain` and `churn` bypassed that, so the host now also records the hash at a node's first start, and checks it at each later one.
- **Only `up` and `add` checked a release's SHA-256.** `restart` and the faults that start a node now do so before they stop any. An agent's automatic start, `drain` and the restarts of `churn` do not.
- **The migration labeled unmounted mount points.** An earlier release leaves no label, so only the other files can show that a subdirectory is rightly empty. It is now
  labeled only if the log recomputes all that it could hold, or if the node has never run and is no archive node. The returning disk is then `unlabeled`, and nothing on it is deleted.
- **A node that was started by hand on a wholly unmounted disk** has no file that shows its earlier run, and starts as a new one. `recover` took its answer for that of the
  member with its name, and dropped an accepted transfer that only the unmounted disk held. It now compares the node's key with the roster's.

## The rules in detail, at `f21ef4da`

### Labels

The data directory and its subdirectories may be mount points or symbolic links. An unmounted disk looks like an empty directory, so each of them, except `quarantine/` and `index/`, has a **label**: the genesis hash, the node's name, an owner, a random **instance** ID and a checksum. Creating, wiping, resyncing or adopting a node draws a new instance.

A directory is **unavailable** unless all four labels are the expected ones. Its node then does not start, a running node exits within 2 s, and no unforced command deletes it. Its key and blocks count as unknown, never as lost. `snownet status --json` gives the cause in `disk.reason`:

| Reason | Cause | To keep the key |
| --- | --- | --- |
| `missing` | No label and no files: unmounted, or deleted | Mount the disk |
| `unlabeled` | Files without a label | Put back the whole directory |
| `other_instance` | A backup from before a wipe or resync, or a disk that returned after an adoption | Put back the current instance's directory |
| `other_owner` | A link to data of another copy of the network | Replace the link with a copy of its target |
| `other_node`, `other_network` | The wrong disk | Move it away, and mount the right one |
| `unreadable` | An I/O error, a damaged label or a dangling link | Mount or repair the disk |

A host reports an unmounted or deleted `nodes/` or `nodes/NAME` in the same way. For its whole directory, see Deployment.

#### Adopt a directory

If the right directory will not return:

```
snownet up --adopt n3,n7                   # nodes of a host
snownet node --config node.json --adopt    # a node that you start by hand; this exits at once
```

Adoption keeps every block and snapshot that is there, deletes the key, and writes the labels of a new instance. The node then joins as a new validator, which needs a quorum of the others, or else `recover`. That command counts the replaced instance as possibly intact.

Adoption leaves an available directory as it is. It refuses one that is unreadable or has the label of another node or network: move that away first. It also refuses linked data of another `--dir`, since a renamed original looks like a deleted one. If the original is deleted, delete the `label` files behind the link first.

`snownet fault wipe` also accepts a `missing` directory. It keeps mount points and links, and deletes only the node's own files behind them.

A node that you start by hand labels an empty directory at its first start. It records the path and the instance beside its marks, and from then on expects that instance at that path.

#### Move or copy data

Stop the node, and move or copy each directory with its `label`. For a backup of a network, use `snownet backup`.

The owner in a label is the host's `--dir`, identified by its inode and creation time. It matters only behind a symbolic link:

| Operation on a `--dir` with links | Result |
| --- | --- |
| Rename | It keeps its data |
| `cp -aL` | The copy has its own data |
| `cp -a`, or a move to another file system | The new directory's linked nodes are `other_owner`. If the link is `nodes` or `nodes/NAME`, remove it before `down --delete` |
| Deleting a node or the network | Links at or in a data directory are removed, and their targets stay. A copy may then use them |
