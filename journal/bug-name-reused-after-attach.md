# A name was used again after `attach`

Found by a model that tested the operator's tools.

**Symptom.** `add`, `host remove`, `attach` and `add` created two nodes named n3.

**Cause.** Only the hosts of the newest nodes stored the counter of names.

**Fix.** `add` also stores it on up to three hosts of running nodes, and `host remove` on all hosts that remain.

**Cost.** Two more calls to each of those hosts. The counter is still lost if all its holders return empty and the directory is lost too.
No host can then know of the name, and the roster forgets an evicted one. `TestAttachReusesNoNameAfterLosingEveryCounter` shows that as an expected failure.

**Tests.** `TestAttachReusesNoNameOfAnEmptiedHost` in `internal/operator/cluster`.
