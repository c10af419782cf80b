# `recover` wrote no epoch block on a network of release 2

Found by a model that tested the fixes of the operator's tools.

**Symptom.** With a damaged log and history on the survivor, `recover` announced an epoch below the head that it had salvaged, and no node served.

**Cause.** The network's release builds the epoch block, and release 2 does not read quarantined logs. Nothing checked the block's height.

**Fix.** The plan checks it. After a mismatch it commits the salvaged blocks to the log, and asks the release again.

**Cost.** A second execution in that case.

**Tests.** `TestEpochOfAnOlderReleaseFollowsTheSalvagedBlocks`.
