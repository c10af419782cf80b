# The refusal of a rollback missed a delegated transfer with a receiver's key

Found by a model that tested [the previous fix](bug-rollback-misses-receiver-keys.md), on real processes.

**Symptom.** Such a transfer waited for an earlier nonce. `restart --resync` of its node delegated it to a peer, and deleted the only `receiver-keys` file. A rollback to release 4 was then permitted, and the chain halted when the gap closed.

**Cause.** Only the API's path into the pool wrote the file.

**Fix.** The signature worker writes it for each valid transfer from a peer, forwarded or delegated, before the engine takes the result. A proposer verifies a delegated one at once, since in a stall it would wait for its next block.

**Cost.** One more pass over the transfers that peers send.

**Second fix.** The peer acknowledged before that check, and skipped the file if its disk was full, which a model found by reading. It now writes the file before the engine gets
a delegation with such a transfer, and drops the message if that fails. The sender then tries another peer, so a drain waits while every peer has a full disk and lacks the file.

**Tests.** `TestDelegatedReceiverKeyIsFlaggedBeforeItIsPending` and `TestDelegatedReceiverKeyIsTakenOnlyOnceItIsFlagged`.
