# Two processes with one name both stayed

Found by a model that tested the core.

**Symptom.** A script started two nodes with one `--name` in the same millisecond. Neither exited, and they replaced each other in the roster every 32 blocks.

**Cause.** The later of two duplicates exits, and equal start times had no rule.

**Fix.** The instances of their data directories break the tie.

**Cost.** None.

**Test.** `TestInstanceDecidesBetweenDuplicatesThatStartedTogether`.
