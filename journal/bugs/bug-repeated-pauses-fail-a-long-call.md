# Pauses of an agent for 50 s failed `generate`

**Found by** a tester (a model), once.

**Symptom.** The agent was paused for 50 s at a time, and ran in between. The command failed with "the agent has answered none of 4 probes", although [the limit](bug-long-call-to-paused-agent.md) was meant to be over a minute.

**Cause.** A probe on a new connection ends with the connection's timeout, after 5 of its own 10 s. So four probes could fail within 50 s. An agent that ran only in the 10 s between two of them went unnoticed.

**Fix.** A probe retries until its 10 s are over, the next follows at once, and seven must fail. So a call ends after 70 to 80 s without any response.

**Cost.** Up to two connection attempts a second for each long call to a silent agent.

**Test.** `TestCallOutlastsRepeatedPausesOfItsAgent`. On real processes, three such pauses with 1.5 s in between failed `generate` before the fix, and not after it.
