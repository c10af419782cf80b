# A stall over a signature was not reported as a disagreement

Found by a model that tested releases with a wrong signature check.

**How it showed.** Two of five nodes checked no signatures, and one forged transfer stopped the chain. `status` named no cause, and the rollback was refused without `--force`.

**Cause.** The engine reported a disagreement only for a block with another result, and the commands depend on that report.

**Fix.** Any rejected block counts, except one of an unknown rule version. A block that cannot be decoded at all is still only counted as malformed.

**Cost.** The status's `disagreement` has a new optional field, `cause`.

**Test.** `TestStallOverASignatureIsReportedAsADisagreement` in the simulator.
