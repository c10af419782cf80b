# A rollout settled a disagreement in favor of the faulty release

Found by a model that tested upgrades and restores.

**Symptom.** `restart --all --to-release candidate` ran under load, with a candidate that accepts overdrafts. An overdraft arrived when two of five
nodes had moved, and the chain stalled, as it should. The rollout then moved the three correct nodes at once and exited 0, and the overdraft was accepted.

**Cause.** The check after a batch looked only for `diverged` nodes, and a stall has none. It took the motionless chain for an idle one, and also passed
on its timeout. The next batch then used the exemption that lets a rollback restart a halted network, which did not ask for the direction.

**Fix.** Every check now ends on a block that the new nodes accept during it. A disagreement, an exit of a new node, or 30 s without a block stops the
rollout. Nodes report a stall only after 4 s, so a repeated command first checks the nodes that have the release already. Nodes that a quorum
on the new release has outvoted are moved only by name. The exemption, in `up --to-release` too, is only for a return to a release that a quorum ran
earlier. `network.json` lists those by name and hash.

**Designs that were dropped.** Remembering each node's previous release fails after a full rollback, when the faulty release is the previous one. The time
at which a release was added says nothing if both were added before the network started.

**What remains.** A bug that no transfer triggers until a quorum runs it decides the chain. A directory that never saw the earlier release in use needs `--force`
to roll a halted network back to it, unless the network was created on that release.

**Cost.** Each batch waits for one more block, which is up to 1 s on an idle chain.

**Tests.** `internal/operator/cluster/rollout_test.go`, and `TestRollbackEndsADisagreementUnderLoad` on real nodes in `internal/verify/e2e`.
