# `down` believed the stalest roster

Found by a model that tested [the first fix](bug-down-misses-unregistered-host.md).

**Symptom.** An operator on release 4 added a host with six of nine validators while one listed node was stopped. Later all listed nodes were stopped, and that host was rebooting. Another directory's `down --delete` and `restore` exited 0, and both chains accepted conflicting transfers.

**Cause.** A silent validator counted only if every disk had it in its roster, so one disk from before its join hid it. A test case asserted that rule.

**Fix.** One roster suffices. The validator counts as gone only if more disks lack it than have it, at greater heights. The highest disk alone does not decide, because a node records its roster some seconds after its blocks.

**Cost.** If release 4 deleted a node in another directory, and half of the stopped nodes missed that, `down` names it until an `up` or `--force`.

**Tests.** `TestDownFindsAnUnregisteredHostWhileAllListedNodesAreStopped` and `TestOnlyLaterRostersShowThatAMemberHasLeft`.
