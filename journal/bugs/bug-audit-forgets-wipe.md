# The audit forgot a wipe at the node's second start

Found by a model that tested verdicts.

**Symptom.** A wiped node restarted before it had rejoined, and another of five was down. `audit` reported about 740 violations of P3, although only three validators voted.

**Cause.** The audit assumed that any start had put the node in the roster. After the second start, an answer to a client therefore counted as proof that it voted.

**Fix.** A new or wiped node must be seen voting after each start, until it has voted once or run for 30 s.

**Cost.** Without `--follow`, late transfers within 30 s of such a start make P3 `unchecked`.

**Tests.** `TestAnswerShowsThatWipedNodeIsUpOnlyIfItHasRejoined` in `internal/verify/audit`.
