# `recover --release` could not finish beside a read-only host

Found by a model that tested the operator's tools.

**Symptom.** The command failed to move that host's node and advised `--destroyed`, with which it failed in the same way.

**Cause.** Every node on a host that answers had to change its release, also a destroyed one.

**Fix.** That failure is only reported for a destroyed node.

**Cost.** The node keeps its release.

**Test.** `TestDestroyedNodeNeedNotChangeItsRelease`.
