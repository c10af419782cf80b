# `audit` took a wiped node for a possible holder of lost blocks

Found by a model, and reproduced by another on real processes.

**Symptom.** The archive node and another node were wiped, and only the first was started again. `audit` exited 3 and advised starting the other, instead of failing P1.

**Cause.** Every node without an answer counted as a possible holder.

**Fix.** A stopped node whose host reports an empty data directory holds no block. If it is the only archive node, the verdict stays incomplete, because only an archive node names the evicted nodes.

**Cost.** None.

**Test.** `TestWipedNodeStoresNoBlock`.
