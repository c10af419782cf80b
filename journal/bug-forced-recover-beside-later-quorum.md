# `recover --force` forks a quorum that joined after the images were taken

Found by a model that tested recent fixes, on real processes.

**Symptom.** A quorum of an earlier roster is restored from images, while validators that joined later continue the chain. `recover --force` begins an epoch beside them, and the two chains accept different transfers for one nonce.

**Cause.** An image keeps the node's key, so the disks count as a quorum of the roster that they know. `mayMissValidators` concludes that no validator can have joined without them, and skips `contactPeers`. `checkPlan` draws the same conclusion about listed validators on silent hosts.

**Fix.** None was tried. Calling `contactPeers` in every forced recovery is not safe: it would start a quorum, which could accept blocks in the old epoch, on the old release, before the operator has confirmed the plan.

**Test.** The expected failure `TestForcedRecoverOfImagesStartsNoEpochBesideARunningQuorum`, for the known issue `forced-recover-beside-later-quorum`.
