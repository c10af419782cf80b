# A power loss that damaged the log's last page lost an answer

It was a documented limit, which a model that tested the clients' history reproduced on real processes.

**How it showed.** A single validator lost power, and the last 4 KiB page of its log came back as zeros. It started under the same key, without a warning, and accepted the rival of a transfer that it had acknowledged.

**Cause.** Each commit writes the log's last page again, with the acknowledged commits in it. The loss of that page looks like a torn write. The mark and the history would have shown the difference, but neither is synced.

**Fix.**

- Each commit also syncs the log's length and last page to `log/end`. A start repairs the page from it. Damage further back is detected, and costs the key.
- Without that record, a log that ends in a frame with a valid header and an invalid payload is [unverified](bug-restore-with-marks.md), so the node needs a witness from every quorum before it votes.

**Rejected.** Syncing the mark costs the same, and only detects the loss: a single validator would need `recover`, and the answer would be gone. At first the second sync was made only in rosters under four, which [was not enough](bug-ambiguous-log-end.md).

**What cannot be fixed.** Destroying a commit together with every synced record of it leaves the disk that an earlier power loss would have left. That takes damage to both the log and `log/end`.
It then counts against the slack of the quorums, like a block-level restore, whose expected failure covers it.

**Cost.** Two syncs for each commit. Earlier releases ignore the new file.

**Tests.** `log_end_test.go` in `store`, and `TestOnlyValidatorKeepsAnAnswerWhoseLogPageIsDestroyed` in `internal/node`.
