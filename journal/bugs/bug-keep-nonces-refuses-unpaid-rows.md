# `--keep-nonces` refused unpaid rows, and its advice left one unpaid

Found by a model that tested [the check for renumbered rows](bug-keep-nonces-after-renumbering.md).

**Symptom.** The remainder of a cut trace of equal payments was refused, although every run had the flag. After a correct refusal, the advised replay of the other rows exited 0 and left one unpaid. A trace with five gaps, which release 2 finishes, was refused.

**Cause.** The chain does not show which row a payment belongs to. Renumbered, the remainder equaled the removed rows. And the advice kept the flag, although the first run had used the other rows' nonces.

**Fix.** The directory records each sender's range of kept nonces in `leases/kept.nonces`. The check skips those, and client accounts, which are never renumbered. The advice says to omit the flag.

**What is left.** Continuing the first run's numbering [was undone](bug-keep-nonces-resumes-another-clients-payment.md). A renumbered trace is still refused, as is the remainder in another directory: `keep-nonces-refuses-sparse-trace`. Without the check, rows would be paid twice, which is worse.

**Cost.** One file write for a trace with `--keep-nonces`, with an entry for each sender.

**Test.** `renumbered_test.go` and `TestKeepNoncesAfterACutReplayPaysNoRowTwice`.
