# A node that missed a recovery still gave final answers

Found by a model that tested the clients.

**Symptom.** `recover` could not reach the node with the longest chain. Its API returned, and it stayed `stalled` in epoch 0. `replay` then exited 0 with 1,000 transfers accepted and 924 paid, and 9 of 300 runs of `transfer --nonce` paid nothing. Exports, `reconcile`, `balance`, `explain` and the dashboard reported its dropped blocks, and `audit` appended them to its reference chain.

**Cause.** The dropped transfers' nonces are unused in the new epoch, so new payments reuse them, and that node answers from its own blocks. [An earlier fix](bug-read-from-dropped-epoch.md) compared epochs only among the answers to one probe.

**Fix.** No answer counts from a node that does not serve and is below the greatest known epoch. The commands know the announced epoch, the epochs in `height.json`, and those that other nodes state. `inventory.EpochFilter` applies the rule to reads. The Pool applies it to each outcome and resends the transfer. A new Pool believes no stalled node until it has tried its other endpoints.

Serving nodes are exempt. Otherwise one faulty node that states a false epoch, or a whole network restored from before a recovery, would stop every client.

Releases 1 and 2 state no epoch, so a probe reads it from their last block. Where that is impossible after a recovery, a Pool ignores their stalled nodes, and reads ignore them while another node serves. If neither the directory nor any status has the epoch, a user's Pool cannot tell: that is the known issue `dropped-answers-in-unstated-epoch`.

**Rejected.** Ranking such a stream as unusable would keep its node from checking signatures, and an invalid transfer needs refusals from over half of the Pool's nodes.

**Cost.** A stalled node's answer to a repeated transfer can take about 3 s longer if another endpoint hangs. Blocks that only such a node stores count as pruned, even below the fork.

**Test.** `TestPoolIgnoresOutcomesThatARecoveryMayHaveDropped`, and `epoch_test.go` in `ledgerclient` and `audit`.
