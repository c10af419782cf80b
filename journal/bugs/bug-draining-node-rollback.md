# The rollback of a draining node did nothing

Found by a model that followed other testers' leads.

**Symptom.** The drain of a diverged archive node timed out. `restart n0 --to-release default` then exited 0 and left it diverged.

**Cause.** `restart` took every draining node for one that was about to exit, although a drain can wait indefinitely for a copy of its history.

**Fix.** A draining node that is named or matched restarts like any other. A random draw still avoids it.

**Cost.** `restart --all` also restarts the nodes of unfinished drains.

**Tests.** `TestDrainingNodeIsRolledBackByName` in `internal/operator/cluster`.
