# `explain` blamed a pending row on a later fault

Found by a model that tested verdicts and reports.

**Symptom.** A replay left rows pending, which the network accepted a moment later. After a `down` and `up`, their cause was `no_quorum`.

**Cause.** A pending row's wait counted as lasting until the present.

**Fix.** It ends at `abandoned_unix_ms`. In a file of release 2, which lacks that column, it ends 1 s after the proposal of the block that has since decided the transfer.

**Cost.** One look-up for each explained pending row of such a file.

**Test.** `TestFaultAfterTheClientsWaitExplainsNothing`.
