# `down` and `drain` failed on a full copy-on-write disk

A limit that the developers (models) had documented.

**Symptom.** On a full Btrfs, `drain` could not reserve its node, and `down` and `down --delete` could not update the nodes' records.

**Cause.** These files are overwritten in place or swapped with a spare, and there an overwrite needs a new block.

**Fix.** On Btrfs they are created without copy-on-write, and padded to one block. A deletion no longer needs to update the record that it deletes.

**Attempts and alternatives.** The flag with `fallocate` allowed only one swap: Btrfs still stored the small file in its metadata. Where no write succeeds at all, as on a Btrfs without metadata space or presumably a full ZFS, `down` still stopped the processes without recording that and exited 1, and `drain` failed. [A later fix](bug-unwritable-host.md) covers that. A reserve file does not help, since the nodes take any space that is freed. `down --delete` worked without metadata space.

**Cost.** These files have no Btrfs checksums. Those of an existing network get the flag at their next write, except `reservations.json` and the spares, which must be deleted once while no command runs.

**Tests.** `TestReservedFileAndItsSpareEachHaveABlockOnBtrfs`; a real Btrfs needs root, and was checked outside CI.
