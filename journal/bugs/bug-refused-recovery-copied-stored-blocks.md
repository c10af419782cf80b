# A refused or declined `recover` had already copied a store's blocks

Found by a model that tested the [earlier fix](bug-unconfirmed-recovery-chose-branch.md) on real processes.

**Symptom.** A `cp` of the network had written to the same store. `recover` exited 1 with "No chain was changed", but after `up` every node had the copy's blocks, and 874 of 1,000 balances differed.

**Cause.** The guard and the prompt preceded the copy from the stores only with `--keep`. The refusal of an invalid stored block also followed the write of the blocks below it.

**Fix.** Both precede every copy, also if all disks are empty, and the prompt states the height that the stores reach. It is the only prompt, since a second could not undo the copy. A batch with a refused block is not written.

**Cost.** The guard also judges the roster below the stored blocks, so it may ask for more names in `--destroyed`. The prompt's roster and height precede the verification of those blocks.

**What remains.** After the operator has confirmed the copy, two refusals can still follow a write: the guard's, for a roster that only the stored blocks name, which says so, and that of an invalid block beyond the first 32 MiB.

**Test.** `TestDeclinedRecoveryCopiesNoStoredBlock` and `TestStoredBlockWithAForgedTransferIsNeverAccepted`.
