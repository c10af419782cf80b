# A follower skipped payments after a restore or a recovery

Found by a model that tested the SDKs and the `statement` command.

**Symptom.** A follower whose program had acknowledged the replaced chain went on at its old height, and never saw the new chain's payments below it. `statement` advised the same with `--after`.

**Cause.** A cursor was only a height and an index.

**Fix.** A cursor has its page's position. A node proves that by ancestry, or answers 409 with `common_height` and `resume_cursor`, which the SDKs and the command pass on. [statement-cursors.md](../statement-cursors.md) has the options and the limits.

**Cost.** A cursor has about 85 characters, and differs between two reads of one transfer. Each request with a cursor needs one check of ancestry.

**Test.** `TestFollowerEndsWithTheStatementOfTheCurrentChain` for all three SDKs, `internal/node/api/cursor_test.go`, and `TestStatementResumesOnTheChainOfARecoveryAndOfARestore`.
