# Stopping the network bypassed the check for a disagreement

Found by a model that tested the fixes of the operator's tools.

**Symptom.** Two releases had stalled the chain, and a rollout was refused. After `down`, `up --to-release` moved every node to the faulty release and exited 0. In our runs that release dropped the disputed block, which a correct node had proposed.

**Cause.** Only running nodes report a disagreement, and a move of no running node counted as a rollback.

**Fix.** Before stopped nodes with several releases give one of them a quorum, `up` and `restart` start them unchanged and wait for a new block. Rollbacks and changes of the peer protocol are exempt.

**Cost.** One more start, of a few seconds. If the old release cannot run, the move needs `restart --force`, as the error says.

**Tests.** `TestStoppingTheNetworkSettlesNoDisagreement`.

**Open.** `up --to-release` makes that start even if most nodes have the target release already, so the last one briefly runs its old release. Skipping it when the target has a quorum of the
listed nodes is unsafe: a stopped network does not show its roster, and [evicted nodes would count](bug-release-quorum-counts-evicted.md). `TestUpMovesTheLastStoppedNodeWithoutStartingItsOldRelease` is an expected failure.
