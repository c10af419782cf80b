# An announcement outlasted its command by three minutes

Found by the [system test](../system-test.md), in seed 43908.

**Symptom.** A resync failed while its host was down. The node then counted as down until the announcement expired, and a `restart` beside another fault timed out.

**Cause.** The command forgot its announcement although the host had missed the withdrawal.

**Fix.** An agent ignores the announcements of nodes from before its own start, and refuses their actions. For a host that was only cut off, the directory keeps the entry, and its next command withdraws it.

**Cost.** For three minutes, each command of that directory calls the silent host once more, which takes up to 5 s. Other directories still wait for the expiry after a cut.

**Test.** `TestAnnouncementWhoseHostMissedTheWithdrawalEnds`.
