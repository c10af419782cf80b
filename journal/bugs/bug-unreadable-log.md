# EIO on the log failed every start

Found by a model that tested storage.

**Symptom.** One flipped bit under Btrfs, which reports all damage as EIO, made the node exit at each start.

**Cause.** Only reads of history and snapshots counted EIO as damage.

**Fix.** An unreadable log segment or key is damage, and is quarantined. An unreadable page of a mark, of `origin` or of `log/end` counts like an invalid frame there. Such a file is written anew, because a write to part of an unreadable page fails too.

**Attempts and alternatives.** An unreadable last page is not repaired from `log/end`: zeros in place of later unreadable pages would look like a clean end.

**Cost.** A transient EIO at a start also costs the key. The log stays in `quarantine/`.

**Tests.** `TestUnreadableFileDoesNotPreventOpen`.
