# A node exited if its disk was full when it replaced its key

Found by a model that followed earlier testers' leads.

**Symptom.** Peers exposed a restored node while its disk was full, and it exited instead of waiting.

**Cause.** This write was the only required one without the retry loop.

**Fix.** It is retried. A retry reuses a key that is already stored and a mark that is already open, so it neither fails on its own lock nor leaves a mark for each attempt.

**Cost.** None.

**Tests.** `TestKeyReplacementWaitsForDiskSpace`, `TestKeyReplacementResumesAfterAFullDisk`.
