# A large pruned block got 503 at every retry on a narrow link

Found by the model that fixed the [read-ahead](bug-read-ahead-exceeds-timeout.md).

**Symptom.** A pruned block that took over 3 s to arrive from its holder got 503, which a full block does below about 1 Mbit/s.

**Cause.** The read's deadline covered the download, and each retry began it again.

**Fix.** A download of one block or header that begins within the deadline has 25 s. The idle timeout still ends the call to a silent holder.

**Cost.** Such a read holds its slots for up to 28 s, and its 503 comes later if several holders fall silent just after the survey.
A full block still needs about 0.1 Mbit/s.

**Test.** `TestSequentialReadsMeetTheirDeadline`, case "block exceeds the deadline".
