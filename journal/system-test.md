# The whole system in one process

## Problem

Most of the journal's bugs of storage, recovery and commands need two or three coincidences, such as an interrupted command, a
second operator and an unmounted disk. The simulator has no disks and no commands. An end-to-end test has both, but tries one
hand-written sequence in 5 to 60 s. The [random test of data loss](random-data-loss.md) draws sequences, but runs no nodes.

## Options for the disks

Nodes [already ran in virtual time](injected-environment.md). Agents and commands also start processes, hold file locks, and
read files in hundreds of places.

| Option | Result |
| --- | --- |
| An in-memory file system for every call | It must model links, locks, inode numbers and renames of directories, which are what those bugs were about. Not built |
| Find the calling process from a goroutine's profiler labels | No signature changes, but it is hidden global state in production code. Not built |
| Give each process its own alias of each path | Paths are stored in records and compared, so the aliases leak. Not built |
| **Real files on `tmpfs`; only writes and locks pass through the process's `vfs.FileSystem`** | Chosen. A machine can fail, delay or undo any write, and the kernel supplies the semantics |

The price is that a direct read never fails with an I/O error, and that a killed process can still read.

A process is a set of goroutines with a `process.Environment`. Goroutines cannot be killed, so a kill closes the process's sockets,
releases its locks and fails all its later effects. A pause blocks its effects, and its timers go on running.

## Checks

The test executes the chain with a ledger of its own, and compares every answer, read and statement with it. It reads from the
disks which heights have a copy, and permits a loss only of those that a fault or a forced command has endangered. After each episode
it applies only the remedies that the episode's faults justify, so a `recover` cannot hide a stall that nothing explains.
`TestEachCheckCanFail` feeds each check a wrong record.

## Result

A seed takes about 5 s of one core. The first 1,700 runs found eleven bugs:

| Bug | Fix |
| --- | --- |
| A history survey held a mutex while it waited for peers, so other callers could not time out | A semaphore |
| An interrupted `restore` refused its own `--nodes` when repeated | It counts the genesis nodes that it has yet to create |
| `attach` erased the site of a node whose record was unavailable | It keeps what it cannot read |
| `attach` lost the nodes of a concurrent `add` | It merges under the lock |
| One flipped bit made a label name another network, which no command adopts | Labels have a checksum |
| A host wrote a record into a node directory that had been deleted, and the node never started again | It writes no record without the directory |
| An agent on a reinstalled host with restored data added no `default` release if it had another one | It looks for that name |
| A removed stop marker returned after a power loss, so a node stayed stopped | The removal is synced |
| On a full disk, Pebble retried its first flush forever, and the node could not stop | Opening the index flushes nothing |
| An agent that crashed within a heal left a link fault that the status did not show | The record changes last |
| A Pool that knew one node looked for others only every 10 s, and was late when that node moved | It looks every second |

More failures were the test's own. Its checks were wrong to assume that a read's position never exceeds its height, that a log below
the history counts as a copy, that a roster of three evicts a dead member, that neither a hand-started node nor a history store holds a copy, and that `down --delete` fails if a host of drained nodes is unreachable.

`attach` in a new directory cannot list the nodes of an emptied host, since nothing records them. The chain evicts them, unless its roster has only three members.

## Two failures in CI

Seed 413 ended with an archive node that lacked one block, which looked like a loss. The block was on two disks. The seed had destroyed every copy of the following 191 blocks and of their ID lists, so nothing
could prove it, and both nodes withheld it. `adopt-history` refuses a span that has a hash, and its message named no other remedy. It now names `discard --force`, and the test applies that if the span's last block is lost.

In seed 597 the test expected the superseded copy of a node to run after the current copy had drained.
Repeating both seeds showed two more gaps of the test: it could not follow an epoch that begins right above a lost block, and it lacked the remedy that `recover` names for a superseded copy without a record.

## Planted bugs

**Draw.** A fixed bug was eligible if its file named a test that is now in `storage`, `node/statesync` or `operator` (without `dashboard`), or if its title named `up`, `down`, `add`, `drain`,
`restart`, `recover`, `attach`, `host`, `status`, `fault` or `snapshot`. That gave 220 at 6d17d816. The rule and the seed were fixed first, and the sorted names were shuffled with Python's `random.Random(20270109)`.
Four of the first 24 were passed over: draw 3 changed only tests, and draws 2, 4 and 10 need a running release 2, which no host starts any more.

**Method.** One build had all 20 bugs, each behind a switch that reports when the bug would change the behavior. It ran CI's seeds 1 to 600 with every switch off, since a run that never reaches a switch is also a run with that bug.
Each bug then ran on the seeds that had reached it, at most 80 in the first trial and 30 in the second, until a failure that its record tied to the bug. Seventeen of the plants fail their bug's own regression test;
draws 6 and 24 name no such test any more, and that of draw 20, an end-to-end test, was not run.

**The test as it was found 2 of 20, against a goal of 16. After its extension it found 9.** The second score is biased, because the author of the extension knew the bugs.

| Draw | Bug | Plant | First trial: seeds that reach it, result | Second trial |
| --- | --- | --- | --- | --- |
| 1 | [stale-version-1-height](bugs/bug-stale-version-1-height.md) | A quarantine keeps the height | 0 | 0 |
| 5 | [restored-leaver-is-ignored](bugs/bug-restored-leaver-is-ignored.md) | Only active nodes are created again | 0 | 5, missed |
| 6 | [unreadable-data-counted-as-lost](bugs/bug-unreadable-data-counted-as-lost.md) | An unreadable directory counts as empty | 51, missed | 88, missed |
| 7 | [genesis-start-beside-silent-drained-node](bugs/bug-genesis-start-beside-silent-drained-node.md) | Silence counts as no files | 2, missed | 4, missed |
| 8 | [unlisted-nodes](bugs/bug-unlisted-nodes.md) | Hosts are asked only about listed names | 227, **found** | 210, **found** |
| 9 | [salvage-amplification](bugs/bug-salvage-amplification.md) | Each run's index is sized for the file | 11, missed | 12, missed |
| 11 | [pruned-before-restore-from-quarantine](bugs/bug-pruned-before-restore-from-quarantine.md) | A forked segment is quarantined whole | 0 | 0 |
| 12 | [read-from-dropped-epoch](bugs/bug-read-from-dropped-epoch.md) | A reader keeps nodes of earlier epochs | 0 | 2, missed |
| 13 | [drained-copy-skipped](bugs/bug-drained-copy-skipped.md) | Its first two causes | 0 | 1, **found** |
| 14 | [recover-in-history-gap](bugs/bug-recover-in-history-gap.md) | Blocks above a gap are ignored | 231, missed | 251, missed |
| 15 | [delete-user-files](bugs/bug-delete-user-files.md) | Directories are removed whole | 599, **found** | 600, **found** |
| 16 | [dropped-blocks-served](bugs/bug-dropped-blocks-served.md) | Only the head is compared | 171, missed | 146, missed |
| 17 | [withdrawn-rule-version](bugs/bug-withdrawn-rule-version.md) | Nodes keep the request | 5, missed | 9, **found** |
| 18 | [copy-deletes-linked-genesis](bugs/bug-copy-deletes-linked-genesis.md) | The link is followed, and names the owner | 0 | 16, **found** |
| 19 | [copy-joins-original](bugs/bug-copy-joins-original.md) | Only a node's own port is checked | 7, missed | 14, **found** |
| 20 | [recover-beside-unlisted-quorum](bugs/bug-recover-beside-unlisted-quorum.md) | None of the four sources is used | 301, missed | 319, **found** |
| 21 | [export-full-page](bugs/bug-export-full-page.md) | One page too many | 0 | 0 |
| 22 | [audit-passes-dropped-blocks](bugs/bug-audit-passes-dropped-blocks.md) | The audit ignores the count | 0 | 29, **found** |
| 23 | [joint-drain-waits](bugs/bug-joint-drain-waits.md) | No drain in stages | 0 | 11, **found** |
| 24 | [dropped-blocks-counted-again](bugs/bug-dropped-blocks-counted-again.md) | The earlier answer counts again | 0 | 0 |

An earlier version of the extension found 8; draw 23 needed a drain of exactly the holders of one block. Three runs with draws 9 and 16 failed for other causes, which ended the second trial of draw 9 after 7 seeds. They do not count.

**Why it missed.** In the first trial, half of the bugs were never reached. The journal's bugs need a particular state, such as a drained disk that is the last copy, or dropped blocks on a disk that returns,
and independent draws almost never build one. Draws 1, 9 and 21 need an old format, a 32 MiB segment or 50,000 accounts, which the test does not have at all.

**The extension** adds `transfer`, `balance`, `replay`, `ledger export`, `audit` and `acknowledge`; a withdrawal of rules; copies with more links and a stopped node; and five sequences: a disk that returns with dropped blocks,
the loss of all nodes but a drained one, the loss of the managed disks beside hand-started validators, deletions of an unavailable disk, and drains without an archive node. It checks that a drain leaves each block on another disk,
that no node serves a block which its epoch has dropped, and that an audit fails P1 after a recovery has dropped its directory's answer, and not on a correct chain.

More seeds would raise the score a little: with `-actions lose-all-but-leaver`, draw 5 failed 2 of 9 seeds. Draw 7 was masked by another check, since the drained node was in the genesis roster.

## Later failures

About 4,000 further runs found three more bugs: [a loss in a recovery](bugs/bug-agent-restart-during-recover.md), [one in an adoption](bugs/bug-adoption-loses-last-page.md),
and [a recovery that could not be repeated](bugs/bug-interrupted-announcement-beside-unmanaged.md). These failures were the test's own:

| The test assumed | Now |
| --- | --- |
| A client finds nodes that have all moved, or that it has never heard of | It gets the new addresses in those two cases |
| An image belongs to an address, so after an exchange of addresses a restore cloned a running host | Images follow their disks |
| `host remove` succeeds on a drained node's damaged files | It may refuse |
| A damaged label under a running node shows in the same episode | Each episode counts it as a fault until an adoption, which also applies to a drained node if blocks are missing |
| The quarantine holds no copy after a forced resync | It counts, and an archive node must serve those blocks again. On another node, that forced command may remove a last copy |
| A drained node's log is a copy | Only its history is |
| A recovery reads a disk whose agent is down from its start | That disk counts as lost, as documented |
| A `churn` that succeeds leaves no node half created | If an agent has crashed and a join was abandoned, an `add` finishes it |
| No recovery needs `--keep` | It does after a disk has returned with dropped blocks |
| Comparing the dropped blocks takes under 1 s | Only the stream has that timeout |

Two of the earlier corrections were too lenient. The first counted a whole span as lost after any failure of `adopt-history`; now only its withheld blocks count, and only if no disk has the ID list.
The second deleted superseded data before every forced recovery; now a refusal must name it.

Two known issues that the random episodes left out have since been fixed: a drained node's last block in its log alone, and [a clone that took a running node's address](name-claim.md).

## Widening by kind

The first trial showed that independent draws rarely build the states of earlier bugs. Reading the symptoms of all 226 eligible bugs showed a second cause: many were a refusal, a wait or a wrong report
while a fault lasted. The test allowed every command beside a fault to fail, and its remedies then hid the result.

| Kind | Added |
| --- | --- |
| A command beside a fault | Twelve impairments of a minority, beside which reads and commands must succeed. A bare quorum, which no unforced command may end |
| Commands beside each other | `down` cancels an earlier command; two drains or recoveries race; faults overlap; `transfer`, `check` and `replay` share accounts; a command is suspended, or repeated at once after a signal |
| The wrong chain or release | The whole network returns to images, beside an abandoned epoch and a drained node. Half of the nodes run a wrong ledger. A quorum is declared destroyed, and returns |
| Files and hosts | Another network's history, a backup over a history, replaced and deleted files, new addresses, a drain by the control file |
| Reports | After each episode `status` must match the processes. One of `attach`, the exports, `snapshot save`, concurrent old reads and a needless `up` is checked too. `audit` must accept an outage |

The author had read those bugs, so a trial that draws from them is blind only to which are planted. Earlier releases, large data, signature checks and `run` remain out of reach.

About 2,500 runs found six bugs: [a start beside another network's history](bugs/bug-foreign-history-blocks-start.md), [a drain after a forced resync](bugs/bug-drain-leaves-quarantined-blocks.md),
[a timed kill](bugs/bug-timed-kill-of-crashed-node.md), [an interrupted promotion](bugs/bug-interrupted-promotion-blocks-drain.md), [a drained node's address](bugs/bug-copy-waits-for-drained-node.md) and [a stale archive role](bugs/bug-archive-role-outlasts-restore.md).

More failures were wrong assumptions of the new checks. Four were those of older ones, and their corrections loosen them:

| The test assumed | Now |
| --- | --- |
| A log is a copy only above the history's last block | Also above the newest snapshot, since a power loss leaves holes in the history and a start executes the log from there |
| The network resumes by itself after a timed fault on a node that the test has paused | The command keeps that pause, so the remedies may run `up` |
| A network without archive nodes ends with no missing height | Nothing copies a drained node's blocks there |
| A recovery is needed only without a serving quorum | `recover --force` also follows an interrupted announcement, as `status` advises |

### The cost of a seed

Twelve seeds on four cores of a busy machine, one run each. The first row had other seeds, so it is only a rough comparison.

| Arrangement | Processor time for each seed |
| --- | --- |
| All in one process, on ext4 | 13 s. It also kept tens of MB for each seed, in the goroutines of killed processes |
| One process for each seed, on `tmpfs`, with two threads | 7.7 s |
| The same with one thread | 6.2 s |

`scripts/run-system-seeds.sh` uses the last. Goroutines then interleave but never run at the same instant, unless `GOMAXPROCS` is set.

### A late transfer

Seed 744 once had a transfer that took 2.05 s, and passed twelve repetitions. It had five validators, all 60 ms apart, four transfers a second, and one paused validator.
We repeated such a pause 640 times. Sixteen transfers took 1.5 to 1.85 s, and none took 2 s. In the two that we traced, the paused validator was not the proposer.
The others got no block for half a second, and demoted the proposer. In one trace it had lacked a transfer that its backup held, and proposed just then. Its successor proposed a rival block, and was demoted too. The four validators were exactly a quorum, and needed two more ballots.

The simulator did not reproduce it: with the default depth, 5,000 such pauses had no transfer over 1.5 s. [The causes](takeovers-in-small-rosters.md) were found later.

## A blind trial of the widened test

**The test found 5 of 20, against a goal of 16.** Of the 15 misses, 7 were unreached and 8 undetected. A model that had not read the test's actions or checks planted the bugs, at eb2b7850.

**Draw.** The first trial's rule gave 210 bugs without that trial's 20, and the sorted names were shuffled with `random.Random(20270110)`.
Draw 21 replaced [draw 10](bugs/bug-abandoned-release-1-history.md), whose cause, the backfill's replay from the genesis, no longer exists.

**Method.** Seeds 1 to 400 ran with every switch off, and all passed. Each bug then ran once on at most 40 of the seeds that had reached its branch, first on those where it would have changed a result (in parentheses).
A bug's runs ended at its second failure. No run failed for another cause. Eighteen plants fail a regression test of their fix; the end-to-end tests of draws 12 and 20 were not run.

| Draw | Bug | Plant | Seeds that reach it | Seeds run | Result |
| --- | --- | --- | --- | --- | --- |
| 1 | [pause-during-catch-up](bugs/bug-pause-during-catch-up.md) | A confirmation waits for every peer | 5 (5) | 5 | Undetected |
| 2 | [status-during-deletion](bugs/bug-status-during-deletion.md) | An exit is not checked again | 209 (8) | 40 | Undetected |
| 3 | [only-archive-control-file-drain](bugs/bug-only-archive-control-file-drain.md) | The only archive leaves without a successor | 4 (4) | 3 | **Found** by 24 and 252: no other copy |
| 4 | [two-operators](bugs/bug-two-operators.md) | Only resyncs and drains of archives are announced | 254 (22) | 40 | Undetected |
| 5 | [backfill-below-gap](bugs/bug-backfill-below-gap.md) | A holder needs `depth` further blocks | 10 (5) | 8 | **Found** by 319 and 334: the archive lacks blocks |
| 6 | [concurrent-archive-drains](bugs/bug-concurrent-archive-drains.md) | Successors are chosen once | 137 (2) | 40 | Undetected |
| 7 | [replay-retries-after-recover](bugs/bug-replay-retries-after-recover.md) | A low height means a retry | 0 | 0 | Unreached |
| 8 | [overlapping-segments](bugs/bug-overlapping-segments.md) | Segments count as disjoint | 6 (6) | 6 | Undetected |
| 9 | [data-on-own-file-system](bugs/bug-data-on-own-file-system.md) | Quarantine and deletion rename | 400 (0) | 40 | Unreached: no `EXDEV`, and no deletion met a link |
| 11 | [snapshot-file-for-life](bugs/bug-snapshot-file-for-life.md) | The setting and its path stay | 4 (0) | 4 | Unreached: no such node was emptied or moved |
| 12 | [snapshot-save-replaces-link](bugs/bug-snapshot-save-replaces-link.md) | The link is not resolved | 263 (263) | 3 | **Found** by 1 and 4: the target is empty |
| 13 | [drain-stops-spare](bugs/bug-drain-stops-spare.md) | A constant height retires a leaver | 7 (0) | 7 | Unreached: never at the head of a stalled chain |
| 14 | [heal-leaves-link-waits](bugs/bug-heal-leaves-link-waits.md) | A heal wakes no stream | 11 (1) | 11 | Unreached with the switch on: no wait had over 0.5 s left |
| 15 | [distant-site-never-catches-up](bugs/bug-distant-site-never-catches-up.md) | A survey ends 250 ms after its first reply | 61 (61) | 40 | Undetected |
| 16 | [deleted-log-unnamed](bugs/bug-deleted-log-unnamed.md) | The bare error is returned | 0 | 0 | Unreached |
| 17 | [name-reused-after-attach](bugs/bug-name-reused-after-attach.md) | Neither fix | 189 (47) | 40 | Undetected |
| 18 | [interrupted-recover-skips-last-step](bugs/bug-interrupted-recover-skips-last-step.md) | A serving quorum ends `recover` | 1 (1) | 1 | Unreached with the switch on |
| 19 | [merged-history-pruned-by-release-2](bugs/bug-merged-history-pruned-by-release-2.md) | Only drained archives are read | 2 (2) | 2 | **Found** by 392: the archive lacks blocks |
| 20 | [down-during-partition](bugs/bug-down-during-partition.md) | `down` records no heights, and the audit needs them | 10 (10) | 10 | Undetected: only the branch in `down` ran |
| 21 | [lagging-holders-hide-archive](bugs/bug-lagging-holders-hide-archive.md) | A read omits archives, and refuses lagging holders | 87 (17) | 17 | **Found** by 307 and 329: HTTP 503 |

"Undetected" means that the plant was active on seeds that reach it, and no check failed. It does not show that the bug's symptom occurred, since a seed's schedule does not repeat and most of these bugs need a further coincidence.
Draws 19 and 21 were found through their cause, in other states than their reports describe: without release 2, and with holders that no longer stored the block.

## The long search at `a3719bdb`

Seeds from 200001 ran for 52 minutes on six shared cores, and 7 of 1,620 failed. Four were errors of the test, which are corrected. In two, `backup` and `snapshot save` failed beside a silent host: that check was narrowed, and
the product is unchanged. In one, the test expected blocks that a network without an archive had pruned. [The first two](bugs/bug-snapshot-deleted-during-wait.md) have since been fixed, and the test now accepts a block that the original chain has discarded.
