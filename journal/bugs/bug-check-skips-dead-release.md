# `check` passed without the release whose only node had crashed

Found by a model that tested verdicts and reports.

**Symptom.** It exited 0, and did not name the candidate. It also exited 1, which means a wrong answer, for an empty selection, as `reconcile` did without a network.

**Cause.** It chose among the nodes that answer.

**Fix.** It takes one node of every release that a present node has, so such a release is `unchecked`. All three cases exit 3.

**Test.** `TestCheckSelectsAReleaseThatDoesNotAnswer`.
