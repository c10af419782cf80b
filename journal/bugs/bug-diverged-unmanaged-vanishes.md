# A diverged, hand-started node vanished at its eviction

Found by a model that tested verdicts and reports.

**Symptom.** The node still ran and reported `diverged`, but `status` and the Prometheus targets omitted it, and `audit` passed.

**Cause.** Commands find such a node through the roster, and a diverged one never rejoins.

**Fix.** They also probe the unmanaged nodes that the directory has recorded, and list an evicted one for as long as it answers as `diverged`.
`network.json` keeps those in `diverged_nodes`, apart from the members for which `recover` waits.

**Limit.** A directory that ran no command while the node was a member never learns of it.

**Test.** `TestEvictedUnmanagedNodeIsListedWhileItIsDiverged`.
