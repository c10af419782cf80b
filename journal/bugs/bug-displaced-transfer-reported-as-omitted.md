# A healthy proposer was demoted for omitting a transfer that it had displaced

Suspected by the model that added [displacement](bug-full-pool-delays-spread-run.md), and reproduced on six nodes by a model that tested it.

**Symptom.** With `--proposers 3` and a full pool, an account at its gap limit closed five gaps while another account displaced its lookahead. A proposer was demoted for leaving out acknowledged transfers,
in four of four runs with 29 rounds in all. Before displacement, 45 rounds had no demotion.

**Cause.** A collector took every acknowledgement as a promise, and a racing proposer's promise also holds for its later blocks. The proposer had dropped the waiting transfer before it became usable.

**Fix.** A collector records whether a transfer was outside its nonce window when it was sent or acknowledged. If a block omits such a transfer, the collector sends it again instead of reporting the proposer.
The transfer is usable by then, so the next promise is binding.

**Rejected.** Without any promise for such a transfer, the collector would not look at it until its inclusion timeout, and would then copy it to the backups as late.

**Cost.** A proposer that does omit such a transfer is reported one block later.

**Test.** `TestProposerIsAccusedOfOmittingAWaitingTransferOnlyAfterAResend`.
