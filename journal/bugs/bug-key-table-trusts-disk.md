# The key table trusted its disk

**Found by** a tester (a model), on real processes with a loop device. Both bugs came with [the key table's files](../key-table-in-files.md), and no release has them.

- After the kernel had reclaimed a page, one flipped bit on the disk made a validator answer an accepted opening with a confirmed `nonce_conflict`. It kept serving.
- A frozen file system blocked a thread in a page fault. The next garbage collection then stopped the whole process: `/healthz` timed out, and SIGTERM had no effect.

**Cause.** The table was mapped, so the kernel read and wrote it where neither a check nor the Go scheduler could see it.

| Option | Verdict |
| --- | --- |
| A checksum in each element | Misses a lost write, and keeps the page faults |
| `MADV_POPULATE_WRITE` before each store | By reading, it waits with the process's mapping lock held, which the Go runtime needs |
| `pread` and `pwrite` behind a cache | Chosen |

**Fix.** `memory.Array` caches 4 MiB of 1 KiB pages. The heap holds the checksum of each page in the file, so stale data fails like damaged data. The node then logs the cause and exits, and its next start rebuilds the table.
Only a background goroutine writes. On a hung or full disk the pages stay on the heap.

**Cost.** The package alone, on one core of a busy machine, alternately:

| | Mapped | Cached |
| --- | --- | --- |
| The check of a transfer between two of 20,000 opened accounts | 0.08, 0.13, 0.09 µs | 0.57, 0.36, 0.20 µs |
| The same with 1,000,000, drawn uniformly | 0.66, 0.74, 0.49 µs | 6.0, 6.0, 6.9 µs |
| An opening, averaged over 1,000,000 | 1.2, 1.2, 1.0 µs | 5.5, 4.4, 4.1 µs |
| Loading those from a snapshot | 1.1, 1.1, 1.0 s | 5.0, 4.3, 4.8 s |

A large table takes up to 24 MiB of heap. Transfers between accounts of the genesis read no page while no key has been replaced.

**A new bug.** A second tester found that the search for a key then took a millisecond, since it read all of an account's up to 1,024 records. With 120 such accounts, 1,000 replacements a second delayed other transfers by 12 s.
The records of an account with eight replacements are now in an index by key, so a search reads at most nine. `TestEveryKeyOfALongHistoryIsFoundWithoutItsOtherRecords` covers it.

**Tests.** `TestArrayReturnsNothingFromADamagedFile` and `TestHungDiskBlocksNoUserOfAnArray`. They use the new interface, so the tester's scripts are what failed before the fix.
