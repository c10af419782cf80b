# Transfers stayed refused after an archive outage on a shared disk

Found by a model that tested the operator's tools.

**Symptom.** All nodes shared one file system, which filled while the only archive node was down. That node returned, and new transfers still got 503.

**Cause.** Nodes keep unarchived blocks until 128 MiB are free, and an archive node backfilled only above 256 MiB. Each waited for the other.

**Fix.** An archive node backfills down to 64 MiB. Each block that it syncs lets two or three other nodes prune theirs. A backfill also checks the space after each reply, and not only at its start.

**Cost.** A backfill can leave an archive node with less room for new blocks than before. It still warns below 256 MiB.

**Test.** `TestOutageOfTheOnlyArchiveLosesNoBlock`, in which the archive node now returns to a disk as full as the others.
