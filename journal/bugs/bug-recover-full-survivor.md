# A survivor's full disk blocked every `recover`

Found by a model that tested the operator's tools.

**Symptom.** The disk could be read, but the epoch's block did not fit. Each repetition failed in the same way, also with `--destroyed` for that node, and the network stayed stopped.

**Cause.** `--destroyed` affected only the guard against a second chain. Every readable disk was a survivor.

**Fix.** A destroyed node supplies its blocks and locks, like a drained one, and is no survivor. The error names the flag.

**Cost.** None.

**Test.** `TestDestroyedNodeWithAReadableDiskGivesItsBlocksButIsNoSurvivor`.
