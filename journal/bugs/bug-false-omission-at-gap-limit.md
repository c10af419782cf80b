# One account at its gap limit got healthy proposers demoted

Found by two models, which tested clients and histories. With one account that opened a gap for each that it closed, a proposer was demoted about once a second.

**Cause.** A collector judged a promised transfer by its nonce's state after the block. The proposer had rightly skipped it, and the same block then closed a gap.

**Fix.** `isOmittedFromTip` accuses only if the nonce was usable at every position of the block: the account had room for as many gaps as the block could have closed, or the nonce was next to one that an earlier block had used. Collectors and backups use the same rule. A twin: the proposer set a skipped transfer aside for 1 s, in which a backup could find it silent. It now looks again after one block interval.

Excusing every transfer that opens a gap would be simpler, but a faulty proposer could then omit sparse nonces for a whole term.

**Cost.** An omission of a gap-opening transfer near a limit goes unreported. The transfer is still sent again.

**Tests.** `TestProposerIsAccusedOnlyIfTheNonceWasUsableThroughoutItsBlock`, `TestProposerHasWorkAfterItsBlockMadeASkippedTransferUsable`.
