# A store with too few copies for a drop was never read

Found by a model that tested backups and history stores on real processes.

**Symptom.** After the loss of the archive's disk, 116 of 116 look-ups got 503 although the one store had every block. `status` advised `discard`, which succeeded.

**Cause.** Filling a gap needed as many copies as dropping a segment, and `discard` knew nothing of stores. A lost stub also kept every other object with its heights from being used.

**Fix.** Any intact object fills a gap. With too few copies its blocks return to the disk, and only a disk that is short of space takes a stub instead. Heights that a store lists, or may list, are in `unproven_ranges`, which `discard` refuses and `audit` does not call lost.

**Cost.** While a store is down, discarding a real gap needs `--force` or `--destroyed-store`.

**Test.** `TestStoresAreProvenUnderFaults`, `TestNewArchiveAdoptsTheStoreAndWritesNothingToIt` and `TestLostStubIsReplacedFromAnObjectWithOtherBoundaries`.
