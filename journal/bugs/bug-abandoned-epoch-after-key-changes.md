# `recover` preferred an interrupted epoch once every key had changed

Suspected by a model that tested the operator's tools, and reproduced by another on real processes.

**Symptom.** Release 2's `recover --force` was killed with the new epoch on one of seven disks. The other six resumed, accepted transfers, and were each resynced. The next `recover` continued the one disk: the six became `diverged`, and their transfers were unknown.

**Cause.** The [earlier fix](bug-abandoned-epoch-preferred.md) recognized the members of the epoch's roster only by their keys, which a resync replaces.

**Fix.** Their names count too. The abandoned epoch has no block after its first, so no answer is lost with it.

**Cost.** None.

**Test.** The case "resumed with new keys" of `TestEpochOnOneDiskYieldsToTheChainThatItsMembersResumed`.
