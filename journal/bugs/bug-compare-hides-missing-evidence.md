# `compare` passed two failed runs that lacked evidence

Found by a model that tested verdicts and reports.

**Symptom.** Both runs failed the same limits and had unchecked promises, and `compare` exited 0.

**Cause.** It looked for missing evidence only in a run's verdict, in which a failure takes precedence.

**Fix.** A comparison without a regression also looks at each check, and exits 3.

**Test.** `TestSharedFailureDoesNotHideMissingEvidence`.
