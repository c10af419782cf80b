# `pruned` for history that a stopped archive held

Found by a model that tested storage, and by one that followed other testers' leads.

**Symptom.** Nodes answered `pruned` and 410 while an archive with the data was stopped: nodes added after its eviction, all nodes of a generated chain before the
archive's first start, and all nodes after a week of downtime. In reverse, a node that skipped an archive's leave through a snapshot kept the network at 503 for lost history.

**Cause.** A node stored only the archives that it saw in its own address book, dropped each after seven days, and learned of a drain only by executing its block.

**Fix.** Each name has a record with a chain position and a retired flag. Peers merge records with every summary, and the later one wins. Nothing expires. The launcher
names the archives in the control file at each start, and names the retired ones after `drain` and `host remove`. In a network with an archive, `pruned` also
needs an archive that has found blocks to be lost: one that has just returned, and is still behind, has no gap and used to count as proof of absence.

**Wrong guess.** Treating every member that was never heard from as a possible archive fails once that member is evicted.

**Cost.** An archive that is neither restarted nor given up keeps look-ups of history that only it may hold at 503 for good. The `archives` file, the control file and summaries have new optional fields.

**Tests.** `TestArchiveNamesAndDrainsSpreadThroughPeers`, `TestArchiveRegistrySurvivesRestartsAndNeverExpires`, `TestOperatorNamesAnArchiveAndGivesItUp`, `TestArchiveThatIsBehindProvesNoAbsence`, `TestNodesAreToldOfArchivesAndTheirDrains`.
