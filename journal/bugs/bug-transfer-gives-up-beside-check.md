# `transfer` gave up after 30 s beside a long `check`

Found by a model that tested [the exclusion of the two](bug-check-beside-transfer.md) on real processes.

**Symptom.** `transfer --timeout 5m` from one of the accounts of `check --all` on 12 nodes failed after 30 s.

**Cause.** Every lease had the fixed timeout of a load.

**Fix.** A single transfer waits until its `--timeout`, whose default is 30 s. The same case now succeeds after 35 s.

**Cost.** None.

**Test.** `TestTransferWaitsBeyondTheLeaseTimeoutOfLoads`.
