# `generate` misjudged whether a network had run

Found by a model that tested storage and the operator's tools.

**Symptom.** After an interrupted `generate` and a `down`, it refused a network that had never started. Conversely, it installed a chain on nodes
whose start was missing from `events.jsonl`, as it is after `attach`.

On three hosts, a node that had been wiped got the generated snapshot before the command failed on the others.

**Cause.** Its only evidence was whether the directory's timeline had any event other than the creation.

**Fix.** Only a start counts, and the hosts are asked too. An attached directory refuses while a host is silent.

**Cost.** Two queries of all hosts.

**Tests.** `TestDownIsNoRun`, `TestStartThatTheTimelineLacksIsARun` in `internal/operator/generate`.
