# `recover` activated a rule version that its release lacked

Found by a model that tested the operator's tools.

**Symptom.** Three of six nodes had announced version 3, whose request was waiting. The others lost their disks. After `recover --release default` every node exited as too old, and only the distrusted release could continue the chain.

**Cause.** The new roster consisted of the three that had announced the version, so the epoch's first block put it in force.

**Fix.** That block withdraws a request for a version that its release cannot run.

**Cost.** `rules activate` must be repeated after the next rollout. The named release builds the block, so release 2 as `--release` still makes the mistake. An upgraded agent executes that block first, and `recover` then refuses it and asks for a later release.

**Test.** `TestEpochActivatesNoRuleVersionThatItsReleaseLacks`.
