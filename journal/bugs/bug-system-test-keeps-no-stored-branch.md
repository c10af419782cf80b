# The system test did not follow `recover`'s advice after a restored archive

Found by the [system test](../system-test.md), in seeds 50101 and 50244.

**Symptom.** After an archive node was restored from an image and the quorum was lost, eight rounds of remedies left the network stopped.

**Cause.** A copied archive marks its stores as shared, so `recover` asks for `--keep` if only a store has the last blocks. That is documented, since
the disk looks like one of a copied network. The remedies passed `--keep` only in runs that had made a rival branch.

**Fix.** If the test has replaced a directory with a copy and made no rival branch, it keeps the one stored branch, and still requires the whole history afterwards. Without a copy, that refusal still fails the run.

**Test.** Three runs of each seed: five failed before, and none after.
