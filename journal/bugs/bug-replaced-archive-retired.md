# A replaced archive node was retired again at every restart

Found by a model that tested the fixes of the operator's tools.

**Symptom.** After `recover --destroyed`, `up` created the archive node again on a new machine. During its next outage a survivor restarted, and the network pruned blocks that no archive had.

**Cause.** The name stayed in every survivor's `retired_archives`, and each start applied that list at the present height.

**Fix.** `recover` retires a name at the block where the chain continues (`lost_archives`), so a later registration wins however often that is applied. A removed host that is added again had the same defect: a record now drops a retired name that is known again, and `up` updates the running nodes. That half was [later replaced by a position too](bug-returned-archive-retired.md).

**Rejected.** Only dropping known names. The destroyed node stays listed, so the recovery's own `up` would have undone the retirement.

**Cost.** An optional field in the control file, and one more call to each agent in an `up` that finds nodes running.

**Tests.** `TestDestroyedArchiveIsRetiredOnlyUpToAPosition`, `TestArchiveOfAHostThatIsAddedAgainIsNoLongerRetired`, `TestRetirementAtAPositionSparesALaterRegistration`.
