# The stalls and late answers that remain

Each known issue under "Stalls" and "Misses of P3" was examined once more. Five were fixed: `drain-below-three-awaits-eviction`, `late-behind-borderline-proposer`, `narrow-link-delays-site-peer`, `late-at-end-of-delay`,
and under "Other" `roster-slot-leak`. `slow-backlog-with-racing-proposers` no longer occurs in its eight seeds. The arguments below are on paper.

## No safe protocol ends these

In each, the stalled validators see exactly what they would see in a second case, in which going on forks the chain or pays twice.

| Known issue | The case that looks the same |
| --- | --- |
| [confirmed-false-epoch](bugs/bug-false-epoch.md) | The sender is the only survivor of a recovery, and its first block has not arrived |
| [false-claim-outlasts-restart](bugs/bug-dispute-outlasts-canary.md) | The claimant is the only witness of a restored quorum, and its receipt was lost |
| [copy-with-wiped-node](bugs/bug-copy-with-wiped-node.md) | The others were restored from older backups, and the intact disk is only unmounted |
| [lost-key-beside-stopped-fifth](bugs/bug-disk-loss-during-roster-change.md) | The stopped validator runs behind a partition. Two of five are missing, and a quorum of three would share one validator where the fault model needs two |
| [disk-loss-during-roster-change](bugs/bug-disk-loss-during-roster-change.md), with two lost keys of three | Both keys run behind a partition, and have decided another block |
| lost-manifest-blocks-kept-nonces | The lost manifest recorded those rows as paid under other nonces |

That does not cover a second validator that loses its disk while it joins. Its entry lists a rule that would be safe, and why it was not built.

## Open, and not beyond a protocol

| Known issue | What would end it |
| --- | --- |
| [wrong-base-span-hash](archive-set.md) | A change that replaces a span's hash, or 34 MB of headers for one read |
| [distant-site-resumes-late](bugs/bug-distant-site-resumes-late.md) | One call for the survey, the headers and the first blocks, instead of eight round trips |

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
