# A host's removal reached no other host

Found by the [system test](../system-test.md), in seed 43846. It is open.

**Symptom.** `host remove` exited with 0 and a warning while all other hosts were off. Other directories kept the removed host, so their `down --delete` failed.

**Cause.** A registry that no host has stored is sent again only by that directory's next `up`, or its next change of the registry.

**Remedy.** Run `up` in the directory that removed the host.

**Test.** `TestHostRemovalWhileAllOtherHostsAreOffReachesAnotherDirectory` is an expected failure. The seeds' checks are unchanged, so a seed can still fail for this reason.
