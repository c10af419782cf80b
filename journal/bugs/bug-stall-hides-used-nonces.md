# `replay --keep-nonces` or `--resume` paid rows twice if it started during a stall

**Found by** a tester (a model), on real processes. Release 4 has it too.

**Symptom.** A renumbered replay had paid a trace. `--keep-nonces` is then refused, but while two of four nodes were down it started, paid every row again after the stall, and exited with 0. After a restore, a `--resume` did the same, or wrote results in which `reconcile` called paid rows absent.

**Cause.** The Go client reports a stalled node's outcome as `pending`, and the look-up of a nonce took that for "unused". So every guard saw an empty history. A stalled node can also lack the blocks that paid the rows.

**Fix.** Such an outcome is a failed read, which is retried. That also covers the refunds of `check`. `--keep-nonces` and `--resume` read their accounts only from a node that reaches a quorum.

A second tester (a model) then got the double payment from another directory. It read a node that trailed by a second and still reported `serving`. So a command now releases its lease with its position, the agents keep the latest for 15 s, and those two replays read at that height or above. That fails only if every agent of the leases restarts within that second. A third noticed by reading that `transfer --nonce` released its lease without a position (`TestLeaseReadsAtTheAnswerOfATransferWithAFixedNonce`).

**Cost.** Those two replays fail, with nothing sent, if no node is `serving` within their first 15 s. That includes a network whose nodes all lag, as at a delay of 1 s on every link, where release 4 went on. A lagging node may trail by more than the agents remember.

**Tests.** `TestUsedNonceIsNotReportedUnusedByAStalledNode`, `TestLeaseReadsAtTheLastAnswerOfAnotherDirectory` and `TestRowsWithNoncesAreNotComparedWithAStalledNodesChain`. `TestGeneratorOnAnAgentIgnoresADroppedEpoch` reached its generator only through this bug. Its node now stalls after the look-ups, and its assertions are unchanged.
