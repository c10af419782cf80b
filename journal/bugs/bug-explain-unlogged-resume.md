# `explain` took a running node for paused

Suspected by a model that tested the verdicts, and reproduced by the model that fixed it.

**Symptom.** An `up` was interrupted after an agent had resumed two nodes, so the event log kept their pause. `audit` still passed a later replay, but `explain` counted both as faulty during it.

**Cause.** A command logs only what a host has confirmed. The audit infers the missing end from the node's answers, and `explain` did not.

**Fix.** For `explain`, the last pause of a node that answers ends when the node says that it resumed or started. Logging unconfirmed actions instead would record resumes that never happened.

**Cost.** None.

**Test.** `TestPauseWithoutALoggedEndLastsUntilTheNodeRanAgain`.
