# `check` passed without the release of a host that was down

Found by a model that tested the verdicts and clients.

**Symptom.** The candidate's only node was on that host. `check` exited 0 and did not name the candidate.

**Cause.** Only a node's host knows its release, and nodes without one were skipped.

**Fix.** While such a node exists, `check` exits 3 and names each registered release that no other node runs.

**Cost.** That includes a release which nothing runs. A selector limits the check to the nodes that answer.

**Test.** `TestCheckNamesAReleaseThatADeadHostMayRun`.
