# The scrubber verified the page cache

Found by a model that tested release 4 on a loop device.

**Symptom.** A bit that flipped below the file system went unnoticed for three passes, while every peer had the block. After a remount, 149 accepted transfers were in no node's history.

**Cause.** The scrubber used buffered reads, and an archive keeps its pages. Tests flipped bits through the file, which changes the cached page too.

**Fix.** It reads synced bytes with `O_DIRECT`, in windows of 256 KiB. Evicting the pages first was the other option, but it discards an intact copy: the salvage reads the cache, and so repairs such a block without a peer. The verification of another archive before a deletion reads directly too. The read-back and the scrub of a directory store evict the object first, since their reads go through a library.

**Cost.** The two scans of an archive now read its disk, at up to 4 MiB/s each. A file system without direct I/O, and macOS, still read the cache.

**Tests.** `TestScrubRepairsDamageBelowThePageCache`, `TestReadDirectReturnsAnyRange` and `TestReadFromDiskEvictsTheFileFirst`.
