# A host's removal reached no other directory

Found by the [system test](../system-test.md), in seeds 43846 and 353.

**Symptom.** `host remove` exited with 0 and a warning while all other hosts, or all but one, were off. Other directories kept the removed host, so their `down --delete` failed.

**Cause.** Directories believed no single host's registry, and one that hosts had missed was sent again only by that directory's next `up`.

**Fix.** Entries are [signed](bug-registry-is-unsigned.md), so one copy counts. Without `--force`, the command exits with 0 only once a host with a node has stored the removal.

**Cost.** While all hosts with nodes are off, `host remove` fails at its last step, and must be repeated.

**Test.** `TestHostRemovalThatSucceedsReachesAnotherDirectory`.
