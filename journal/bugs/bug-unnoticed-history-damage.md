# Damage to old history was found only by a read

A documented limit, which a model that read the journal listed as a bug.

**Symptom.** One bit was flipped on the only archive while three peers held the block. They pruned it, and the first read then found it lost. Separately, `generate` gave
all archives of a machine hard links to the same files, so they were one copy.

**Fix.** An archive verifies its checksums continuously, in one scan of everything and one of its newest 512 MiB. Damage leads to the usual salvage and backfill. Only the first generated archive takes the
staged files, and the others get copies.

**What remains.** Damage to a block that only one archive holds is reported after one scan, but nothing can repair it. That takes a second archive. The scan reads through the page cache, so it
sees a bad sector only once the page has left it.

**Cost.** Up to 8 MiB/s of reads on an archive. `generate` needs the history's size on disk for each archive of its host.

**Tests.** `TestScrubFindsDamageThatNoClientReads`, `TestArchivesOfOneHostShareNoFile`.
`TestArchiveRepairsADamagedBlockThatNoClientReads` was [added later](../regression-tests.md).
