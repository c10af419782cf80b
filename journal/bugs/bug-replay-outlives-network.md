# `replay` went on after `down --delete`

Found by a model that tested the operator's tools, and reproduced on real processes.

**Symptom.** It ran to its end, and failed with an error of `mkdir`. After a new `up` in the directory, it sent to the new network, reported thousands of wrong answers, and wrote to that network's `leases/`.

**Cause.** A replay outlasts `down` on purpose, and nothing told that from a deletion.

**Fix.** It compares the directory's genesis with its own every second, and ends with "the network was deleted while the command ran". Every command makes that check before it locks `leases/`.

**Cost.** Two reads of the genesis a second.

**Test.** `TestRunEndsWhenItsNetworkIsDeleted`.
