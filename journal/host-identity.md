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
