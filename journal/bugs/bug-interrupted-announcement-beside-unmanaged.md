# An interrupted `recover` could not be repeated beside a hand-started validator

Found by the [system test](../system-test.md).

**Symptom.** A host lost power while `recover` announced its epoch. The other nodes then waited for that epoch, and each further `recover` refused: "1 of 1 validators could not be stopped". Stopping that validator would not have helped, and only a false `--destroyed` would have.

**Cause.** The epoch's members are recorded after the announcement. Without that record, every node that was not stopped counted as a member.

**Fix.** An unmanaged validator that reports a head of an earlier epoch is no member: no recovery writes to its disk, so it can only join later.

**Test.** `TestInterruptedAnnouncementIsRepeatedBesideAnUnmanagedValidator`.
