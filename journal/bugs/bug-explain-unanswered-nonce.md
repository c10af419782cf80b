# `explain` called a used nonce never submitted

Found by a model that tested verdicts and reports.

**Symptom.** On a stopped network, `explain 1:0` said that an accepted transfer was never submitted, or pending.

**Cause.** A look-up by nonce has no subject without a winner, whether or not any node answered.

**Fix.** `explain` first asks whether any node could tell.

**Test.** `TestNonceIsNotCalledUnusedWhileNoNodeAnswers`.
