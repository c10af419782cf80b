# `audit` passed after a `recover` that dropped blocks

Suspected by a model that tested the verdicts, and reproduced by the model that fixed it.

**Symptom.** One of five nodes was killed before a replay, and the other four were wiped after it. `recover` continued from height 1, and `audit` exited 0.

**Cause.** Without `--results`, the audit sees only the new chain, which is valid.

**Fix.** The `recover` event counts the dropped blocks, from the highest answer that a command in the directory got and from the blocks that survivors hold above a gap. That fails P1, unless the audited load began later.
A loss that only other clients know of still needs `--results`, and P1 is `unchecked` without it.

**Cost.** An optional field in the event log.

**Test.** `TestAuditFailsAfterARecoveryThatDroppedAnAnsweredTransfer`, `TestRecoveryFailsP1OnlyIfItDroppedBlocksInTheAuditedPeriod`, `TestDroppedBlocksAreCountedFromAnswersAndTruncatedDisks`.
