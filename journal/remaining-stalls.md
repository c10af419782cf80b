# The stalls and late answers that remain

Each known issue under "Stalls" and "Misses of P3" was examined once more. Five were fixed: `drain-below-three-awaits-eviction`, `late-behind-borderline-proposer`, `narrow-link-delays-site-peer`, `late-at-end-of-delay`,
and under "Other" `roster-slot-leak`. `slow-backlog-with-racing-proposers` no longer occurs in its eight seeds. The arguments below are on paper.

## No safe protocol ends these

In each, the stalled validators see exactly what they would see in a second case, in which going on forks the chain or pays twice.

| Known issue | The case that looks the same |
| --- | --- |
| [confirmed-false-epoch](bugs/bug-false-epoch.md) | The sender is the only survivor of a recovery. That is left only for one that names a block outside the asker's chain, or does not reply |
| [false-claim-outlasts-restart](bugs/bug-dispute-outlasts-canary.md) | The claimant is the only witness of a restored quorum, and its reply was lost. That is left only for one that never replies |
| [copy-with-wiped-node](bugs/bug-copy-with-wiped-node.md) | The others were restored from older backups, and the intact disk is only unmounted |
| [lost-key-beside-stopped-fifth](bugs/bug-disk-loss-during-roster-change.md) | The stopped validator runs behind a partition. Two of five are missing, and a quorum of three would share one validator where the fault model needs two |
| [disk-loss-during-roster-change](bugs/bug-disk-loss-during-roster-change.md), with two lost keys of three | Both keys run behind a partition, and have decided another block |

That does not cover a second validator that loses its disk while it joins. Its entry lists a rule that would be safe, and why it was not built.

## Open, and not beyond a protocol

| Known issue | What would end it |
| --- | --- |
| [distant-site-resumes-late](bugs/bug-distant-site-resumes-late.md) | One call for the survey, the headers and the first blocks would take five round trips instead of seven: a poll, TCP, TLS, the call and its slow start. With the read gate and one decision that is eight, so from 250 ms on no protocol over TCP answers that site's own clients within 2 s of a heal. They fail over to other sites |
| backed-forgery-beside-lost-key | It needs three of seven validators to be faulty or without a key, which is below P3's 80%. The four that report the block invalid look like a strict faulty release, two of whose nodes had locked a valid block on their earlier build, which the lost disk then accepted. Reports that say "never locked on any build" would tell the two apart. That changes the ballot rule, and was not built |

## Wrong hashes of base spans

A node that had pruned a span from before the format switch answered 503 for good if a faulty release had recorded a wrong hash for it. It now follows the headers down from the switch, or from the lowest block
that it has proven, and keeps one ID for every 1,024 heights. So a read that times out leaves its progress to the next. That costs each node that is asked 230 KB for every 1,024 blocks, once.

A change that replaces a span's hash would cost less. It was rejected because any later faulty release could then overwrite a right hash, where today only the first upgrade is exposed.

## Saturated cores

`late-on-saturated-cores` includes load above the capacity, which no protocol answers in time. Its case after a heal was measured again: a three-way partition of 15 s at 5,000 transfers/s, on real processes.

| Validators, and where the load generator runs | Slowest new transfer | Backlog |
| --- | --- | --- |
| 15 on three cores, with the generator | 1.5 and 1.6 s | 3.6 s |
| 28 on two cores, and the generator on a third | 2.0 s | 7.1 s |
| 42 on three cores, with the generator | 6.7 to 7.7 s | 7.4 to 7.9 s |
| The same, with the backlog held to an eighth of each block | 19 s | 35 s |
| 84 on six cores, with the generator | 6.2 s | |

I had guessed that the backlog's blocks delayed the new transfers, and the fourth row refutes that. In the third, the nodes accepted blocks 0.4 s after the heal, and the generator read those answers up to 5 s later.
It gets a 43rd of the saturated cores, and needs a tenth of a core for its signatures alone.

## A second reading of these arguments

A model compared each open entry with its argument, on paper. The first heading claims more than the entries show.

| Known issue | Is it shown to be beyond the hardware or any safe protocol? |
| --- | --- |
| copy-with-wiped-node | Yes. The information that would tell the two cases apart is lost |
| disk-loss-during-roster-change | Only with two lost keys of three, where that is the case for `recover`. Not for a second validator that loses its disk while it joins, for which a safe rule is known, nor for an old disk that abstains |
| lost-key-beside-stopped-fifth | Only for quorums that are fixed by the roster. [Its entry](bugs/bug-disk-loss-during-roster-change.md) rejects three rules, and says that it proves no impossibility |
| confirmed-false-epoch | Only for today's messages. If `recover` signed each epoch with a key that no validator holds, a faulty release could state none |
| false-claim-outlasts-restart | Only for today's messages. If each claim carried its receipt, no reply could be missing. That costs the receipt's bytes in every answer |
| backed-forgery-beside-lost-key | No. It is outside P3's 80%, and the fix changes the ballot rule |
| distant-site-resumes-late | Only from a round trip of 250 ms on. Below that a combined call would save two of seven round trips |
| late-on-saturated-cores | Only under a load above the capacity. [A slow fifth that includes the proposer](degraded-links.md#the-first-second) misses 2 s with CPU to spare. The heal at 14 validators a core was measured with a starved generator, so its cause is not separated |

## After the second reading

| Known issue | Result |
| --- | --- |
| [confirmed-false-epoch](bugs/bug-false-epoch.md), [false-claim-outlasts-restart](bugs/bug-dispute-outlasts-canary.md) | Fixed, except for a claimant of release 4. Each answer carries its proof |
| [backed-forgery-beside-lost-key](bugs/bug-backed-forgery-beside-lost-key.md) | Fixed wherever no quorum can have locked the block |
| [disk-loss-during-roster-change](bugs/bug-disk-loss-during-roster-change.md#two-more-attempts-that-failed) | Open. The rule for the join that was thought safe paid twice on real processes. One for the old disk forked in the simulator |
| [lost-key-beside-stopped-fifth](bugs/bug-disk-loss-during-roster-change.md#why-a-lost-key-cannot-be-left-out-of-a-quorum) | Proved impossible for a wiped disk. For an old disk, the same attempt forked |
| [copy-with-wiped-node](bugs/bug-copy-with-wiped-node.md) | Its proof stands: the copy sees exactly what restored nodes see beside an unmounted disk with later blocks |
