# A silent or flaky store hung or failed `backup`, `restore` and `drain`

Found by two models that tested stores on real processes.

**Symptom.** A stalled response blocked a command for good, and a cut one failed it. With 130 stubs, `backup` ignored SIGINT and `drain` waited a minute for each stub. An interrupted upload left its parts in the bucket.

**Cause.** Only nodes gave their calls a timeout, and nothing repeated a body's read. The tools asked a silent store once for each stub. The abort of an upload used the canceled context.

**Fix.** Every call of a bucket has three attempts, each of which ends after 20 s without progress. The tools stop asking a silent store, and one marked store's object verifies a stub. The abort has a context of its own.

**Cost.** An interrupted upload takes up to 2 s longer to end. An upload slower than 128 KiB/s times out.

**Test.** `TestSilentCallTimesOutAndIsRepeated`, `TestReadSurvivesACutResponseAndANewKey`, `TestCanceledUploadIsAborted` and `TestToolsAskASilentStoreOnce`.
