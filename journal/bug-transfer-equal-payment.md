# `transfer` could take another client's equal payment for its own

Found by a model's review of the project's notes, and reproduced by the model that fixed it.

**How it showed.** A failover alone did not show it (0 of 6), because `transfer` compares the signature in the block with its own. With a
failed write to `leases/` just after the answer, it reported the other client's payment and exited 0 in 6 of 6 runs.

**Cause.** An error in recording the height or clearing the pending file returned the receipt before the comparison. The comparison was also
skipped for `insufficient_funds`, and passed if the block lacked the transfer.

**Fix.** Every receipt that used the nonce is compared. A block without the transfer is a failed read, which ends in exit status 3.

**Attempts and limits.** **Open on nodes of release 1.** They report neither signatures nor `already_known`, so both clients see identical
answers whoever paid. Refusing there would disable `transfer` until the upgrade, and a random nonce opens a gap each time, which that
release later expires. The known issue is `equal-payment-on-release-1`.

**Cost.** One more block read for a transfer without funds.

**Tests.** `ledgerclient/nonce_race_test.go`. Its test for release 1 is an expected failure.
