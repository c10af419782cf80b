# `up` marked the bare mount point of an upgraded network

Found by a model that tested the first version of the [markers](../store-markers.md) on real processes.

**Symptom.** With the store unmounted and one archive wiped, `up --history-store` drew a new ID for it. Segments went below the mount point, and an unforced `discard` passed.

**Cause.** An upgrade leaves no ID in the settings, and the command asked only the wiped archive.

**Fix.** `up` marks only the stores of a network that it creates. `restart` leaves a store without an ID alone while an archive is silent, or lacks blocks and does not see that store's marker.

**Cost.** An empty store of release 4 needs `restart --all` with every archive running.

**Test.** `TestNoCommandMarksTheBareMountPointOfAnUpgradedNetwork`.
