# Peers pruned the last copies while the store was known to be gone

Found by a model that tested backups and history stores on real processes.

**Symptom.** The archive had reported its only store's failure for 15 s when four peers deleted blocks that it had only as stubs. All 77 sampled transfers were lost.

**Cause.** A stub counted as synced until every store had been listed without its object, which a dead store never is.

**Fix.** A stub is synced only for a minute after a marked store has listed its object, and no longer once a listing fails. The others are in `unproven_ranges`, which the operator's commands count as no copy either.

**Cost.** During an outage three peers keep those blocks beyond their retention. Listings are 10 s apart and time out after 15 s, so a peer may still prune in the first 25 s.

**Test.** `TestStoresAreProvenUnderFaults` and `TestOnlyLostOrUnprovableHeightsCanBeDiscarded`.
