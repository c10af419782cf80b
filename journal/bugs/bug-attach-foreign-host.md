# `attach` failed on a host of an earlier network

Found by a model that tested the operator's tools.

**Symptom.** One listed host had missed `down --delete --force`. `attach` to the next network failed, and advised attaching to the deleted one.

**Cause.** It took the genesis of the first host, and required all others to have it.

**Fix.** It chooses the genesis whose first account matches the seed, and names and skips the other hosts. The message says how to clear such a host.
Reading this code also showed that attaching again dropped the directory's reserved epoch and release history; it keeps them now.

**Cost.** None.

**Tests.** `TestAttachSkipsAHostOfAnEarlierNetwork`, `TestAttachingAgainKeepsTheReservedEpoch` in `internal/operator/cluster`.
