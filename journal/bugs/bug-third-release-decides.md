# A third release decided a disputed block without `--force`

Found by a model that tested the fixes of the operator's tools.

**Symptom.** Three of six nodes ran a release that accepts overdrafts, and the chain halted. After `down`, an unforced `restart` moved a fourth node to another release with the same bug. `up` then accepted the overdraft.

**Cause.** A stopped network was checked for a disagreement only if the move gave one release a quorum. Two releases that compute the same result are a quorum together.

**Fix.** While no release has a quorum, every move to a third release is checked too.

**Cost.** Such a move starts the stopped nodes, and needs `--force` if they accept no block.

**Test.** `TestThirdReleaseSettlesNoDisagreementOfAStoppedNetwork`.
