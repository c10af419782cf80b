# `status` advised mounting the disks of nodes that `add` was creating

Found by a model during a run at full size.

**Cause.** Every node without a record on its host got that advice, also one whose command was still running.

**Fix.** Such a node's reason says that a command is creating it, and names the remedy if that fails. The first fix omitted the remedy, although a process such as `run` can outlive its failed `add`. `TestStatusNamesTheCommandThatFinishesAFailedAdd` caught that.

**Test.** `TestNodeThatIsBeingCreatedGetsNoAdviceToMountItsDisk`.
