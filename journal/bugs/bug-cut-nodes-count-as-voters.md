# Commands counted partitioned nodes as voters

Found by a model that tested the operator's tools.

**Symptom.** Right after `fault partition n4 n5` on six nodes, an unforced `restart n1 --resync` deleted a key, and the chain stalled until the heal.

**Cause.** The policy relied on the nodes' health, which stays `serving` for some seconds after a cut. `restart`, `drain` and `churn` share that
policy.

**Fix.** It counts only the largest side of the recorded partitions, without nodes that have a one-way cut, a partial cut or total loss. A leaver
shrinks the roster only if it is among them.

**Cost.** A node that is cut from a single peer does not count either, so a safe restart may need `fault heal` or `--force`. Cuts that the tools did
not make still show only through health.

**Tests.** `TestNodesBehindACutAreNoVoters` in `internal/operator/inventory`.
