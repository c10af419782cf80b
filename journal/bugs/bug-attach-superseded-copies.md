# After `attach` with a silent spare, `up` stopped the spare's validators

Found by a model that tested the fix in [bug-repaired-host.md](bug-repaired-host.md), which had caused it.

**Symptom.** An operator attached while the agent of a spare was down. `status` then called two serving nodes stopped, and `up` stopped them and started their stale copies.

**Cause.** `attach` listed the only copy that was reported, and `up` stopped any copy that `network.json` did not list.

**Fix.** The hosts store where a replaced node served last ([bug-spare-displaced.md](bug-spare-displaced.md)). `attach` and the discovery of unlisted nodes skip a stopped copy
on another machine, so the node is listed once the spare answers. A voting copy also overrides a wrong entry at the next `up` or `down`.

**Cost.** None beyond that record.

**Test.** `TestAttachWithASilentSpareListsNoSupersededCopy` in `internal/operator/cluster`.
