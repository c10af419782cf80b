# `recover --release` left the chain to a faulty release

**Found by** a model that tested restores.

**Symptom.** The only survivor was a canary that accepts overdrafts. After `recover --release default` it was the whole roster and accepted one, and the five correct nodes diverged.

**Cause.** The named release only verified the undecided blocks. Nodes moved to it only if their peer protocol differed.

**Fix.** A new epoch moves every reachable node to the named release, and the plan lists them. Moving only the survivors is not enough: two canaries
that rejoin a roster of one are its quorum.

**Cost.** A rollout has to be repeated after a recovery.

**Test.** `TestRecoverKeepsTheBlocksOfANodeStartedByHandAndMovesToTheNamedRelease`.
