# A backup acknowledged batches that it dropped

Found by a model that traced the slowest transfers of a simulated rolling restart on 600 validators. They waited for 1 s after the new proposer had acknowledged them.

**Causes.** After a change of the route, a batch reached the new proposer from its collector and through each validator that had held it. Every copy took room, a verification and a share of a block's size.
Once they had filled a backup's queue, it still acknowledged further batches. Their collectors do not send an acknowledged batch again when that backup takes over.
And batches stayed whole only under `--verify budgeted`, so in the default mode no copy could be recognized.

**Fix.** Above 7,000 transfers/s, batches stay whole in every mode, and a queue holds each once. A backup refuses what it cannot keep, and drops what is decided.
The other rules for a takeover at that rate now apply in every mode too: no resend during a gap, open streams to the backups, and a proposer that keeps up stays for another term.

**Cost.** A collector keeps a copy of each batch until it is decided. Above that rate, a canary proposes only if the proposer lacks CPU time or stops.

**Tests.** `TestDuplicateOfAQueuedBatchTakesNoRoom`, `TestBackupRefusesABatchThatItCannotKeep`. [The measurements](../faults-at-the-peak.md).
