# A killed rollout delayed the rollback by 3 minutes

Found by a model that tested the fixes of the operator's tools.

**Symptom.** After SIGKILL during a batch, the next restart waited although every node served.

**Cause.** The batch's announcement stayed on its host until it expired.

**Fix.** `network.json` lists each announcement with its process, and the next command withdraws those whose process has exited. Another directory cannot tell a dead process from a suspended one, so it still waits for the expiry.

**Cost.** Two writes of `network.json` for each batch on a network with agents.

**Tests.** `TestAnnouncementOfAKilledCommandIsWithdrawn`.
