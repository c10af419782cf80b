# `host remove` deleted the operator's genesis

Found by a model that tested the operator's tools.

**Symptom.** An agent ran in the operator's directory, which is the default of both. After `host remove` of that host, `status`, `up` and `add` failed.

**Cause.** The agent deleted `genesis/`, which the two share.

**Fix.** A host keeps the genesis while its directory has a `network.json`. `down --delete` in that directory removes it.

**Cost.** None.

**Test.** `TestHostRemovalKeepsTheGenesisOfAnOperatorInTheSameDirectory` in `internal/operator/cluster`.
