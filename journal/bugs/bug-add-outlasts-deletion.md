# Another directory's `add` started a validator after `down --delete`

Found by a model that tested [the fix for spare hosts](bug-down-misses-spare-host.md).

**Symptom.** An `add` that was suspended during another directory's `down --delete` installed the genesis again and started a validator. `restore` was then refused, or the restored network got a node of the earlier epoch. After a plain `down`, a delayed request could start a spare host's first node.

**Cause.** The deletion removed the time of the stop, and only a start checked that time. A host without nodes never reported it, so the command could send only its own age, which a delay makes too low.

**Fix.** The time outlasts the deletion. A host reports it in its description, and checks it before it installs a genesis or creates a node.

**Cost.** Two small files stay in an agent's directory. Three messages have a new field, which release 4 ignores.

**Test.** `TestCommandFromBeforeADeletionLeavesNothingOnAHost`.
