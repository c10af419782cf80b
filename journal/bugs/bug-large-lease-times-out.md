# A large trace ignored another operator's lease

Found by a model that tested rehearsals on real processes.

**Symptom.** A trace of 3,000,000 scattered rows took the nonces of a running replay, and 20 payments were lost. With nonces, it was refused as if no agent were running.

**Cause.** Its 30 MB of account ranges did not arrive within the 1.5 s of a call, and a timeout counted as an agent that is down. Each renewal sent them again.

**Fix.** An agent is down only if it also fails a small probe. One that answers the probe gets 15 s, and is then an error. Both timeouts grow by 1 s for each MiB of the request. A renewal sends only the ID, unless the agent lacks the lease.

**Cost.** A silent agent delays a large trace by that added time, for each call. An agent of release 4 still gets the whole lease every second. A more compact encoding was left out, since those agents could not read it.

**Test.** `TestSlowAgentIsNotTakenForOneWithoutAConflict`, `TestLeaseIsSentAgainOnlyToAnAgentThatLacksIt`.
