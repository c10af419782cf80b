# An interrupted deletion looked like an unmounted disk

Found by a model, in the record of seed 60145 of the [system test](../system-test.md) with only its disk sequences.

**Symptom.** An agent crashed during `host remove`. The repeated command refused, because a node's data directory "has no label, so its disk may be unmounted". Only `--force` or an adoption helped.

**Cause.** A deletion emptied the data directory, labels included, before it removed the node's record.

**Fix.** The order is now the node's files, its marks, its record, and then the labels. A directory without a record and without blocks stops no command.

**Limit.** A link at or in the data directory is still removed first, so that nothing behind it is deleted. A crash right after that leaves the same refusal.

**Test.** `TestInterruptedUninstallCanBeRepeatedWithoutForce` interrupts the deletion at each removal.
