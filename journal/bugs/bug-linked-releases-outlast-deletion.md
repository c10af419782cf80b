# A new network runs a deleted network's linked release

Found by a model that tested the [protection of a linked genesis](bug-copy-deletes-linked-genesis.md), which caused this bug. Open: `linked-releases-outlast-deletion`.

**Symptom.** `releases` was a symbolic link. After `down --delete` and a new link to the same target, `up --release NAME` ran the deleted network's binary of that name instead of its own, without a warning.

**Cause.** Deletion only unlinks a linked `releases`, since a copy of the network may still use the target. `prepareDirectory` gives NAME to its own binary only if the directory holds no release.

**Rejected, by reading.** A leftover release looks like one that `release add` stored before `up`, so replacing it would run the wrong binary in that documented case. Deleting behind the link would again let a copy erase the original's binaries, which is worse.

**Test.** The expected failure `TestNewNetworkDoesNotReuseTheLinkedReleaseOfADeletedOne`.
