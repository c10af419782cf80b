# `recover` dropped blocks that an intact store held

Found by a model that tested backups and history stores on real processes.

**Symptom.** The one surviving disk ended at height 61, and the store at 345. `recover --yes` kept 61, and 123 accepted transfers got 404.

**Cause.** It read a store only through the stubs of a surviving disk.

**Fix.** Before a new epoch it lists every store, and follows the parent links from the surviving head. The trusted release verifies the signatures and the execution of those blocks. If they branch, or end in an epoch that is not the network's, `--keep` must choose.

**Cost.** `recover` refuses beside a store that it cannot list, until `--destroyed` names it. The copied blocks go to one survivor's log, so they must fit that host's memory, and each 32 MiB executes the earlier ones again. Blocks above a gap in the stores are still dropped.

**Test.** `TestRecoveryKeepsTheBlocksThatOnlyTheStoreHolds`, and those of `recovery/stores_test.go`.
