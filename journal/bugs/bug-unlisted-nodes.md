# `down`, `up` and `status` missed nodes that the directory did not list

Found by a model that tested the operator's tools.

**Symptom.** After another operator had added five nodes to three, `down` exited 0 while the five kept accepting transfers. `up` started three of
eight, and `status` then advised `recover`. After an `attach` with the archive's host off, `status` denied that there was an archive, and
`host remove` forgot that host without `--force`.

**Cause.** Hosts were asked only about listed names, and hosts without such names not at all. Other nodes were found only through the roster of a running node.

**Fix.** An observation of the whole network asks every host that may hold validators for all its nodes, and records those that have run. A silent
host is reported even if no node is listed there, and may hold the archive. `down` exits with status 3 for such a host, and for members on a
host that the directory lacks. The advice says that disks are lost only if all members are accounted for.

**Cost.** A dead host without nodes now delays a command's first observation as one with nodes does, and makes `down` exit 3 until it is removed.

**Tests.** `TestDownAndUpCoverAnotherOperatorsNodes` and `TestSilentHostWithoutListedNodesMayHoldTheArchive` in `internal/operator/cluster`.
`TestDownExitsUncheckedIfAHostWithoutListedNodesIsSilent` was [added later](../regression-tests.md).
