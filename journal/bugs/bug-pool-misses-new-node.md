# A `Pool` missed a new node and then lost all others

It was the known issue pool-misses-new-node.

**How it showed.** A node joined, and within 10 s all nodes that the `Pool` knew left their addresses without draining. The `Pool` then waited until `SetEndpoints`.

**Cause.** With two or more working nodes, it read `GET /v1/network` only every 10 s.

**Fix.** It reads the list every second while it has fewer than 32 working nodes, as it already did with one. That removes the second interval.

**Limit.** The window is now 1.25 s, and cannot be 0: a `Pool` can learn an address only from a node that still answers.

**Cost.** One read a second for each `Pool`, instead of one in 10 s. It also dials a listed node that it cannot reach that often.

**Test.** `TestPoolFindsANewNodeAfterAllKnownNodesHaveMoved`.
