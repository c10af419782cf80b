# `reconcile` called a row absent that another directory would pay

A model that reviewed the tools suspected it from the code, and another reproduced it on real processes.

**Symptom.** A restart lost a pending row. `reconcile` in an attached directory called it `absent`, and a `transfer` for it in the replay's directory paid twice.

**Cause.** [The earlier fix](bug-reconcile-calls-leased-row-absent.md) read only its own directory's leases.

**Fix.** A row that was sent and got no answer is missing evidence until a block decides a transfer with its nonce.

**Cost.** Exit status 3 also if that lease was deleted. A row whose remote generator was lost before it reported the send is still covered only in the replay's directory.

**Test.** `TestReconcileCallsNoRowAbsentThatAnotherDirectorySendsAgain`.

A model that tested this fix found that `--height` skipped it, so that replaying the `absent` rows paid 55 twice. The rule now holds at every height. The message also allows for a lease that the operator has deleted.
