# A rollout ignored the crashes of earlier batches

**Found by** a tester (a model), with a release that panics 8 s after each start. The rollout moved all 13 nodes and exited with 0, after ten crashes.

**Cause.** A rollout watched only its current batch for exits, and an agent restarts a node within half a second.

**Fix.** The agent records the reason of an exit with an error, until a command next starts the node. An upgrade stops if any node on the new release has such a record, or has exited with an error, unless it will restart that node anyway. My first version watched only its own nodes, and a second tester showed that it ignored a crashing canary. A third found that a drained one then blocked every upgrade, so only active nodes count.
An exit without output, as after SIGKILL or a reboot, does not count, since nothing ties it to the release. That includes the kernel's OOM killer. An agent of release 4 keeps no record, so its crashes show only until the restart.

**Tests.** `TestCrashIsReportedUntilACommandStartsTheNode` and `TestRolloutStopsForACrashInAnEarlierBatch`.
