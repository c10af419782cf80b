# A control-file drain of the only archive hands over no history (open)

Found by reading, by the model that fixed [unreplaced copies](bug-copies-not-replaced.md).

**Symptom.** After `{"drain": true}`, the only archive node leaves at once, and an accepted transfer that only it stored is `pruned`. Its data directory keeps the blocks.

**Cause.** The archive role is the operator's choice, and only `snownet drain` assigns a successor. Without one, the network keeps what each node's retention allows.

**Why it is open.** Three designs were considered, and none was built:

- Copies on other nodes are pruned as soon as the last archive name is retired.
- If the node waited for a successor, an operator who wants no archive any more would have to demote it first, which deletes its history.
- If it promoted a peer, that peer's disk use would become unbounded without the operator's consent.

Use `snownet drain`, or first write `{"archive": true}` to another node's control file and wait until the old archive lists that node in `known_archives`.

**Test.** `TestOutcomesSurviveAControlFileDrainOfTheOnlyArchive`, an expected failure.
