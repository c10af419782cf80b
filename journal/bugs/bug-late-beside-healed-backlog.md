# New transfers are late beside the backlog of a healed site

Found by a model that cut one site off for 35 to 45 s, with 2,000 validators on real machines at 5,000 transfers/s. It is open: `late-beside-healed-backlog`.

**Symptom.** In two runs of two, transfers that were sent after the heal took up to 10.2 and 12.8 s, for about 10 s, also through the other sites. Nothing was lost.
On machines without IFMA, three runs of three took up to 9.3, 16.6 and 18.3 s.
If the site's client stayed connected to the other sites, and so had no backlog, the slowest took 933 ms.

**Cause.** The client's 55,000 transfers saturate the validators. On the real machines, blocks grew to 2,000 to 6,000 transfers, and four proposers were demoted in 7 s.
A new transfer that waits for 1.5 s turns overdue, and then queues behind the whole backlog.

**Attempts.** The simulator keeps the 2 s at its reference costs, on 120, 300 and 600 validators (one seed each). It misses them at 1.7 times those costs, with at most two changes of the proposer, so it shows only a part of the cause.
These runs have 120 validators, four on a core, a cut of 3 s, and a backlog of 55,000 beside 60,000 new transfers. Each range covers three seeds.

| Change | New transfers over 2 s | Slowest in s | Backlog drained in s |
| --- | --- | --- | --- |
| None | 2,297 to 5,817 | 8.9 to 10.7 | 10.0 to 11.8 |
| A backlog fills a block to 1,365 transfers | 1,677 to 4,302 | 12.3 to 12.9 | 14.3 to 14.6 |
| The same, only for 3.5 s after a takeover | As without a change | | |
| A backlog gets half of its window | 846 to 1,874 | 12.5 to 13.4 | 13.9 to 15.1 |
| A backlog gets no larger window than recent transfers | 1,295 to 8,021 | 10.0 to 11.2 | 11.1 to 12.3 |
| An entry node limits overdue transfers before it sees congestion | 1,351 to 5,119 | 10.1 to 12.7 | 11.3 to 13.4 |
| The same, with a quarter of the window for them | 156 to 630 | 4.2 to 4.6 | 12.6 to 13.4 |

None keeps the promise. The last one helps most in the simulator, and changes two lines of `Forwarder.hasShare`. There it lowered the goodput of an overload by 4 to 7% in three runs of four,
and did not help after a three-way partition of 600 validators (5.9 and 7.2 s, against 6.2 and 6.4 s).

It is not in use, because it did not help [on 2,000 real validators](../full-network-runs.md#fifth-round), where both builds ran on the same machines:

| Run | Without it | With it |
| --- | --- | --- |
| New transfers over 2 s after three heals | 16,531; 52,617; 43,163 | 19,085; 104,364; 92,150 |
| The slowest of them in s | 9.3; 16.6; 18.3 | 8.3; 29.1; 28.4 |
| Over 2 s after a power loss on all machines; the slowest in s | 6,125; 7.0 | 13,354; 14.8 |
| Answers/s until a load of 60,000/s for 30 s had drained | 18,900 | 12,200 |

It also leaves the expected failure below in place, and fails six tests of `internal/protocol/forward`, which assert today's window for overdue transfers.
In its worst heal the proposer changed 15 times in 30 s. Continue with those takeovers, which the simulator does not reproduce.

**Test.** `TestP3BesideTheBacklogOfAHealedSite`, as an expected failure.
