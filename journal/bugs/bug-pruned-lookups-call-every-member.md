# Look-ups of pruned transfers overload a crowded machine (open)

Found by a model that tested the fixes for archive nodes. Asking all members before answering `pruned` had caused it.

**Symptom.** 100 nodes without an archive node shared three cores, and each got one look-up of a pruned transfer a second. The p99 of new transfers rose from 0.6 s to 3.5 s, and 30% of the look-ups failed. With 60 nodes, the tester measured 0.46 s.

**Cause.** A node with such look-ups fetches every member's stored ranges, at once and again after each expiry, so the calls grow with the square of the roster.

**Failed attempt.** With 4 concurrent calls instead of 128, one run had a p99 of 2.1 s, but 70% of its look-ups failed.

**Second failed attempt.** One member in 64 of each site fetched the ranges and passed them on with their age, and nodes called only the members that it had missed.
That met the test's limit. On 100 processes and three cores, with 300 transfers and about 90 look-ups a second, it cut the calls from 2,100 to 1,500 a second, of which about 800 are the look-ups' own.
The p99 of new transfers was 1.8 and 1.0 s without it, and 2.1 and 1.7 s with it. The machine was shared, and the p99 without look-ups varied from 0.2 to 0.9 s, so the runs show no gain.
It was dropped, because it adds a peer method, and even a node's first look-up would then rely on cached ranges.

**Why it is open.** A longer cache lifetime would hide a member's backfill for longer, and a sample alone gives a wrong `pruned`, which is worse. A network with an archive node makes none of these calls.

**Test.** The expected failure `TestPrunedLookupsAtAllNodesCauseNoAllToAllCalls` counts the calls.
