# Timeouts stayed long after a delay had ended

Found by a model that tested the core.

**Symptom.** On five idle validators, the proposer was killed 2 s after a delay of 400 ms on all links was healed. A transfer took 2.0 to 2.6 s in 10 of 12 trials, against 0.5 s without the delay.

**Cause.** The estimate of the round trip falls by 2% for each answer, and an idle node gets about ten a second. Every failover timeout is a multiple of it.

**Fix.** After ten consecutive round trips of under half the estimate, over at least a second, the estimate drops to the slowest of them. It never drops below its initial 100 ms in that way, so the short timeouts of a local network still come gradually. On real processes the transfer then took 0.9 to 1.4 s.

A failure within that second still took up to 2.6 s. Fewer samples alone would not do: a round's answers from a near site arrive before those from a far one, and would pass for the end of a delay.
Six samples over one old round trip left 1 of 60 seeds late. So a roster of up to 20 also caps the estimate at twice the latest round trip of four fifths of its peers, which takes one round. The slowest of 180 seeds then took 1.8 s.

**Cost.** None measured.

**Test.** `TestProposerFailureAfterAHealedDelayKeepsP3`, and `TestProposerFailureAtTheEndOfADelayKeepsP3`.
