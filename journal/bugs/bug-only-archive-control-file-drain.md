# A control-file drain of the only archive handed over no history

Found by reading, by the model that fixed [unreplaced copies](bug-copies-not-replaced.md).

**Symptom.** After `{"drain": true}`, the only archive node left at once, and an accepted transfer that only it stored was `pruned`.

**Cause.** Only `snownet drain` assigned a successor. Without one, the network keeps what each node's retention allows.

**Fix.** The node does what the command does: it promotes one member, of its own site if possible, and leaves once that one has synced every block.
It first asks every member for its role, so that it adds no second successor to one that the command has chosen. The successor stores the role before any peer sees it,
and creates the file `promoted`, from which its host learns of it.

**Rejected.** Copies on other nodes are pruned as soon as the last archive name is retired. Waiting for the operator to choose a successor would leave a plain drain unfinished.

**Cost.** The successor's disk use becomes unbounded, as after `snownet drain`. A node with `"archive": false` in its control file refuses, and so does one of release 2.
If all refuse, the drain waits and names the remedies. The peer call `sync1.promote` is new and optional.

**Tests.** `TestOutcomesSurviveAControlFileDrainOfTheOnlyArchive`, `TestOnlyArchivePromotesOneMemberBeforeItLeaves`, `TestOnlyArchiveLeavesWithoutASuccessorOnceItIsDemoted`.
