# Telling things apart on a host

Several faults had one cause: the launcher took a name for the thing itself.

| Name | What went wrong | Identity now |
| --- | --- | --- |
| A node's name and port | A copy of the directory answered for the original, and took its transfers | The process ID in the node's status. Clients also skip a stopped node's address if anything answers there. |
| A directory's path | A moved directory lost its processes once another took the path | The directory's inode when the process started |
| A missing `/proc` entry | Any read error, such as a lack of descriptors, meant "exited", so a second process could start | Only `ESRCH`, another start time or a zombie means that |
| A release's name | Hosts ran different binaries under it | Its SHA-256 within a platform, and its version across platforms |
| A host's address | A host at a new address was a stranger | A random ID, or the nodes that have run on it, since release 1 stored no ID |

Binding a node's ports before its start was the first idea for the copy. A concurrent fork holds such a socket until it executes its program, which
would fail healthy starts, so the host asks the port instead.

## A wrong turn: running a release to describe it

The first version learned each release's peer protocol by running `version` whenever a host was described. One test binary is also its own release, and did not know that command.
It ran its tests instead, each of which described a host. The load average reached 1,000. A release's version is now stored when it is added, the running program is never
executed to identify itself, and test binaries refuse unknown commands.

## Secrets

`generate` sent the account seed to the host that builds the chain. Building the chain on the operator's machine would need its whole size in disk space
there, so the operator signs and streams, and the host executes and stores. The stream is binary, since base64 in JSON would make the operator's machine encode about 12 GB for 100 million transfers.

The port claims in `/tmp` could be redirected by a user who created the directory first. Refusing such a directory would let that user block the launcher, so it moves on to the user's own cache directory.

## Full disks

`down` failed because it could not replace a record. Deleting a reserve file races with the nodes, which take any space that is freed. Overwriting in
place is not atomic. So each such file has a spare with allocated blocks, and the two swap names. That does not help on a file system that copies on write.

`drain` failed for another reason: the roster had dropped the node, but the node could not store that block, and waited for it forever. The launcher now retires a leaver whose height stands still once its peers' roster lacks it.

## The rules in detail, at `f21ef4da`

### Releases

An agent that holds no nodes copies its own binary as the release `default`. Others can be pushed:

```sh
snownet release keygen                 # once; start the agents with --release-key release-key.pem.pub
snownet release push v2 ./snownet-v2   # signs with release-key.pem, which no host may have
snownet restart --all --to-release v2
snownet release remove v1              # refused while a node uses it
```

The command uploads two copies, and the hosts pass them on. A binary of 52 MB so needs 8.4 s of a 100 Mbit/s uplink, and by calculation 3.4 s more for 150
hosts with 1 Gbit/s. On loopback and three cores, `scripts/measure_access.py push` gives 150 agents 35 MB in 6.9 s. Repeat the command for hosts that were down, and for each platform.

Without a release key, run the playbook with `snownet_release`, which also upgrades the agents, or `snownet release add v2 BINARY --dir /var/lib/snownet` on each host as the agent's user.

A release name stands for one binary. Hosts of the same platform must have the same SHA-256 under it, and hosts of different platforms
the same version. A rollout is refused while they differ. `release list` names such hosts: run `release remove` there, with the agent's `--dir`.

While nodes use a name, `network.json` binds it to its SHA-256, and `up`, `add`, `restart` and `fault start` refuse another binary. `attach` renews the bindings.
A host that is installed after an upgrade of the agents has a newer `default` than the others, so give the releases of a long-lived network names.

A release with a higher peer protocol version needs `down` and `up --to-release`. Once most running nodes have it, `restart` or `up` moves a node that missed the change. A lower one is always refused. See upgrading.

### Failures

| Failure | What happens |
| --- | --- |
| A validator crashes | Its agent restarts it, with a delay that doubles up to 30 s |
| An agent stops | Its validators keep running, and show as `unreachable` until it is back |
| A host reboots | The agent starts the validators that were running, on the same ports |
| A host is silent | Commands name it and carry on: `status` after 1.3 s, or 1.7 s if the host has accepted the connection, other queries after 5 s, actions after at most 25 s. An action on its nodes exits with status 1. |
| A host is slow to connect | Each of these timeouts grows by 15 ms for each host of the network, by 20 s at most. A command grants a silent host that extension only once, and `status` only while other hosts are still answering. |
| A host has a new address | Change its line in the hosts file, and run `up --hosts`. The host is recognized by its ID or its nodes, which restart at the new address. |
| Hosts exchange addresses | `up` and `down` recognize them. Until then, other commands count them as silent and change nothing on them. |
| A host's image is older than its data | The agent starts no obsolete release. Run `up --to-release` with a current one. |
| A host's disk is full | `down` and `drain` still work, also on Btrfs. They need no write on that host. |
| A host is lost for good | The chain evicts its validators. `host remove` forgets it, and `add` replaces them. |

An agent's ID is in `host-id.json` in its directory. Leave that file out of machine images.

#### A host returns empty

If the agent's directory is only unmounted, stop the agent, mount it and start the agent. Its nodes keep their keys. A `down` in the meantime
leaves markers in `/var/tmp`, so they stay stopped.

If the host was reinstalled, install its agent and run `up`. Its nodes are created again as new instances with new keys, and catch up.
A data directory that you have put back at `nodes/NAME/data` beforehand keeps its blocks, but not its key. To give the nodes up instead, use `drain` or `host remove`.

No command can tell the two cases apart. So `status --json` lists the earlier instances in `replaced_instances`, and
`recover` counts them as intact until `--destroyed` names them.

#### A replaced machine returns

Add it with `up --hosts`, at either address. Each node stays on the machine where it served last, which is the spare unless its copy never served.
Without such a record, it stays where `network.json` lists it, unless all copies but one are proven empty.

`up` and `down` stop the other copies, whose data stays until `host remove`. If one holds blocks that no node serves, `up` restarts an archive node to copy them there.

#### A host's disk is read-only

`restart` fails until you `drain` the host's nodes. `host remove` forgets the host and leaves its files: delete them before its agent runs on a writable disk.

`down` records the stop in `/var/tmp` and `/dev/shm`, so the nodes stay stopped when the disk is writable again. If `/var/tmp` is read-only too,
`down` exits 1, because the record then lasts only until a reboot. Repeat it afterwards.

#### The operator's machine is lost

The network runs on. `snownet attach operator.json` rebuilds `--dir` from the agents, and lists the nodes of data directories that you have put back.
It names and skips a host that holds an earlier network. List lost hosts too: if one is silent or empty, 1,000 node names are skipped, since it may have used some.

`up --hosts` adds the host list to `operator.json`; an earlier copy needs `attach --hosts FILE`. Other operators may each
attach a directory. Each sees the nodes that the others add, once they are in the roster, but coordinates with them only in part.
After another operator has added hosts, run `up --hosts` to control their nodes too. `events.jsonl` is not transferred.
