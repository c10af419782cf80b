# Small differences between the API and its manual

Found by a model that tested the API and the SDK.

**How it showed.** An oversized line ended a stream. A batch member with a syntax error had no `index`. A resent loser lacked
`already_known`. `GET /v1/transfers/stream` and an oversized drain request got 400. A stream that ended after 10 s of silence lacked its
last chunk. `StreamBlocks` from height 0 ended in an error.

**Cause.** Each was a path that no test compared with the manual.

**Fix.** Each now does what the manual says. For `already_known`, a node remembers the last 8,192 to 16,384 losers that it answered.

**Attempts and limits.** No block records a loser, so another node, or the same one after a restart, cannot know it.

**Cost.** Under 2 MB of memory.

**Tests.** `api/documented_errors_test.go`, `TestStreamRefusesOversizedLineAndContinues`, `TestStreamEndsCleanlyAfterALongSilence`,
`TestBlockStreamFromHeightZeroEndsWithoutAnError`.
