# After `--verify shared`, release 4 added nodes that could not start

A model that tested the core suspected it from the code. An end-to-end test reproduced it.

**Symptom.** After `up --verify shared` and a rollback of the nodes and the commands, release 4's `add` failed, because its new node exited.

**Cause.** [The earlier fix](bug-rollback-after-verify-shared.md) kept the mode out of `node.json`, but not out of the network's settings. Release 4 copies it from there to a new node, and then refuses it.

**Fix.** The settings store that mode as an empty `verify` with a nonzero `verify_set_at_unix_ms`. Release 4 never wrote that pair, keeps it, and reads it as the mode of the genesis. It costs nothing.

**Test.** `TestNetworkOfRelease4KeepsVerifyAllAndRollsBackFromShared`.
