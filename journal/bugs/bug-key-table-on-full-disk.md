# A node that starts on a full disk keeps its key table on the heap

Found by a model that tested [the key table's files](bug-key-table-trusts-disk.md), on real processes. It is open: `key-table-on-full-disk`.

**Symptom.** With 2,000,000 account changes, such a node took 340 MiB, against a cap of 192 MiB. It logs `using the heap instead of a temporary file`.

**Cause.** Each start rebuilds the table in unnamed files, and a page that cannot be written stays on the heap. Once there is space, the excess shrinks only by one page for each page that is added or loaded.

**Not fixed.** These ways were considered, and none was built:

- Waiting for space before the load would keep the node from serving reads and peers on a full disk, which it does now.
- Another directory is usually on the same disk, or in memory.
- A file that outlasts the process needs a stored format, with recovery after a crash.

**Test.** `TestArrayKeepsOnlyItsCacheOnTheHeapWhileTheDiskIsFull`, as an expected failure.
