# `recover` refused a network whose keys were replaced at height 0

Found by a model that tested the operator's tools, on real processes.

**Symptom.** A one-node network was restored from a copy before its first block. The node took a new key and stalled, and `recover --force` was refused.

**Cause.** An empty node was never a survivor.

**Fix.** With `--force`, the empty nodes start an epoch on the genesis, if every disk was read and none holds a block. It is no default, because the disks cannot show that no block ever existed.

**Test.** `TestForcedRecoveryStartsFromTheGenesisIfEveryKeyWasReplacedAtHeight0`.
