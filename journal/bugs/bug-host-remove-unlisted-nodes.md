# `host remove` deleted validators without a drain

Found by a model that tested the operator's tools.

**Symptom.** An unforced `host remove` exited 0 and deleted the only archive node. Either another operator had added that node, or the
hosts file named its agent twice, by address and by name, and the second entry was removed.

**Cause.** The command drained the nodes that `network.json` listed under that address, and the agent then deleted all the nodes that it had.

**Fix.** The command first [records every node that the agents hold](bug-unlisted-nodes.md), so it drains them all. The agent refuses an unforced
uninstallation while any node has not drained, or [has the only copy of a block](bug-starting-archive.md). Creation refuses two entries with one host ID,
and `attach` keeps the first. On a network that has such a pair, removing one entry moves its nodes to the other and deletes nothing.

**Cost.** Machines that were cloned with an agent's `host-id.json` are now refused at creation, and not only by later commands.

**Tests.** `TestHostRemovalDrainsAnotherOperatorsNodes` and `TestHostUnderTwoAddressesKeepsItsNodes` in `internal/operator/cluster`, and
`TestUnforcedUninstallKeepsAnUndrainedNode` in `internal/operator/host`.
