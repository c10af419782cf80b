# A crash during a promotion blocked the drain of an archive node

Found by the [system test](../system-test.md).

**Symptom.** `drain` of the only archive node was killed while it promoted a successor. Each repetition then waited three minutes for a copy that never began.

**Cause.** The successor's record had the role, but its control file did not. The commands read the role from the record, and so promoted no node.

**Fix.** While a drain waits for copies, it promotes again each serving node whose process lacks its recorded role.

**Test.** `TestDrainFinishesAPromotionThatACrashHasInterrupted`.
