# `attach` lost the retention of `restart --all --retention`

Found by a model that tested storage and the operator's tools.

**Symptom.** Nodes that an attached directory added kept 512 MiB of history in place of 64 MiB.

**Cause.** The new value went only to `network.json`.

**Fix.** It goes to every host's settings, with the time of the change. `attach` and `add` take the newest value that a host has.

**Cost.** The optional field `retention_set_at_unix_ms` in the settings.

**Tests.** `TestEveryDirectoryAddsNodesWithTheLatestRetention` in `internal/operator/cluster`.
