# An upgrade from release 4 under a high load delays transfers

Found by a model that upgraded [600 validators](../small-network-runs.md#eleventh-round) at 30,000/s. **It is open.**

**Symptom.** Transfers took up to 14 s during the upgrade.

**The guess** was that upgraded collectors, in the mode `shared`, gather no verdicts, so that the validators of release 4 verify every signature. That is true, but no measurement shows it to be the cause.

**What failed.** I made a validator in the mode `shared` gather verdicts from the builds of release 4, without counting any. It gained nothing, so it is not in the repository. Latencies are p50/p99/slowest in ms, of one run each.

| Network | Without the change | With it |
| --- | --- | --- |
| 32 validators on four cores without IFMA, 14,000/s | 230/646/1,249 and 288/617/967 | 234/849/1,575 and 259/922/1,840 |
| The same at 22,000/s | 732/10,571/24,249 | 754/9,283/22,429 |
| 600 validators, 30,000/s | 376/1,596/3,422 | 393/4,125/6,101 |

On 600 validators the backlog peaked in the first 15 s of 60, when release 4 still had the majority, and with it the collectors. In the simulator, 24 validators at 6,000 to 9,000/s were as late
in an upgrade that kept the mode `budgeted`: 4.9, 15.3, 22.1 and 21.1 s, against 4.9, 14.4, 18.9 and 22.9 s into `shared`.

**Leads.** A starting process takes its machine's spare CPU time, as in any [restart near the capacity](../faults-at-the-peak.md). The first upgraded validator of a machine verifies every signature alone.
Release 4's collectors also ask it for verdicts that nobody counts, and wait for them.

**Test.** `TestP3NearCapacityAcrossAnUpgradeFromVerdictsToSharedChecks` is expected to fail.
