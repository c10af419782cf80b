# Dead hosts made the owner count as locked out

A model that tested release 4's operator tools found it.

**Symptom.** After a rotation, half of the hosts lost their disks and one came back with its installed credential. `recover` and `up` then started no node.

**Cause.** The check counted every silent host as evidence of another directory's rotation, and its error ended `up`.

**Fix.** It counts only hosts with another credential, and `up` only reports it.

**Cost.** None.

**Tests.** `TestHostsThatLostARotationDoNotKeepUpFromStartingTheOthers`.
