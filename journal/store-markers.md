# How a history store is proven

Testers, all of them models, lost accepted blocks in five ways that had one cause: a store had no identity, so any
listing was taken for the truth. A bare mount point, a second name, an unreadable directory and an error page all list.
`history/store_marker.go` states the rule that replaced this. These were the choices.

## The marker

| Option | Verdict |
| --- | --- |
| A file at the store's root | Misses a `blocks/` that is itself a link or a mount, and needs a second request that can see another file system than the listing. |
| One fixed key that holds the ID | Two nodes that mark at once need a conditional write, which not every S3 server has. |
| An empty object in `blocks/` with the ID in its name | Chosen. One listing gives the objects and their proof. Writers never conflict, and release 4 ignores the key. |

A store can so have several markers. Two names are one store if each lists the other's marker. The first rule was "if they
share any marker", and an existing test refuted it: a store that is seeded with `cp` has the original's marker, and is a real copy.

## Who may mark an empty store

| Option | Verdict |
| --- | --- |
| Any node without stubs | This was the bug: an archive that is added or wiped during an outage takes the mount point. |
| Only the command, which fails if it cannot | `up` and `restart` would fail beside a store that is not ready yet, which they tolerated before. |
| A permission in the settings | It outlives its purpose, since no node knows whether another has used it. |
| The command, which leaves a request in one archive's history if it cannot | Chosen. The request ends with the first success, or with that disk. |

The IDs are in the network's settings, and in a file beside each node's configuration. A new field in that configuration
would have stopped every node of release 4, and with it any rollback. A node without an agent has no such record, so its
own start counts as the command that names the store.

## A full disk

A reserve file for stubs would be taken by the log as soon as it was released. Deleting the segment first needs no
reserve. It is safe because the object was just read back, and a missing stub is written again from the listing.

## What remains

- A store that is not mounted when the command first names it gets its marker on the mount point. Nothing tells that
  from a new, empty directory, which must be accepted.
- A network of release 4 has no IDs in its settings until a command names its stores again. Until then a new archive
  accepts any marker, or marks any location that yields an intact object of the chain.
- A peer may prune between a store's failure and the archive's next listing. No check can prevent that: the store could
  as well fail just after the peer has pruned, which is the risk that the count of copies covers.
- After the loss of a quorum, `recover` tells [a copied network](bugs/bug-copied-network-shares-store.md) that shares the store only by its
  files' identities, which an image of a whole disk keeps.
