# A silent peer delayed the retry at a busy archive

Found by seed 51191 of the system test. It failed there once, and in one of four repetitions.

**Symptom.** Five seconds after `fault kill n7`, a resent batch of pruned transfers got HTTP 503: "other peers are downloading from it". The archive was idle for nearly all of the look-up's 3 s.

**Cause.** No slot leaked. A burst of the batch's own downloads exceeded the archive's four slots for an instant, and three were refused. Each such look-up went on to the other peers, the killed one among them.
`FindNonceUse` retried only after an attempt had ended, and an attempt waits for all of its calls. In a trace, one attempt took 2.5 s and the other two took until their deadline.

**Fix.** `askPeersForUse` retries a busy peer whenever the stagger time passes without a reply. The retry goes through the throttle and counts the refusal there, as one between attempts does.
Ending the attempt instead would cancel a slow download from another holder.

**Cost.** While another call is open, a refused look-up makes up to one more call in each 150 ms, within the throttle's rate. Not timed.

**Test.** `TestLookupRetriesABusyArchiveWhileAnotherPeerIsSilent`: two refusals took 4.1 s, and now take under 450 ms. The seed passed 12 of 12 repetitions.
