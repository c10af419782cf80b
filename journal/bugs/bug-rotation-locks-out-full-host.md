# A host that missed a rotation could not be drained or stopped

A model that tested release 4's operator tools found it. A rerun of another test found a defect of the first fix.

**Symptom.** After a rotation that a full disk could not store, `drain`, `host remove` and `down` failed for that host.

**Cause.** Only `credential` commands used the retired authority, and the node's 403 ended the drain.

**Fix.** Every command of the owner uses a retired authority at the hosts that it lists. A drain waits for the eviction of a node that has missed a rotation. At first such a connection outlived the host's update, so `credential sync` exited 1; an update now closes it.

**Cost.** None.

**Tests.** `TestOwnerDrainsAndStopsAFullHostThatMissedARotation` and `TestSyncConfirmsTheNodeOfAHostThatMissedARotation`.
