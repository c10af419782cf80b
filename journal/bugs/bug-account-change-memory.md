# Clients could exhaust the validators' memory with account changes

Found by a model that compared the documents' limits with the memory check of `up`.

**Symptom.** One account's openings and key replacements took a validator to 1.4 GiB, on a host that `up` had accepted for 20 MiB.

**Cause.** The key table was on the heap, and `up` and `add` counted only the genesis accounts.

**Fix.** The table is in [mapped files](../key-table-in-files.md). `up` and `add` count the opened accounts' balances, and `up` fits a new network's limit on openings to its hosts.

**Cost.** About 96 bytes of disk for each change, and 0.5 µs for a transfer between opened accounts. `add` and `restore` need up to 40 MB more for each node.

**Test.** `TestAccountChangesTakeNoHeapAndAreAllFound` and `TestNewNetworkAllowsOnlyTheOpeningsThatItsHostsCanHold`.
