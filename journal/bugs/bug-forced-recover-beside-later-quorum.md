# `recover --force` forks a quorum that joined after the images were taken

Found by a model that tested recent fixes, on real processes.

**Symptom.** A quorum of an earlier roster is restored from images, while validators that joined later continue the chain. `recover --force` begins an epoch beside them, and the two chains accept different transfers for one nonce.

**Cause.** An image keeps the node's key, so the disks count as a quorum of the roster that they know. `mayMissValidators` concludes that no validator can have joined without them, and skips `contactPeers`. `checkPlan` draws the same conclusion about listed validators on silent hosts.

**Fix.** Before an epoch starts on a quorum of disks whose nodes were not running, `searchWithoutQuorum` runs some of them for 6 s. The later validators call them, and the existing refusals apply. The started nodes are no quorum of any known roster, even with the members that could not be stopped. Calling `contactPeers` instead would start a quorum, which could accept blocks on the old release before the operator has confirmed the plan. The search is skipped if the plan is refused already, so it can only add a refusal.

**Regression.** A model that tested the fix found that three of five nodes are a quorum under release 1, so a declined plan had accepted blocks. The search now runs at most half of a roster.

**Checks.** One run each on real processes. The reproduction ends with "a quorum may still be running". After a declined plan, the next plan has the same height and roster, also on release 2. `--release` still moves nodes off a release that exits at each start.

**Cost.** Such a recovery takes about 6 s longer, or 20 s if the nodes crash at their start, and reads the disks twice. The started nodes run their old release, and may write to their disks before the prompt.

**Still open.** The known issue `forced-recover-beside-later-quorum`, if the later validators are silent: the images then equal the disks of a network that was merely stopped. It also remains if they do not call the started nodes in time, or if a single started node could complete a quorum, so that none is started. `checkPlan` still ignores listed validators on silent hosts that the images do not know.

**Test.** `TestForcedRecoverOfImagesStartsNoEpochBesideARunningQuorum`, `TestSearchForValidatorsStartsNoQuorum`, and the expected failure `TestForcedRecoverOfImagesStartsNoEpochBesideASilentQuorum`.
