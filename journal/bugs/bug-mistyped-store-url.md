# `backup s3:/bucket` wrote to a local directory

Found by a model that tried public reports of other systems' failures on real processes.

**Symptom.** The command exited 0, with the account seed in `./s3:`.

**Cause.** Every location without `://` was a path.

**Fix.** A location that begins with `s3:`, `file:`, or any scheme and a slash must be a valid URL.

**Cost.** A directory with such a name needs a leading `./`.

**Test.** `TestInvalidLocationIsRefused`.
