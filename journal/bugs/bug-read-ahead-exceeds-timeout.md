# The second of two consecutive pruned blocks was always 503

Found by a model that tested slow and distant links.

**Symptom.** A node at 2 Mbit/s served pruned block 10, and answered 503 for block 11 at every retry, although it had under 50 KB.
At a round trip of 300 ms, a block stream could also fail repeatedly.

**Cause.** A sequential read requested 1 MiB within the 3 s of a read, and each retry repeated that request.

**Fix.** A read with a deadline requests as many blocks or headers as would take 1 s at the rate of the previous reply. Large blocks can follow empty ones,
so after 2 s it requests only its own block, as does a retry.

**Cost.** A distant reader needs a few more round trips to reach full replies. The [limit for a single block](bug-single-block-exceeds-timeout.md) was raised separately.

**Test.** `TestSequentialReadsMeetTheirDeadline`.
