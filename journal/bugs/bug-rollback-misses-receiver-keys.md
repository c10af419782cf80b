# The refusal of a rollback missed pending and restored transfers with a receiver's key

A model that tested the core found the pending case, on real processes. The other was a known issue.

**Symptom.** Such a transfer waited for an earlier nonce, and two of five nodes were rolled back to release 4. When the gap closed, the chain halted with all nodes up,
and 13,700 of 15,000 transfers stayed pending. After a `restore`, a rollback was permitted too, and release 4 quarantined the blocks.

**Cause.** Only the log wrote [the file that refuses a rollback](bug-rollback-after-receiver-key.md), and only for a block. A resync also deleted it while the history stayed.

**Fix.** A node writes `log/receiver-keys` after the signature check and before the pool takes the transfer. The history writes `history/receiver-keys` before it appends,
backfills or adopts such a block from a store. That file is copied with the history, and outlasts a resync.

**Cost.** A transfer that is admitted and never executed also ends the way back. Each stored block takes one more pass until the first such transfer, and a process writes two empty files.

**What is left.** The command sees only the files of hosts whose agents answer and are of this release: `rollback-misses-unreported-receiver-key`. By reading, a network's first such transfer can
also be admitted between that check and the gossip of the first node of release 4. Closing both needs a switch on the chain, which release 4 could not read either.

**Test.** `TestReceiverKeyIsFlaggedBeforeItIsPending`, `TestStoredReceiverKeyIsFlaggedAndSurvivesAResync`, `TestAdoptedObjectWithAReceiverKeyIsFlagged` and `TestRelease4IsRefusedAfterATransferWithAReceiverKey`.
