# `up` did not start members whose host had missed their drain

Found by a model that tested the operator's tools.

**Symptom.** Two nodes were drained by eviction while their host was off. It returned, and they joined again. After another drain and a `down`, `up`
started three of five members, and only `recover` ended the stall.

**Cause.** Such a node counted as present only while it had a process.

**Fix.** It counts as draining until its own host has the drain's marker. `up` starts it with the order to leave, so it votes until the roster no
longer needs it.

**Cost.** None.

**Tests.** `TestUpFinishesADrainThatTheHostMissed` in `internal/operator/cluster`.
