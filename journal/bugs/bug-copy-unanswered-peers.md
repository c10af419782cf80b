# A copy took failed comparisons for peers that were not ahead

Found by a model that tried to break the fix for [backups of a smaller roster](bug-restore-from-smaller-roster.md).

**How it showed.** The first of five validators was restored to the time when it was the whole roster. It heard its peers, but its outbound traffic was cut or slow. It accepted the rival of an accepted transfer.

**Cause.** A bootstrap address counted as answering once its record was listed, and the comparison of chains skipped peers that failed. An address that did not resolve was skipped too.

**Fix.** An unverified node needs a summary from each compared peer, and from each bootstrap address that is no active member's. All addresses must resolve.

**Cost.** Such a node waits while one of those peers cannot answer, unless a running member does. The health reason names the peers.

**Test.** `TestCopyWaitsForPeersThatItHearsButCannotQuery` in `internal/node`.
