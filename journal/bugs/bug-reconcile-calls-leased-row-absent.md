# `reconcile` called a row absent that the next command would pay

A model that tested the clients and verdicts suspected it from the code, and another reproduced it on real processes.

**Symptom.** A stall left a row pending, and a restart lost it. `reconcile` reported it as `absent`. The next `transfer` from that account first sent the row again, so paying it by hand would pay twice.

**Cause.** `reconcile` read only the chain, and not the leases.

**Fix.** At the accepted height, a pending row that a lease lists is missing evidence, and the message says not to pay it anew. Its amount is left out of the expected balances.

**Cost.** Exit status 3 instead of 1, and its accounts' closing balances are not compared. The leases of another operator's directory are not seen.

**Test.** `TestReconcileCallsNoRowAbsentThatItsLeaseSendsAgain`.
