# A backup did not fit on the disk that had run its network

Found by a model that tested release 4.

**Symptom.** A network with a history store used 107 MiB. After `down --delete`, `restore` refused the same disk, because it needed 807 MiB.

**Cause.** It staged every block locally, newest first, and only the started node tiered them.

**Fix.** It stages the blocks oldest first, and indexes, uploads and drops them after each retention's worth. In descending order no object could be cut before a multiple of 4,096 heights had arrived. The tiering runs between the writes and not beside them, so a block that can never be dropped cannot make it wait. A failed store is an error only if the disk then fills.

**Cost.** Such a restore takes as long as the indexing and the uploads, which used to follow the start. It needs twice the retention, and a tenth of the blocks' size.

**Tests.** `TestStagedHistoryStaysNearItsRetention`.
