# A damaged lease file became payments that nobody asked for

Found by a model that tested clients and connectors.

**How it showed.** The operator's disk was full, briefly had room, and was full again during `replay --ordered`. The next `transfer` signed
and paid 66 transfers from an account outside the trace.
A flipped bit had the same effect, and the whole records of a failed append paid 92 rows that the replay had never reported.

**Cause.** An append left part of a record, and later appends were misaligned. The next holder of the lease signed whatever it read.

**Fix.** A failed append is undone. Each record has a checksum in `ID.checksums`, and one without a match is reported and not sent. A file
of the previous release has none, and is ignored as a whole if any record names an account outside its lease.

**Attempts and limits.** Checksums inside the records would be misread by the previous release, which would then sign them.

**Cost.** A second small write for each append, and a new file in `leases/`.

**Tests.** `TestDamagedPendingFileGivesNoOtherPayment`, `TestFailedAppendLeavesNoPendingTransfer`.
