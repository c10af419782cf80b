# An archive node withheld its own blocks after a quarantine

Found by a model that tested the [quarantine of foreign history](bug-foreign-history-served.md). That change caused it.

**Symptom.** After an archive node had quarantined another network's history of release 1, accepted transfers got 503 on every node until it restarted.

**Cause.** `History.version1Height` still described the quarantined files, so the node's version-2 blocks up to that height counted as unchecked.

**Fix.** `quarantineSegments` computes the height again, as a start does.

**Cost.** Appends wait for a binary search over the stored blocks after a quarantine; not measured.

**Test.** `TestVersion2BlocksAreCheckedAfterAVersion1HistoryIsQuarantined`.
