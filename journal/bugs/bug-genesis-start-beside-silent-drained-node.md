# `recover --force` started from the genesis beside a silent drained node

Found by a model that tested the operator's tools.

**Symptom.** Every active node was wiped, and the host of a drained archive node did not answer. `recover --force` exited 0 with an empty chain, although that disk held all blocks.

**Cause.** `recover` read a drained node only if its host reported files, so silence counted as no files.

**Fix.** A drained node is skipped only if its host reports that it has no record, or `--destroyed` names it. Otherwise its disk is listed as unreadable. A start from the genesis also needs an answer from each host without listed nodes, since it may hold an unlisted copy.

**What is left.** If another disk holds a block, the confirmation lists a silent drained disk as lost, and `recover` does not refuse. That is no bug: [step 1](../../docs/recovery.md#recover-from-the-loss-of-disks) counts an unreachable disk as lost, and a drained node cannot vote for a second chain.

**Cost.** A dead host must be named with `--destroyed` for that start.

**Tests.** `TestDrainedNodeOnASilentHostIsAnUnreadDisk`, `TestNoStartFromTheGenesisBesideASilentHost`.
