# Passes of testers since release 4

Every tester was a model that had written none of the code. Each had 30 to 55 minutes on three or four cores, and showed its finds on unchanged binaries.

| Pass | Part | Finds | What held |
| --- | --- | --- | --- |
| 1 | The core, with a record of clients' requests | [A resync restored an abandoned branch](bugs/bug-resync-restores-abandoned-branch.md), and [two duplicates stayed](bugs/bug-simultaneous-duplicates-both-stay.md) | 438 faults, 660,000 submissions and 63,000 reads on 3 to 36 nodes. Four late answers of 2.4 to 4.3 s were not traced, and resemble [a wait for a key](bugs/bug-old-key-waits-for-new-key.md). |
| 1 | Clients and proxies | Three [behind nginx](bugs/bug-pool-behind-nginx.md), and [release 4's payouts](bugs/bug-payer-after-upgrade.md) | 360,000 answers under 49 faults |
| 1 | The operator's tools | [Release 4's chains had become invalid](bugs/bug-receiver-key-invalidates-release-4.md), and so had resends. The resync again. A power loss undid `down --delete`. | 12 upgrades and rollbacks without those triggers, and 23 power losses during commands |
| 2 | The fixes of the core | A read of a missing block delayed other reads | 307 faults of the proposer, 248 of them beside release 4, with no transfer over 1.63 s. 42,153 answers across 640 key changes |
| 2 | History stores | Six, of which the worst let `recover` keep a copied network's blocks | Replacing a store, giving one up and draining the only archive, under load. Five recoveries from stores |
| 2 | Replays, SDKs and read budgets | Four, of which the worst [paid a later owner](bugs/bug-release-4-peer-disables-receiver-check.md) | 4,800 rows across restores and recoveries, 4,080 payouts across an upgrade, and five floods of reads |
| 2 | Commands for the whole network | Six, of which five gave two chains after `down --delete` and `restore` | A rollback and a recovery under load, 12 canceled restores, and two operators' random commands |
| 2 | Access | Eight, in revocations and TLS | 145 random steps of two owners. P3 across four rotations and four revocations at 1,000 transfers/s |
| 2 | A node's disk | Four: a drain with unread last copies, [a late restart](bugs/bug-slow-witness.md), a node that refused every snapshot, and a crash on a damaged index | 40 disk faults beside release 4, 102 flipped bits, and three tiered restores |
| 3 | The second fixes of stores, the cold start and the verdicts | [A refused `recover` had copied blocks](bugs/bug-refused-recovery-copied-stored-blocks.md), [a stopped archive lost a store](bugs/bug-store-removed-from-stopped-archive.md), and [a pruned fee failed](bugs/bug-pruned-fee-fails-correct-release.md) | 48 races of `down` and `recover`, and 16 activations of a fee |
| 4 | The last fixes of the operator's tools | Two: [a host that one registry lists was ignored](bugs/bug-single-registry-copy-is-ignored.md), and [an outdated directory erased a restore's epoch](bugs/bug-outdated-directory-erases-restored-epoch.md) | Pass 2's six cases of whole-network commands, and seven of its eight cases of access |
| 4 | The last fixes of nodes and clients | Three: a resume without the receivers' keys, repeated kept nonces, and `up` on release 4 after a keyed transfer | 38,753 submissions under 21 faults, and 3,800 payouts |
| 5 | The last two fixes of pass 4 | Seven: a resume paid keyed rows again, an outdated `recover --force` stopped a restored network, and three concerned hosts that one registry lists | Eight killed resumes across a restore |
| 5 | [Shared signature checks](shared-checks.md), against each of their rules | [A rollback failed](bugs/bug-rollback-after-verify-shared.md), [`add` split the groups](bugs/bug-add-splits-signature-groups.md), and six of ten planted errors survived the tests | 10 of 24 validators accepted forgeries under faults, and none entered the chain |
| 5 | The signed registry, `down`, `restore` and replays | Four, of which the worst gave two chains after a host of release 4 had rebooted | Revocations on a full host, 14 ordered replays under fees, and 15 replays of release 4's kept nonces |
| 5 | The data path after the work on speed, with a record of clients' requests | [A burst of look-ups collapsed](bugs/bug-lookup-burst-collapses.md) | 7.46 million answers and 803,000 entries of statements on up to 24 validators, under overload, faults and an upgrade from release 4 |
| 6 | Account changes in files, the last fixes of `down` and of look-ups, and merged groups | Beside a paused archive, 7 of 200 look-ups that live peers could answer took 2.01 s | 87,000 account changes across an upgrade, kills, a restore and full disks |
| 7 | The core, with a record of clients' requests | Four: [the key table trusted its disk](bugs/bug-key-table-trusts-disk.md) in two ways, and transfers with a receiver's key halted a chain beside release 4 [after a partition](bugs/bug-unknown-member-counts-as-upgraded.md) and [after a rollback](bugs/bug-rollback-misses-receiver-keys.md) | 656,000 submissions and 191,000 reads under about 1,000 faults on 5 to 25 nodes. Four runs of over ten minutes, and 50 disk faults |
| 7 | Clients, SDKs, replays and verdicts | Nine, of which the worst [resumed a day before a lost one](bugs/bug-resume-precedes-lost-kept-nonces.md) | 97 replays with kills, 18 restores, and 6,188 payouts under 53 faults over TLS. nginx and Prometheus with TLS |
| 7 | The operator's tools | Six, of which the worst [ran release 4 on a chain that it cannot read](bugs/bug-recover-moves-to-release-4.md) | 127 power losses during commands and 48 during upgrades, ten kinds of faulty release, and six restores on 12 hosts |
| 8 | Proven epochs and claims, and the key table's cache | Long key histories stalled the chain. A start on a full disk exceeds the memory limit | 606,629 answers through kills, joins and disk faults. Nine returns of restored images and old quorums |
| 8 | The fixes of the operator's tools and the clients | Five, of which the worst made a `Pool` [refuse a valid transfer](bugs/bug-pool-counts-unreachable-nodes.md) | 6,343 transfers through four nginx workers under six faults, and 13 interrupted deletions and resyncs |
| 8 | Budgets and overload | Two regressions: 429 for a leased range of nonces on an idle network, and slow readers of blocks were cut off | 505,000 answers of an overload beside release 4. Audits, exports and backups together at 200 Mbit/s |
| 8 | Receiver keys beside release 4, and timeouts | Five, of which the worst [retired a spare that the chain needed](bugs/bug-drain-of-hung-node-never-ends.md) | Mixed joins of 14 nodes, and three drains of paused archives |
| 9 | The last fixes of `recover`, drains and rollouts | Three: [a fork beside a drained spare](bugs/bug-recover-ignores-spare.md), [a stored epoch that `recover` dropped](bugs/bug-recover-returns-to-abandoned-branch.md), and a drained canary that blocked upgrades | Seven ways to start release 4 on a chain that it cannot read |
| 9 | The index of keys, the `Pool` behind a proxy, large blocks and receiver keys | Three that are now known issues: a `Pool` forgets stopped nodes, and a peer's release can be outdated in either direction | 489,000 answers up to the limit on keys, beside release 4. 32,555 transfers for 76 readers of blocks |
| 10 | The fixes of pass 9 | Two: the same fork after `host remove`, and the same stored epoch after `--keep`. Their fixes have had no tester | Recoveries beside a clone's store, and after a restore |
| 11 | The core, with a record of clients' requests | A restart just after a pause dropped waiting transfers | 1.54 million submissions and 222,000 reads under about 1,200 faults, on 1 to 46 nodes. Over 500 validators did not start on four cores |
| 11 | Clients, SDKs and replays | Six, of which the worst [paid rows twice during a stall](bugs/bug-stall-hides-used-nonces.md) | 9,927 payouts, 96,000 transfers of a `Pool` through proxies and restores, and 323 variants of input files |
| 11 | The operator's tools, and the fixes of pass 10 | Six. Both fixes were incomplete: [the fork beside a spare](bugs/bug-recover-ignores-spare.md) and [dropped stored blocks](bugs/bug-recover-misses-short-stored-epoch.md) had further cases | 283 random actions of two operators, with 2.14 million transfers checked |
| 11 | [The full network](full-network-runs.md#fourth-round) | [Late transfers after a heal](bugs/bug-late-beside-healed-backlog.md), which is open, and [a repeated backfill](bugs/bug-restart-repeats-backfill.md) | P1, P2, P4 and P5 on 2,000 validators and 56 million transfers |
| 12 | The fixes of the clients | A second way to pay twice, and three small regressions | 854 rows under faults, and 23 resumes |
| 12 | The fixes of `recover` | Three, of which two dropped stored blocks | Eight long copies from stores, and eight recoveries of two validators |
| 12 | The fixes of the node | The first fix of the backfill stopped a repair | 71,000 refusals with a right height, and 162,000 used nonces under faults |
| 13 | The second fixes of the clients | Four small ones, in headers, keys and a network that lags | 13 traces beside trailing nodes, none paid twice |
| 13 | Stores, revocations, moved hosts and `churn` | Four, of which two dropped stored blocks. A rotation beside an unknown agent is open | Five long copies from S3, and 64 commands across restores and recoveries |
| 14 | The last fixes of `recover`, `status` and the import | Three: a damaged header hid an unreadable epoch, an unreadable body blocked a recovery, and `Amount (1000 SEK)` was misread | 22 pairs of faults on one stored object, and a recovery of 51,840 transfers with faults on every object |
| 15 | The fixes of pass 14 | Three: [a failed store](bugs/bug-recover-misses-short-stored-epoch.md), which is open, wrong advice after an interrupt, and `Amount (1000EUR)` | Seven networks with every object unreadable in one store |
| 16 | [A record of clients' requests at four fifths of the capacity](promise-check.md#faults-at-four-fifths-of-the-capacity-on-aee7ddd3) | None new. Transfers were late after a loss of the quorum, which is known | 12.5 million transfers at 56,000/s, and P3 in ten faults that left 80% up |
