# A validator without a signature check got correct proposers demoted

Found by a model that tested the core. One invalid transfer on such a canary made it accuse every proposer of omission, for as long as it ran. The same payment with a valid signature stayed `pending` there.

**Causes.** A backup can be its own witness, and everybody obeyed a notice without evidence. A holder compared only payments, so it ignored the second signature.

**Fix.** A notice for an omission, or for the silence of a proposer that acknowledges, carries one transfer. Its receivers verify that before they obey. `status` leaves out demotions that at most a fifth of the serving nodes report. A verified copy with another signature replaces the one that a node holds.

**Cost.** One signature check for each validator and notice. A release without the check relays such a notice and obeys it as before.

**Tests.** `TestForgedTransferDemotesNoCorrectProposer`, `TestValidSignatureReplacesAForgedOneOnALenientNode`, `TestDemotionIsListedOnceOverAFifthOfTheNodesReportIt`.

## Still open: `lenient-validators-replace-proposer`

A second such validator believes the notice, and may take over with a valid block. The correct proposer then ranks last for 10 s, as silent. P3 holds in that test, `TestForgedTransferAmongSeveralLenientValidators`.
