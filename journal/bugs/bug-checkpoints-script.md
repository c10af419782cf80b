# checkpoints.py crashed with three validators

Found in a [short trial](../fault-runs.md#after-the-rewrite-of-the-engine).

**Cause.** Each of the three sites got an archive, so the peak disk use of the other nodes was the maximum of an empty list.

**Fix.** The script keeps one node that is no archive, and refuses a single node. `checkpoints.py --nodes 3` then passed, with 2,400,000 transfers and three kills, all at one checkpoint height.
CI does not run the fault scripts, so that run is its only test.
