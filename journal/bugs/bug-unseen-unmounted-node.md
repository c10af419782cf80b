# `drain` did not find an unmounted node that another directory had added

Found by the [system test](../system-test.md), in seed 42227.

**Symptom.** After the node's eviction, `drain n4` said that there was no such node.

**Cause.** A directory adopted a node only from the roster or from its record, which was on the unmounted disk.

**Fix.** A command that names a node also adopts it from a host that reports only its name.

**Still open.** If the host is dead or has no trace of the node, nothing names it. Accepting any claimed name was rejected, because `attach` can skip 1,000 names, so a typing error would exit with 0.

**Tests.** `TestDrainOfAnUnmountedNodeThatAnotherDirectoryHasAdded`, and the expected failure `TestDrainOfANodeOnADeadHostThatAnotherDirectoryHasAdded`.
