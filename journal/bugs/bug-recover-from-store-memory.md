# `recover` needed memory for every transfer that it copied from a store

Found by a model that tested the recovery from history stores on real processes.

**Symptom.** A copy of 6,000,000 transfers to an empty disk took 3.9 GiB on its host, and an agent with less memory crashed.

**Cause.** Each batch of 32 MiB went to the node's log, and each later call loaded and executed that whole log.

**Fix.** From the second batch on, the release that verifies the blocks also moves the accepted ones to the history, and saves the newest snapshot whose hash one of them carries. That prunes the log.

**Limit.** With `--release` 4 the log still grows, since that release ignores the request.

**Test.** `TestLongCopyFromAStoreKeepsTheLogShort`.
