# A healthy backup handed over in its first block

Found by a model in the simulator. At four fifths of the capacity, the worst runs had a second change of the proposer, to a slower machine, and took up to 6.9 s.

**Cause.** The wait for the fence counted as the backup's own lateness. [That was known](../takeover-at-the-peak.md#not-chosen), and kept because it helped a slow backup at a lower load.
But the handover costs about 300 ms of blocks and a second copy of the backlog, and nothing shows that the successor is faster.

**Fix.** A backup's first block is due when the fence ends. It still hands over as soon as it falls behind.

**Cost.** None measured, also with a backup at half speed.

**Test.** `TestBackupHandsOverRightAfterItsTakeoverOnlyIfItFallsBehind`. It replaces `TestSlowBackupHandsOverRightAfterItsTakeover`, whose slow backup was never late. [The measurements](../faults-at-the-peak.md).
