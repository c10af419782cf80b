# `host remove --force` of the only archive node made the others prune its outage's blocks

Suspected by the model that fixed the same mistake in `recover --destroyed`, and reproduced by another.

**Symptom.** The archive's host died under load, and its peers kept the following 142 blocks. Seconds after the forced removal they pruned them, so a new archive node found none.

**Cause.** The command retired the last archive node, and a network without one keeps only its retention.

**Fix.** It first promotes a node on another host, a voter if possible. That includes an archive node which the directory knows only from its peers.

**Cost.** The successor's disk grows from then on, even if the outage has nearly filled it. If no host accepts the promotion, the removal says so and continues.

**Test.** `TestForcedRemovalOfTheOnlyArchivePromotesASuccessor`.
