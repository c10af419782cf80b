# `recover` started the network after another operator's `down`

Found by the [system test](../system-test.md), in seed 680 with the default verification.

**Symptom.** `down` exited with 0. A `recover` that had begun 0.14 s before it, in another directory, then started all nodes.

**Cause.** `recover` stops the nodes itself, and then ignored every stop up to that moment, since a host stored only the time of the last one.

**Fix.** A host also stores the time of the last `down`, in `nodes/down-at`. A command is canceled once that differs from the first value that it has seen.

**Cost.** One more small write on each host for `down`. Agents of earlier releases store no such time, so the race remains with them.

**Test.** `TestDownCancelsARecoveryThatIsStoppingTheNodes`.
