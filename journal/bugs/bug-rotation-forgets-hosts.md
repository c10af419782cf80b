# A rotation missed another operator's hosts

Found by a model that tested release 4 on real processes.

**Symptom.** On a stopped network, `credential rotate` exited 0 and deleted the earlier authority. That still controlled the missed hosts, and the network no longer started.

**Cause.** The rotation knew only its own directory's hosts, and a stopped network gave no roster.

**Fix.** Each change of the credentials first follows the [registry](../host-registry.md), which costs one observation. An agent's validator that only the last roster names counts as lagging.

**Test.** `TestRotationOfAStoppedNetworkReachesTheHostsOfAnotherOperator`.
