# A stopped verifier got a running proposer demoted

Found by a model that traced seed 465 of the [system test](../system-test.md). It needs `--verify budgeted` and a rate above the budget.

**Symptom.** A validator was killed, and 360 ms later a backup demoted the healthy proposer. That one handed over to the killed validator.

**Cause.** The backup counted the proposer's lateness from a transfer's arrival in its own pool, although the transfer waited for verdicts for up to 400 ms there, and as long again at the proposer.
And the killed validator's offer expired only with further blocks.

**Fix.** The deadline for a block counts from the end of that wait. The backup probes the proposer meanwhile, so a dead one is found as early as before.
An offer expires 300 ms after the next one was due: at a new tip, or before a notice.

**Cost.** A proposer that acknowledges probes and proposes nothing is demoted later, by the backup's wait for verdicts, which is usually one round trip. The idle interval of 1 s bounds that.

**Tests.** `TestWaitForAStoppedVerifierDemotesNoProposer` and `TestOfferExpiresWhileNoBlockIsProposed`.
