# A transient error deleted the index

Found by a model that reviewed release 4.

**Symptom.** One `EMFILE` deleted the index. With tiering, old transfers had no outcome until the archive had downloaded its whole history again.

**Cause.** Every error but a full disk counted as damage.

**Fix.** A system call's error only closes the index, unless a file is missing, or I/O errors recur for a minute.

**Cost.** A bad sector of the index is repaired a minute later.

**Tests.** `TestOnlyALastingReadErrorDeletesTheIndex`.
