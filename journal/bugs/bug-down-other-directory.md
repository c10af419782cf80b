# `down` did not cancel another directory's commands

The manual admitted this.

**Symptom.** Another operator's `restart`, `add` or `churn` started nodes after `down` had returned.

**Cause.** The cancellation was only in one directory's reservations.

**Fix.** `down` records a stop on each agent before it lists the nodes there. The agent then refuses starts for older commands, and those commands fail at their next observation.

**Failed attempt.** Comparing only the ages of the command and the stop missed a request that was delayed on its way. A command now names the stop that the host first reported to it. The ages decide only where the host has reported no node yet.

**Cost.** One more call and one synced file on each host. Agents of release 2 ignore it.

**Tests.** `TestDownCancelsTheCommandsOfAnotherDirectory`.
