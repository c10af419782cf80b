# A slow witness did not stop a restored quorum

Release 4 listed this as a limit that no protocol can lift. A model that read its documents objected that 700 ms of delay was enough.

**Symptom.** A third of the roster is stopped while the others accept blocks. Another third is then restored from machine snapshots, and all start. If the last third, which remembers the lost votes, answered late, the first two thirds forked the chain.

**Cause.** The disk gate counted answers of peers that were starting too. Under ten members it waited for a silent one only until it suspected it. From ten on, it took the fastest answers.

**Fix.** A node that has not served yet waits up to 1 s for every member, unless 11 of its witnesses, or one of every quorum, have checked their own disks. A restart beside a running network has those at once.

The first version waited 2 s. A model that tested it found that this broke P3: after a restart beside an absent fifth, 12 of 12 transfers took 2.2 to 2.8 s.
P3 is promised and such a restore is outside the fault model, so the wait is now what P3 leaves. Witnesses with up to 900 ms of delay prevent the fork.

Forks in the simulator with the wait of 2 s, out of three seeds:

| Members | The witnesses' delay | Before | After |
| --- | --- | --- | --- |
| 6 | 100 and 300 ms | 0 | 0 |
| 6 | 700 to 1,900 ms | 3 | 0 |
| 12 and 30 | 100 to 1,900 ms | 3 | 0 |
| 6, 12 and 30 | 2.5 and 4 s | 3 | 3 |

**What remains.** No timeout removes the last row. Take a run in which every node loses power and the last third never returns: the other two thirds are a quorum with intact disks, and must resume after some time T. Now let the same disks be restored ones, and delay the last third by more than T. Those nodes hold the same bytes and get the same messages, so they resume, and fork. Waiting without a timeout after each boot would be safe, but then a cold start with one site down would never serve. Also unchanged are a restore with the node's memory, whose clients count on P3 from its resumption, and one beside 11 running members that missed the lost votes.

**Cost.** A cold start takes up to 1 s longer if a member is down, or if the roster is too large to ask everyone in that time.

**Tests.** `TestBlockLevelRestoreBesideDistantWitnessesAcceptsNoRival`. `TestBlockLevelRestoreBesideSlowWitnessesIsReported` shows the remaining fork. `TestRestartBesideAnAbsentFifthKeepsP3` bounds the wait. The later start changed the schedule of `TestKeyChangesDemoteNobody`, whose one seed then lacked one of five outcomes, as two of six seeds did before. It now runs four seeds, with every other check on each, and requires the outcomes of them together.
