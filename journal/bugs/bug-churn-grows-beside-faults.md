# `churn` beside faults only added nodes

Found by a model that tested the operator's commands on real processes.

**Symptom.** With two of ten nodes killed, three runs of `churn --max-down 0.2` left 16 nodes, one after the other or at once.

**Cause.** The faults used up `--max-down`, so a join was the only action left. Each run added as many nodes as it may, and the next one took that size as its target.

**Fix.** A join above the target needs room for a drain.

**Cost.** While faults use up the limit, `churn` skips every turn. Without faults, a run can still end up to `--max-down` above its first size, so repeated runs drift (`TestRepeatedChurnKeepsTheSize`, an expected failure). Allowing joins only below the target would make them drift downwards.

**Test.** `TestChurnDoesNotGrowTheNetworkWhileNoNodeMayLeave`.
