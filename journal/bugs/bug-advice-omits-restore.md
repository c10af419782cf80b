# The advice after the loss of all disks omitted `restore`

Found by a model, with seed 104 of `internal/verify/dataloss`.

**Symptom.** After all disks of a restored network were destroyed, `status` advised `recover --force`. That failed with "6 disks could not be read", and named no next step.

**Cause.** The refusal is right, since no disk has a block. But neither message named the only remedy. A node cannot know whether a stopped node's disk still exists.

**Fix.** The node's warning names `restore` for the loss of all disks, and so does each refusal of `recover` that found no block. Only text changes.

**Limit.** The summary of `status` advises `recover` first, since a drained disk or a store may still hold the chain.

**Tests.** `TestRecoverAdvisesRestoreAfterTheLossOfAllDisks`, and the check of the warning in `internal/node/statesync/epochs_test.go`. Seed 104 passes: its operator now restores after this refusal, once the checker has found no block on any disk.
