# Resent old transfers delayed everybody, or timed out

Found by a model that checked clients' histories, and by one that tested the clients.

**Symptom.** On one-thread validators, a client that resent decided transfers of large blocks delayed other accounts past 2 s. A resent batch of 1,000 pruned transfers always got 503 with the archive 70 ms away.

**Cause.** Up to 64 look-ups ran outside any CPU budget, and each hashed and decoded a whole block. All look-ups of a request shared one deadline of 4 s.

**Fix.** A look-up scans the checksummed encoding in place, and local searches take turns in a quarter of the process's time. The deadline restarts at each answer, for up to 30 s.
A block that was downloaded for one look-up answers the others in it.

**Rejected.** Sharing the budget of the signature checks would let a slow disk delay new transfers. A deadline for each look-up would hold a batch for minutes while an archive is silent.

**Cost.** A node's clients get at most a quarter of its time for look-ups, disk waits included. Look-ups that a node serves to peers are outside that budget, and limited to 16 at a time.

**Tests.** `TestLookupsGetAQuarterOfTheTime`, `TestLookupsOfABatchTimeOutOnlyWithoutProgress`, `TestLookupsInOneBlockShareItsDownload`.
`TestHistorySearchWaitsForTheLookupBudget` was [added later](../regression-tests.md).
