# A new customer got another's account after a restore

Found by a model that tested rehearsals on real processes.

**Symptom.** Dave was imported after the backup. After the rollback and the resume of his day, the next import gave his account and its 700.00 to Eve.

**Cause.** `restore` refused the newer `customers.json`, and advised moving it away. `replay` paid a name that the older mapping lacked, and did not record it.

**Fix.** `restore` merges the two mappings unless they contradict each other, or a later customer was imported while no network could check its account. `replay` adds a trace's unknown names before it sends. A mapping that began with such names does not count as having those of the opening balances.

**Cost.** A hand-written trace with consistent `from_name` and `to_name` now makes its accounts customers, which generated load avoids.

**Test.** `TestRollbackIsFollowedByTheLostDays`, `TestLostDaysArePaidOnceOnAReplacedChain`, `TestMergeKeepsBothMappingsUnlessTheyContradictEachOther`.
