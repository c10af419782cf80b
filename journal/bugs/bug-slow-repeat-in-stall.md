# A repeated `transfer --nonce` took 7 s in a stall

Found by a model that tested payments.

**Symptom.** With a quorum paused, repeating an accepted transfer took 7.0 s instead of release 2's 2 s. A shorter `--timeout` reported it as pending.

**Cause.** Three waits for the paused nodes ran in sequence: a probe (2 s), the Pool's wait [before it believes a stalled node](bug-answers-from-dropped-epoch.md) (3 s), and a second probe for the epoch (2 s).

**Fix.** The Pool opens before the probe, and is replaced if the probe finds a later epoch. The second probe is omitted if the answering node is still at its probed height.
The case `repeat-in-stall` of `scripts/faults/payments.py` takes 3.1 to 3.2 s. The Pool's 3 s stay, since they prevent a wrong answer.

**Cost.** The Pool connects twice in the first command after another directory's recovery.

**Test.** `TestRepeatInAStallOverlapsItsWaits` allows one attempt of 3.5 s on a fake clock, and fails without either half of the fix. `TestRepeatedTransferIsAnsweredSoonBesideAPausedQuorum` checks the answer on real processes, in one attempt with the default timeout.
On the real clock, 3.5 s left a loaded machine only 0.3 s, and retrying the command for 60 s was a weaker check.
