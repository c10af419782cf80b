# `recover` recorded its epoch where the node never read it

Found by a model that tested restored data.

**Symptom.** Four of six hosts were reinstalled, and kept `nodes/`. `recover --destroyed` began an epoch without them. They then downloaded the genesis, resumed the old epoch, and accepted the rival of a transfer of the new one.

**Cause.** The lineage file is named after the genesis hash. A host without a genesis used the zero hash, and reported success.

**Fix.** `Local.OpenLineage` takes the hash from the node's configuration, as the node does, and otherwise from the genesis. It fails without both. The error for such a disk names the two files that make it readable, so `--destroyed` is not needed.

**Cost.** None.

**Test.** `TestNodeOnAHostWithoutItsGenesisRecordsTheEpochOrFails`.
