# `up` with a dead host took 3 minutes to fail

Found by the developers of release 2 (models).

**Symptom.** Without `--timeout`, `up` kept polling a silent host until its progress timeout.

**Cause.** Its wait lacked the check for a lost host that the other waits have.

**Fix.** It fails once more nodes than it can spare have been on silent hosts for 20 s. With `--timeout` it waits until then.

**Cost.** A script that runs `up` while hosts boot needs `--timeout`.

**Tests.** `TestUpFailsOnADeadHostBeforeItsProgressTimeout` in `internal/operator/cluster`.
