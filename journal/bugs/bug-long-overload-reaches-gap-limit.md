# A long overload drove the busiest account to its gap limit

Found by a model that measured [600 validators](../small-network-runs.md#eleventh-round) at three times their capacity.

**Symptom.** After one or two minutes, the goodput fell from 41,000/s to 10,000 to 25,000/s. The pools grew from 90,000 to 350,000 transfers, and healthy proposers were demoted.

**Trace.** A build that logged every queue showed it on 24 validators with slow generators, and then on 600. `replay --from-sites` has three Pools, which each get a random third of an account's nonces.
One Pool was up to 180,000 nonces ahead of another in the busiest account, which had its 16,384 gaps from the 15th second on. The leading Pool then had up to 39,000 of its transfers pending at entry validators.
Those are forwarded as a lookahead, so the pools filled with copies that no block could take. All backlog ends up in that account, and fills `--max-unanswered`, so its rate then sets everybody's.

**Cause.** The rule that makes an account with many gaps wait had three holes.

- It did not apply to a transfer that was outside the nonce window. So it ended exactly when the account reached its limit.
- It needed the backlog flag on the latest block. A refused account leaves the blocks with room, and one block without the flag let the leader jump by up to 130,000 nonces, all of which then count as below the next one.
- Below 4,096 gaps it allowed any lead, although the transfers in flight can open more than the limit.

The guess that the demotions were omissions was wrong. All ten were for lateness.

**Fix.**

- The rule covers waiting transfers too.
- For an overdue transfer it also applies while blocks use nonces more than 4,096 below the account's next one, whatever their flags, [if it has 256 gaps and a backlog is recent](bug-leased-range-refused-when-idle.md). The lead is then 256, and 8 more for each gap under 4,096.
- A Pool keeps a refused transfer first in its account's queue, if that account has just had answers for lower nonces only. Before, the transfer waited for up to 16 s while later nonces got its sends.
  With only the validators' changes, the last 450,000 transfers therefore drained at 7,000/s on an idle network.

[On 600 validators](../small-network-runs.md#twelfth-round), the goodput went from 32,500/s to 47,700 and 46,200/s, in one run before and two after. In the one with logging, the pools stayed under 110,000, and the account under 6,100 gaps.

24 validators on three cores ran both builds alternately, on a shared machine. The overload was 150,000/s for 12 s, from three Pools and 5,000 accounts. An audited overload of the new build failed only P3.

| Load | Before | After |
| --- | --- | --- |
| Overload: accepted a second, and demotions | 24,600, 40,000 and 34,400; 5, 0 and 0 | 36,200, 36,000 and 40,700; 0, 0 and 1 (not traced) |
| 5,000/s: p99 in ms of ten runs | 146 to 200, median 167 | 151 to **399**, median 177 |
| 25,000/s: p99 in ms of six runs | 228 to 532, median 333 | 213 to **771**, median **448** |

No validator refused a transfer in the three runs at 25,000/s whose counters I kept, so I take that difference for noise. I have not shown it.

**Cost.** An overdue transfer far ahead of a reordered account gets 429 until 4 s after the last late nonce. A single account's backlog from three Pools drains at about 17,000/s. The nodes refused 12 million sends for 9 million transfers,
against 4.7 million for 6.9 million. No format or message changed.

**Still open.** New transfers are not held back before 12,288 gaps, so the first seconds of an overload can still reach the limit. A Pool of release 4 has the slow end of the backlog. 2,000 validators were not run again.

**It is rare on one machine.** In five other runs, 24 and 48 validators with equally fast generators kept their goodput for 80 to 120 s, although the account swung between 0 and 22,000 nonces a second.

**Tests.** `TestAccountAtItsGapLimitAddsNoWaitingTransfersDuringABacklog`, `TestLeadIsBoundedOnlyWhileAnAccountIsReordered`, `TestClientsThatShareAnAccountStayAwayFromItsGapLimit`, `TestBacklogKeepsItsOrderAtALimitOnTheLead`.
