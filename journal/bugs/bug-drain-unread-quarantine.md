# An archive drained with last copies in its quarantine after a transient error

Found by a model that tested the drain of an archive with a nearly full disk. Release 4 has it too.

**Symptom.** Opening the quarantined segments failed with `EMFILE` for 6 s. A later `drain` exited 0, and no node had heights 1 to 285.

**Cause.** Any attempt that a full disk had not ended counted as a read of the quarantine, as did the calls that skipped a file during its retry interval. A failed listing counted as an empty one.

**Fix.** Each file records whether its last read restored all that it can supply: the read succeeded, found damage, or met I/O errors for a minute. The drain waits until that holds for every file that may fill a gap. After a failed listing, every gap may be in the quarantine.

**Cost.** A drain waits up to a minute more after a transient error. While a quarantined file stays inaccessible, it waits until another archive holds the heights or the operator discards them.

**Tests.** `TestTransientErrorDoesNotExhaustTheQuarantine`.
