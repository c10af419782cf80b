# A read of old blocks failed on an outdated survey

Found by the [system test](../system-test.md), in seeds 10430, 20100 and 20239.

**Symptom.** A node of a healthy network answered 503 for a block that the archive node held.

**Cause.** Reads share a survey of the peers for a second from its end. One survey had asked the archive node just before its restart, and then waited 2 s for a silent peer. Another named two holders, which pruned the block once the archive node had copied it.

**Fix.** An archive node's silence counts only in a survey that began after the read. After a failed download, a read takes a new survey, and tries the holders that it has not asked.

**Cost.** While an archive node is silent, a read of a missing block may wait for its timeout of 3 s, where it failed at once or after 2 s.

**Tests.** `TestReadAsksAnArchiveNodeThatHasJustReturned` and `TestReadFindsTheCopyOfABlockThatItsSurveyedHolderHasPruned`.
