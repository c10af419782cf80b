# `--ordered` sent a row of the fee account before the fees that fund it

Found by the model that wrote [the first fix](bug-ordered-replay-ignores-fee.md).

**Symptom.** The trace's amounts funded a row of the account that collects the fees, but only earlier fees paid its own fee. It overtook those rows and was rejected.

**Cause.** The rules are code in the validators, so the replay knew neither the fee nor that account.

**Fix.** It finds the account from the balances. A row runs alone while its amount is above those that are known to cost no fee, and its sender's balance is read afterwards. At the first fee, all the trace's accounts are read, and each row of one that has gained runs alone from then on. An amount counts as free once two senders have paid no fee for it, since one of them may have paid itself.

| Other options | Verdict |
| --- | --- |
| Run every row alone | Right under any rules, at one row for each latency |
| The fee as a flag | Wrong by default |
| Run the first N rows alone | Misses a fee that begins at a larger amount |

**Cost.** Each row of the fee account takes about two latencies. So does each row that sets a new highest amount before the first fee, which for amounts in random order is about twice the logarithm of the row count. Rules whose fee falls as the amount grows, or goes to changing accounts, can still reject a row early. The exit status is then 1.

**Tests.** `TestGateGivesSequentialOutcomesInAnyOrder`, in which the fee account now has funds and the fee may have a threshold, and `TestOrderedReplayFundsTheFeeAccountWithEarlierFees`.
