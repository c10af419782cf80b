# Two operators added one node

Found by a model that tested release 4 on real processes.

**Symptom.** `add` and `add --archive` both printed n5 and exited 0. The second directory listed n5 as an archive node, so its drain of the real one never ended.

**Cause.** Each read the counter of names seconds before it stored the next value.

**Fix.** The hosts [grant each name once](../host-registry.md), at the cost of two rounds of calls.

**Test.** `TestCommandsAccountForTheWholeNetwork`.
