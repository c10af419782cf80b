# A read of old blocks failed on an outdated survey

Found by the [system test](../system-test.md), in seeds 10430, 20100 and 20239.

**Symptom.** A node of a healthy network answered 503 for a block that the archive node held.

**Cause.** Reads share a survey of the peers for a second from its end. One survey had asked the archive node just before its restart, and then waited 2 s for a silent peer. Another named two holders, which pruned the block once the archive node had copied it.

**Fix.** If the shared survey is older than the read and lacks an archive node, the read itself asks the silent peers again. After a failed download, it surveys the peers that it has not tried.
The first fix took these surveys in the shared slot. A tester (a model) found that two reads a second of a missing block then made up to 38% of the other reads fail: each got the slot too late to finish its survey.

**Cost.** While an archive node is silent, a read of a missing block may wait for its timeout of 3 s, where it failed at once or after 2 s, and sends one call to each silent peer.

**Tests.** `TestReadAsksAnArchiveNodeThatHasJustReturned`, `TestReadsOfAMissingBlockDelayNoOtherRead` and `TestReadFindsTheCopyOfABlockThatItsSurveyedHolderHasPruned`.
