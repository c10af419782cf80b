# `attach` forgot restored nodes, and `recover` dropped their blocks

Found by a model that tested restored data.

**Symptom.** After `attach`, a recovery ignored two data directories on reinstalled hosts. Their accepted transfers got 404.

**Cause.** `attach` listed only nodes with a record, and the other commands look for restored data only under listed names.

**Fix.** `attach` also lists each directory that holds blocks and has no record, with the archive role from its `archives` file. `recover` refuses beside one that is not listed, as when the data came back after `attach`. It does not adopt the node, because the directory may be a leftover.

**Cost.** One more call to each host in both commands. A new operator directory cannot know that such a node had drained, so it joins again.

**Test.** `TestAttachListsRestoredNodesAndRecoveryRefusesUnlistedOnes`.
