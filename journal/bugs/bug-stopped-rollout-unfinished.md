# A stopped, half-upgraded network could not finish its rollout

Found by a model that tested the fixes of the operator's tools.

**Symptom.** Three of six nodes were upgraded. After `down`, `restart --release OLD --to-release NEW` waited for a quorum, moved nothing and advised `--force`.

**Cause.** The check that the releases agree started only the selected nodes, which were no quorum and all ran one release.

**Fix.** It starts every stopped node.

**Cost.** The command starts nodes that were not selected.

**Test.** `TestAgreementCheckStartsTheNodesThatHaveMovedAlready`.
