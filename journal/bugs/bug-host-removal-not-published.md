# A host's removal reached no other host

Found by the [system test](../system-test.md), in seeds 43846 and 353. It is open.

**Symptom.** `host remove` exited with 0 and a warning while all other hosts, or all but one, were off. Other directories kept the removed host, so their `down --delete` failed.

**Cause.** Directories believe no single host's registry, and one that hosts have missed is sent again only by that directory's next `up`, or its next change of the registry.

**Remedy.** Run `up` in the directory that removed the host.

**Test.** `TestHostRemovalWhileAllOtherHostsAreOffReachesAnotherDirectory` is an expected failure. The seeds apply the remedy after that warning.
