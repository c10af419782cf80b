# `explain` blamed the quorum for a pending transfer after an early eviction

Found by the model that fixed [the same for answered transfers](bug-explain-false-no-quorum.md).

**Symptom.** One of five nodes is killed and evicted after 3 s, and another is paused. Three of four are a quorum, but a pending transfer had the cause `no_quorum`.

**Cause.** Evictions are not in the event log, so `explain` assumes the full timeout. Only the transfer's own block corrected that, and a pending transfer has none.

**Fix.** If the events still imply no quorum although a quorum serves, that period is judged by the roster size that the nodes report. Health alone would not do: it lags
the beginning of a stall, and says nothing about a real stall earlier in the period.

The present roster says nothing about a period that has ended. So before it names `no_quorum`, `explain` finds the blocks since the absences began, by a binary search on their times,
and counts each eviction from the height at which it takes effect. If those blocks cannot be read, a note says so.

**Cost.** It reads the blocks between an earlier fault and the one that seems to cost the quorum, usually at most one eviction timeout's worth.

**Tests.** `TestReportedRosterShowsAnEarlyEviction`, `TestEarlyEvictionCountsAfterTheRosterHasGrownAgain`.
