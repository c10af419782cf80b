# Each restart downloaded another 64 MiB of old blocks

Found by a model that ran a rolling upgrade of 2,000 validators at 5,000 transfers/s, on a chain of 52 million.

**Symptom.** Every restarted node backfilled 68 MB, 136 GB in all, although each held about 250 MB. In that rollout, 2,770 of 273,564 transfers took over 2 s, and up to 3,077 ms,
while all validators wrote a snapshot. That the backfill caused the delay is an inference: four rollouts without it took at most 1,519 ms,
but [a fifth](../full-network-runs.md#fifth-round), on other machines, took up to 7,515 ms.

**Cause.** The limit of a node that is not an archive counted only the downloads of its process.

**Fix.** For the gap below its oldest block, the limit counts the segments that earlier backfills wrote. Gaps between stored blocks, and heights of a quarantined file, are filled as before.

**A regression.** The first fix counted all stored blocks. A model that tested it showed that a node with over 64 MiB no longer repaired the start of its oldest segment,
so that damage to each of three nodes in turn lost blocks 1 to 4.

**Cost.** Restarts no longer lengthen such a node's history, so its look-ups of older blocks keep going through peers.
If its oldest blocks vanish without a quarantined file while it has 64 MiB of other backfilled blocks, it does not fetch them again. The tester showed that once, for one block of a truncated segment.
It is open as `truncated-backfill-not-refetched`: a truncation looks like a torn write, so a fix must store the lowest height that the node has held.

**Tests.** `TestRestartRepeatsABackfillOnlyToRepair`, and `TestTruncatedOldestBackfillIsFetchedAgain` as an expected failure.
