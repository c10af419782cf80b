# A test lost the port of its stopped agent

Found by a run of the CI beside other load.

**Symptom.** `TestSiteKeepsAnArchiveIfItsOtherHostIsUnreachableDuringTheDrain` failed once with "address already in use".

**Cause.** The test stops an agent and starts it again on the same ephemeral port. Any connection made in between could take that port.

**Fix.** While a test agent is stopped, a socket that does not listen holds its port.

**Cost.** None.

**Test.** The tests that restart an agent. The collision itself was not forced.
