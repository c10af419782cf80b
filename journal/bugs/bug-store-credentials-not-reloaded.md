# A node never read a new S3 key

Found by a model that tried public reports of other systems' failures on real processes.

**Symptom.** After a rotation in the credentials file, tiered blocks got 503 until a restart.

**Cause.** The first S3 client lasted as long as the process.

**Fix.** A call that fails opens the location again before its next attempt.

**Cost.** None.

**Test.** `TestReadSurvivesACutResponseAndANewKey`.
