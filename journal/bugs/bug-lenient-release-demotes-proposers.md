# A validator without a signature check got correct proposers demoted

Found by a model that tested the core. One invalid transfer on such a canary made it accuse every proposer of omission, for as long as it ran. The same payment with a valid signature stayed `pending` there.

**Causes.** A backup can be its own witness, and everybody obeyed a notice without evidence. A holder compared only payments, so it ignored the second signature.

**Fix.** A notice for an omission, or for the silence of a proposer that acknowledges, carries one transfer. Its receivers verify that before they obey. `status` leaves out demotions that at most a fifth of the serving nodes report. A verified copy with another signature replaces the one that a node holds.

**Cost.** One signature check for each validator and notice. A release without the check relays such a notice and obeys it as before.

**Tests.** `TestForgedTransferDemotesNoCorrectProposer`, `TestValidSignatureReplacesAForgedOneOnALenientNode`, `TestDemotionIsListedOnceOverAFifthOfTheNodesReportIt`.

## Several such validators

A second such validator believes the notice, and may take over with a valid block. The correct proposer then ranked last for 10 s, as silent.
Since [the one failure detector](../failure-detector.md), a takeover without a valid notice demotes nobody. That passed 40 seeds, and we closed the issue too early: a later build failed in seed 22. There the lenient backups' rival blocks kept the proposer from proposing, and a correct backup found it late.
Demoting and fencing the sender of a notice with an invalid signature only moved the first failure to seed 63, and is not in the code. P3 holds in that test, `TestForgedTransferAmongSeveralLenientValidators`.

**An attempt, undone.** A validator that had refuted a notice did not demote its target for a takeover within 32 blocks. The first failing seed moved from 2 to 16, where a correct backup accused the proposer itself.
Lenient validators drop the blocks of a proposer that they have fenced, also those that they should relay, so its blocks can really be late.

**Fix.** For 2 s after a validator has refuted a notice, it neither sends nor obeys a notice for lateness. Excusing only that notice's target failed at seed 76, where its successor was accused.
300 seeds pass, with a slowest transfer of 1,256 ms. A lenient backup can still take the role with a valid block, as any backup can, but nobody is demoted for that.
**Cost.** In those 2 s a proposer that really fails is replaced without a fence.
