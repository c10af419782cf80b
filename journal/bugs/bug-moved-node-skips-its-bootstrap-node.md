# Nodes that had all moved took up to a minute to find each other

Found by a model that searched for the cause of one failure of `TestRestoredDisksFormNoQuorumWithNodesThatWereDown`, which had been put down to a port collision.

**How it showed.** The test restarts three nodes on new ports, each with its predecessor as the bootstrap address. With 24 copies on four cores, 2 of 66 runs had no quorum after 60 s, and others took 20 s.

**Cause.** A starting node's record has a provisional version, which loses against the old record in every peer file. So the bootstrap node answered the first request, but kept the old address, and the requester kept
the bootstrap node's old address too. The requester then claimed its name. If a third node had contacted it by then, it was not isolated, and asked the bootstrap address only by chance: in one round of eight with four nodes, and a settled round lasts 4 s.

**Fix.** The round after a node has claimed its name from a record with another address goes to the bootstrap addresses, like an isolated node's.

**Cost.** Up to five more requests when a node starts at a new address. No message changes.

**Test.** `TestNodesThatHaveAllMovedFindEachOther`: 12 simulated nodes converge within 3 s, and took about 9 s.
