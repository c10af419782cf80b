# A gateway's JSON error became `RefusedError`, and the payout was paid

Found by a model that tested the SDKs.

**Symptom.** A gateway forwarded a submission, timed out, and answered 408 with its own `code` and `message`. Python and TypeScript said that the call had no effect.

**Cause.** They took any JSON with a `code` for a node's error, and any 200 without `"confirmed": false` for a node's answer.

**Fix.** An error needs `accepted_height`, as in Go, and an answer needs `"confirmed": true` and a position. Anything else is a failed attempt that may have taken effect.

**Cost.** A gateway's own 401 or 404 is retried until the timeout.

**Test.** The faults of a gateway in `sdk/faults_test.go`.
