# A correct fee failed a rehearsal once its blocks were pruned

Found by a model that tested the fix of generated load under a fee.

**Symptom.** With `archive: 0` and a small retention, `run` called 5,096 answers wrong, while its audit passed with the stated fee.

**Cause.** A block that could not be read counted as one of a built-in rule version.

**Fix.** For such a block, the rule version that the nodes report decides.

**Cost.** A wrong answer about funds from before the activation is then left to the audit too.

**Test.** `TestStatusGivesTheRuleVersionOfAnUnreadableBlock`.
