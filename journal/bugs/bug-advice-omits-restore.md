# The advice after the loss of all disks omitted `restore`

Found by a model, with seed 104 of `internal/verify/dataloss`.

**Symptom.** After all disks of a restored network were destroyed, `status` advised `recover --force`. That failed with "6 disks could not be read", and named no next step.

**Cause.** The refusal is right, since no disk has a block. But neither message named the only remedy. A node cannot know whether a stopped node's disk still exists.

**Fix.** The node's warning names `restore` for the loss of all disks, and so does each refusal of `recover` that found no block. Only text changes.

**Limit.** The summary of `status` still advises `recover` first. Seed 104 still has no remedy in its test, whose operator does not restore after this refusal.

**Tests.** `TestRecoverAdvisesRestoreAfterTheLossOfAllDisks`, and the check of the warning in `internal/node/statesync/epochs_test.go`.
