# Unread answers took a node to 1.1 GiB

Found by a model that tested the API and the SDK.

**How it showed.** 2,500 connections each posted a batch of 1,000 and read nothing. Another model got the same with
batches of 999 settled transfers and one that waited.

**Cause.** From its submission to the end of its write, a batch's memory counted against no limit.

**Fix.** Batches share 131,072 results, reserved before anything is submitted. When they run out, a batch that is 1 s old has its wait ended
and 0.5 s to be read. That also covers a batch that waits for one member. The peak is now 110 MiB.

**Attempts and limits.** A slot for the write alone would not do: the requests that wait for it hold the same memory.

**Cost.** While the limit is full, a batch can get its 503 before `wait` has passed.

**Tests.** `TestUnreadAnswersMakeWayForABatch`, `TestWaitingBatchMakesWayForAnother`.
