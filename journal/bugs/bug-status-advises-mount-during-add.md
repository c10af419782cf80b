# `status` advised mounting the disks of nodes that `add` was creating

Found by a model during a run at full size.

**Cause.** Every node without a record on its host got that advice, also one whose command was still running.

**Fix.** Such a node's reason says that a command is creating it.

**Test.** `TestNodeThatIsBeingCreatedGetsNoAdviceToMountItsDisk`.
