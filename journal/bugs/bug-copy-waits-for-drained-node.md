# Restored hosts waited for a node that another operator had drained

Found by the [system test](../system-test.md).

**Symptom.** All hosts were restored from images of the stopped network. `up` timed out, and every node waited for one silent bootstrap address.

**Cause.** The addresses came from `network.json`, which still listed that node as active. A node with a copied log waits for each of them.

**Fix.** `up` leaves out the nodes that their hosts report as drained.

**Test.** `TestCopiedNodesDoNotWaitForANodeThatAnotherDirectoryHasDrained`.
