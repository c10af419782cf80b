# A rolling upgrade from release 4 published no registry

**Found by** a model tester, on real processes.

**Symptom.** One operator added hosts on release 4, upgraded the network and drained the original nodes. The other operator's
`down --delete` exited 0 beside four validators, and `restore` gave a second chain.

**Cause.** Only `up` and `add` registered hosts. Without a registry or a running listed node, nothing named the new hosts.

**Fix.** `restart --to-release` publishes the registry first, which costs one observation. A shutdown also fails if every listed node has drained.

[A later fix](bug-down-misses-unregistered-host.md) covers listed nodes that are only stopped.

**Tests.** `TestUpgradePublishesTheHostsOfAnEarlierRelease`, `TestDownFailsIfAllListedNodesHaveDrained`.
