# A name was used again after `attach`

Found by a model that tested the operator's tools.

**Symptom.** `add`, `host remove`, `attach` and `add` created two nodes named n3.

**Cause.** Only the hosts of the newest nodes stored the counter of names.

**Fix.** `add` also stores it on up to three hosts of running nodes, and `host remove` on all hosts that remain.

**Cost.** Two more calls to each of those hosts.

**Second fix.** The counter was still lost if all its holders returned empty and the directory was lost too. The roster is no substitute, since it forgets an evicted name.
But an empty host shows that a counter may be gone, so `attach` now skips 1,000 names for it, as for a silent one. That also happens needlessly, as when the list still has a removed host.
A list that omits every holder of the newest counter gives no such sign.

**Tests.** `TestAttachReusesNoNameOfAnEmptiedHost` and `TestAttachReusesNoNameAfterLosingEveryCounter` in `internal/operator/cluster`.
