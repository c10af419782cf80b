# `audit` expected a node with a one-way cut to resume

Found by a model that tested the verdicts on real processes.

**Symptom.** n4 had a lasting one-way cut, and was also in a short partition. 30 s after that heal, P4 failed with "n4 is still at height 1".

**Cause.** The check required that the network was available, which it is with one of five nodes down, and ignored the node's own link.

**Fix.** The 30 s count from the end of the node's last slow link or partial cut.

**Cost.** None.

**Test.** `TestNodeWithALinkFaultNeedNotResume`.
