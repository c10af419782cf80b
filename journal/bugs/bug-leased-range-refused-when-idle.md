# An idle network refused the first transfer of a leased range

Found by a model that tested [the fix for long overloads](bug-long-overload-reaches-gap-limit.md), on real processes. That fix caused it.

**Symptom.** Three workers shared an account with leased ranges of 100,000 nonces. The third one's first transfer turned overdue in a pause of 3 s, and then got 429 for as long as the first worker paid.

**Cause.** Any nonce far below the account's next one marked it as reordered, which bounds the lead of its overdue transfers. A worker in an earlier range lags like that without end, with one gap and no load.

**Fix.** The mark needs 256 gaps, and a block with a backlog in the last 30 s. So no block is examined at a normal load either. The tester's script now gets `accepted` 2.9 s after the transfer was sent.

**Cost.** None that I measured: the overload on 24 validators gave 39,700, 42,300 and 40,100/s, without a demotion. The runs on 600 validators predate this change. In the one with logging, the busiest account had over 500 gaps until the last second,
and the end of its backlog, whose blocks mostly had room, lasted 20 s.

**What remains.** An account with 256 old gaps and leased ranges can have such a transfer refused until 34 s after the last backlog, unless a recent transfer opens that range first.

**Test.** `TestLeasedNonceRangesAreNoReordering`.
