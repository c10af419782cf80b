# Release 1's `recover` quarantines an upgraded chain (open)

Found by a model that tested backups and recovery.

**Symptom.** Somebody runs the binary of release 1 with `recover` on a stopped one-machine network that has been upgraded. Before it asks anything, it moves every
node's key, log and history to `quarantine/`.

**Cause.** Release 2 changed the blocks but raised none of the format versions that release 1 checks, so release 1 takes the blocks for damage.

**Attempts.** No code of this release runs in that command, so only a file can stop it. I compared what the two earlier releases read on the way: `network.json`, the node's
record, the locks, and the store's file names and frames. Everything that release 1 refuses there, release 2 refuses too. Raising a version would therefore end
rollbacks to release 2, which are far more common than this mistake.

A second model looked for a JSON field that only release 1 decodes, where a value of the wrong type would stop release 1 alone. `network.json` and the node's record have none: release 2 kept every field.

A third model compared the two releases' code from the command to the log's replay. Release 1 refuses only one thing more there, some genesis parameters, and the genesis of an existing chain cannot change.

**State.** The answers are no longer lost, because this release's `recover` copies the blocks from the quarantined logs: 20 of 20 transfers were readable afterwards.
Older blocks come from [the quarantined history](bug-release1-restart-loses-history.md). Delete release 1's binary after the upgrade.

**Test.** `TestRelease1sToolsRefuseANetworkOfThisRelease` in `internal/operator/cluster` is expected to fail. It checks the versions.
