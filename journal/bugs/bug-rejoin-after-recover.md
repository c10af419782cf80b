# Empty and far-behind nodes never joined after `recover`

**Found by** two models, which tested storage and restores.

**Symptom.** Nodes stayed `catching_up` with "no sampled peer holds height N". Empty nodes sometimes copied the chain of a stale or diverged node first, and shared its fate.

**Cause.** The only accepted proof that a new epoch extends a chain was a peer's header at exactly that height. A diverged node forgot its verdict when it stopped, and
a node that was behind an epoch offered its blocks to anyone.

**Fix.** An epoch has one chain, so its first height and its parent's epoch decide for every older block whether it was kept. `recover` gives each node these facts.
Nodes also derive them from their history, store them and pass them on (`sync1.epochs`). Without them, a later header suffices if it is the block's child or is still in the block's epoch.
A node offers no chain while it is diverged or below its recorded epoch, and an empty node asks its sample for their recorded epochs before it imports.

**Rejected.** Putting the facts in the replicated state would have changed the snapshot hash, and so needed a new rule version.

**Cost.** One optional peer call. If an earlier release made the recovery and every node has pruned its first block, a node from before it still needs an archive.

**Tests.** `TestStartOfEpochClassifiesAPrunedHeight`, `TestLaterHeaderClassifiesAPrunedHeight`, `TestEmptyNodeImportsNothingFromAnEndedEpoch`,
`TestDivergenceLastsUntilALaterEpochKeepsTheChain`.
