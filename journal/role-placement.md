# Who gets a role

**Problem.** Roles followed a hash of the term. On one-core machines the hypervisor takes 25% at the 95th percentile, so a proposer or a collector often sat on a saturated core, or shared a machine with its own backup.

Loads travel in heartbeats, and validators see a change up to a second apart. So each role is chosen where disagreement is harmless.

| Role | Chosen by | Why |
| --- | --- | --- |
| Successor | The proposer, among three offers | One party decides, and the block says so |
| Collector | Each entry validator, from the loads at the start of the term | Any validator can collect. A later load includes the role's own cost, and would make it move |
| Backup | The hash, on different machines, without the ranks that [the header marks as loaded](busy-nodes.md) | Two validators that each think they are first propose rivals |

An offer carries its sender's usual round trip, which is least in the central site. Strictly preferring that site would keep a canary elsewhere from ever proposing, so only a candidate of the same build is passed over for it.
Roles go to the commonest build only while validators rely on verdicts, for the same reason.

## Handing over

A proposer applies the [detector](failure-detector.md)'s deadline to its own blocks, and names a backup at 100 ms of lateness. That needs no fence and no ballot.
It stays if the best backup is saturated too, or if it took over less than 2 s ago, so overload does not pass the role around.

Simulator, 60 validators, two a core, 5,000 transfers/s, with preemptions. The medians over the seeds are in ms.

| | The proposer's machine becomes 2.5 times slower: p99, slowest, demotions in a run (9 seeds) | 26 s without a fault: p50 / p99 (6 seeds) |
| --- | --- | --- |
| Before | 1,117, 1,481, 0.67 | 281 / 533 |
| Placement and the choice of successors | 1,334, 1,711, 0.67 | 272 / 478 |
| And handing over when late | 615, 825, 0.11 | 272 / 478 |
| And also when the own load is full | The same | The same |

The last trigger gained nothing, since lateness shows a second before the load does. It is not in the code.

**A wrong guess.** Transfers that waited in the sockets of a stalled proposer look new, so it did not find itself late. Counting every gap after a busy block instead made a proposer that omits all transfers resign before its demotion.
It now only has to run at the time at which the block is due.
