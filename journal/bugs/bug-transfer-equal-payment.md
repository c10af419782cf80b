# `transfer` could take another client's equal payment for its own

Found by a model's review of the project's notes, and reproduced by the model that fixed it.

**How it showed.** A failover alone did not show it (0 of 6), because `transfer` compares the signature in the block with its own. With a
failed write to `leases/` just after the answer, it reported the other client's payment and exited 0 in 6 of 6 runs.

**Cause.** An error in recording the height or clearing the pending file returned the receipt before the comparison. The comparison was also
skipped for `insufficient_funds`, and passed if the block lacked the transfer.

**Fix.** Every receipt that used the nonce is compared. A block without the transfer is a failed read, which ends in exit status 3.

**Nodes of release 1.** They report neither signatures nor `already_known`, and the first fix passed a block without signatures. On real nodes, 8 commands and 8 rivals
then reported 16 payments, and made 8. A block's ID covers its signatures, though, and the operator has every account's key. So `transfer` rebuilds the block with deterministic signatures,
tries both its own and the deterministic one for its payment, and searches the proposer's position, the only other field that the API omits. The same run now makes 16 payments.
If neither yields the ID, the exit status is 3.

**Rejected.** Exit status 3 for every block without signatures would disable `transfer` until the upgrade. A random nonce opens a gap each time, which that release later expires.

**Cost.** One more block read for a transfer without funds. On release 1, one signature for each transfer in the block, and exit status 3 if the block has a roster change or
another randomized signature, such as that of a simultaneous `transfer`.

**Tests.** `ledgerclient/nonce_race_test.go`.
