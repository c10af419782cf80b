# A paused agent blocked the drain of an archive node

- **Found by** a model that read the [verification of archive nodes](bug-deletion-trusts-unscanned-archive.md). Another reproduced it.
- **Symptom.** A remaining archive node's agent got SIGSTOP as the verification began. `drain --timeout 120s` made no progress until its timeout.
- **Cause.** A paused agent keeps its connections open, and only the two-hour `verificationTimeout` bounded the call.
- **Fix.** `verifyHistoryOnHost` probes the host every second, and cancels the read after 20 s without an answer. That node then counts as no copy, as after any failed read.
- **Cost.** One `Describe` call a second during a read. The retries remain, so the drain in the reproduction took 72 s.
- **Test.** `TestVerificationIsCanceledOnlyIfTheHostStopsAnswering`.
