# Going back to release 1 removed the chain from every node

Found by a model that tested upgrades and restores.

**Symptom.** After the upgrade from release 1, `restart --all --to-release default` was refused with the advice to run `down` and `up --to-release default`.
Release 1 then took the version-2 blocks for damage, and every node moved its key, log and history to `quarantine/`. No command brought them back.

**Cause.** The check compared peer protocol versions only with nodes that were running, and gave the same advice in both directions.

**Fix.** The host refuses to change a node that has data to a release with a lower version, under the node's lock, whichever command asks. The commands make the
same check first, so they stop no node in vain and also protect the nodes of an older agent. The message no longer advises `down` and `up`.

**Cost.** None. The way back is a backup of the whole directory from before the upgrade.

**Test.** `TestNoNodeStartsOnAReleaseThatCannotReadItsData` in `internal/operator/cluster`.
