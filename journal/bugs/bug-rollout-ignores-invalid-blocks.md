# A rollout ignored a canary that proposed invalid blocks

Found by a model that tested faulty releases, after the [first fix of the rollout](bug-rollout-through-disagreement.md).

**Symptom.** A canary without a signature check held a forged transfer, and `status` said that it had proposed an invalid block. An unforced rollout of its
release went on until the release had a quorum, and the forged transfer was accepted.

**Cause.** A release that accepts too much reproduces every accepted block, so its nodes neither diverge nor stall. The rollout did not read the other nodes' demotions.

**Fix.** The rollout stops if a node on another release has demoted a node on the new one for an invalid block, unless that block is from before the node moved. Demotions
expire after a minute, so `network.json` remembers the release until no node runs it.

**Limit.** As with a ledger bug, the rollout sees only what transfers trigger while a canary runs. [A later fix](bug-invalid-proposals-forgotten.md) covers blocks that are over a minute old.

**Cost.** A release that is meant to accept more needs `--force` once it has proposed such a block.

**Test.** `TestRolloutStopsForACanaryThatProposedAnInvalidBlock` in `internal/operator/cluster`.
