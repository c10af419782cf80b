# A moved network advised a restart for which no flag exists

Seen once by a model that tested migrations. It repeats if the hosts' directories are copied while an evicted node's host is dead.

**Symptom.** Every node stalled, and advised a restart without the dead host's address. The tester got past it only with `recover --force`.

**Cause.** A copied log [waits for its bootstrap addresses](bug-copy-unanswered-peers.md), which is intended. The launcher derives those from the listed nodes, and the reason named no command that changes them.

**Fix.** It names `host remove --force` and `restart --all --force`. On real processes the network then served, without a new epoch.

**Cost.** None.

**Test.** None, since only the text changed.
