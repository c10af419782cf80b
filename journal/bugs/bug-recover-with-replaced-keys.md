# `recover` began an epoch with keys that were then replaced

Found by a model that tested recent fixes.

**Symptom.** After release 1 had quarantined every disk, the new epoch stalled until a second `recover`.

**Cause.** The survey [restores quarantined history](bug-release1-restart-loses-history.md) and reports the key. The history was then ahead of the log, so the next `Open` replaced that key.

**Fix.** The restoration replaces the key itself, before the survey reads it.

**Cost.** None. Such a key has no votes in its log.

**Test.** `TestRecoverRestoresTheHistoryThatRelease1Quarantined` compares the keys of two surveys.
