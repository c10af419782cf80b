# Racing proposers answer a large backlog slowly (partly fixed)

Found by the simulator: `snownet sim --family overload --seed 400112 --seeds 1 --max-nodes 9`.

**Symptom.** Five validators with three racers get 18,000 transfers/s for 4 s. The backlog of 66,000 takes over 70 s, against a limit of 30 s. Every transfer is answered in the end.

**Cause.** A feedback loop, measured with counters in a temporary build:

1. The racer on the saturated machine falls about three heights behind, and stops counting as live, in its own view too. Another validator takes its place.
2. It catches up and becomes a racer again. One cycle takes about 1.7 s. Nobody is demoted.
3. At each change, `followProposers` requeues the whole pool, of 9,000 to 13,000 transfers. A race uses no streams, so the pool goes to all three racers in datagrams.
4. The nodes forward 8,000 transfers/s while they decide 1,400, of which 1,000 are new load. Datagrams take two thirds of two machines' cores, so that racer falls behind again.

**Failed attempt.** Not resending an overdue transfer that a remaining racer has acknowledged shortened this seed to about 60 s, and eight other runs by 0 to 5 s of 15 to 29 s.
It was not kept, because it misses the limit and leaves the new racer without those transfers.

We tried it again together with the fix below, and it gained nothing.

**Fix.** During a backlog the collectors use streams to all racers, and the racers take turns. Their blocks had held different parts of the backlog, so every validator fetched and verified three full blocks a height.
These are the seconds until the backlog of 8 s at 20,000 transfers/s is answered, in 16 seeds with five or six validators.

| | Median | Worst |
| --- | --- | --- |
| Before | 44 | Over 100 |
| Streams | 33 | 54 |
| Turns | 36 | 50 |
| Both | 28 | 34 |

**Cost.** A race has no rival blocks during a backlog, and for 3 s after it.

**Still open.** Three of those seeds exceed 30 s. The racers no longer change, and the backlog falls evenly on saturated cores. One seed that takes 32 s takes 24 s with one proposer: the rest is the cost of three copies and of a ballot at each height.

**Tests.** `TestRacingProposersAnswerTheBacklogOfABurst`. `TestRacingProposersAnswerTheBacklogOfLongBurstsInTime` is an expected failure.
