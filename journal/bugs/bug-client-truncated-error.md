# A truncated or foreign error read as "nothing was submitted"

Found by a model that tested the API and the SDK.

**How it showed.** A node took 416 transfers of a batch and answered 429 with all results. The connection broke in that answer, and
`SubmitBatch` returned an `*Error` without results. A proxy's 502 or 504 gave the same.

**Cause.** `readError` made an `*Error` with the code `internal` of any body that it could not decode.

**Fix.** Only a complete document with `code` and `accepted_height` becomes an `*Error`. Anything else is a plain error, like that of a
broken connection.

**Attempts and limits.** A new error code would have kept the type, and existing callers would still have read the missing results as a
refusal.

**Cost.** A proxy's status is now only in the error's text, and a Pool ignores a proxy's `Retry-After`.

**Tests.** `TestCallerLearnsWhetherASubmissionCanStillTakeEffect` runs each row of the manual's table through a `Client`, a `Pool` and the
code of `transfer`.
