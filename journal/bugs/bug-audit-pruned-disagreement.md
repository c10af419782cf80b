# A pruned disagreement hid violations of P3

Suspected by a model that tested the audit's fixes, and reproduced by the model that fixed it.

**Symptom.** Late transfers from long before a `disagree` event became missing evidence once its blocks were pruned.

**Cause.** The audit took the stall's beginning and end from block times. Without the blocks, the stall had no bounds.

**Fix.** The command stores the time of the last accepted block in the event, and the oldest stored block bounds the end. If the command cannot read that block, the beginning stays unknown.

**Cost.** One block request for each such event, and an optional field.

**Test.** `TestDisagreementAtAPrunedHeightCoversOnlyItsStall`.
