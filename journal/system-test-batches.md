# Batches of the system test

The goal was 3,000 runs of `TestSeeds` without a failure, half of them on new seeds, and 300 with repeated faults of the proposer. **Only the second was reached.**
The product changed between the batches. Since [the takeover fixes](takeovers-in-small-rosters.md), 17 of 9,102 runs failed, and 5,007 of the runs had new seeds. None failed for a late transfer, and the slowest took 0.97 s.

| Seeds | Cause | State |
| --- | --- | --- |
| 202, 106 | [The test counted nodes as up](bugs/bug-system-test-counts-nodes-as-up.md) | Corrected |
| 10430, 20100, 20239 | [An outdated survey](bugs/bug-read-trusts-stale-survey.md) | Fixed |
| 20116, 20353 | A resync restored a quarantined log | Fixed |
| 40194, 40616 | [A drained archive node](bugs/bug-drain-counts-drained-archive.md), and [a copy with linked marks](bugs/bug-copy-takes-linked-marks.md) | Fixed |
| 680 | [`recover` ignored a `down`](bugs/bug-recover-ignores-concurrent-down.md) | Fixed |
| 40351, 40739 | The remedies did not follow an error's advice | Corrected |
| 99, 632, 41754, 41875, 41948, 42227 | [Errors of the test](bugs/bug-system-test-model-errors.md) | Corrected; one is also a limit of the product |
| 353, 43846 | [An unpublished host removal](bugs/bug-host-removal-not-published.md) | Fixed later |
| 43908, 43934, and 21 with only `remove-host` | [An announcement](bugs/bug-announcement-outlasts-its-command.md), [a missed drain](bugs/bug-missed-drain-known-to-one-directory.md), [`add`](bugs/bug-add-refused-beside-draining-nodes.md) | Fixed later |
| 45405 | [Open leads](open-leads.md) | Open |

## After the speed work

Three of 3,706 runs failed, and 1,582 of the runs had new seeds. None of 300 further runs with proposer faults failed. The product changed between the batches.

| Seeds | Cause | State |
| --- | --- | --- |
| 51411 | [`churn` left a node stopped](bugs/bug-churn-leaves-node-stopped.md) | Fixed |
| 60145 | [An interrupted deletion](bugs/bug-interrupted-deletion-looks-unmounted.md), and then [an error of the test](bugs/bug-system-test-repairs-superseded-archive.md) | Fixed, and corrected |
| 70394 | [A dropped block counted as a copy](bugs/bug-system-test-counts-dropped-blocks.md) | Corrected |
| 71008 | [`recover` returned to an abandoned branch](bugs/bug-recover-returns-to-abandoned-branch.md) | Fixed |

A `+` marks the [stricter checks](weakened-tests.md#excuses-that-followed-a-failure) or a fix on top of that commit. A run with proposer faults has 24 of them.

| Commit | Seeds | Runs | Failed | Slowest transfer |
| --- | --- | --- | --- | --- |
| cba19644 | 1–100 | 100 |  | 0.54 s |
| cba19644 | 101–200 | 100 |  | 0.53 s |
| cba19644 | 201–300 | 100 |  | 0.59 s |
| cba19644 | 301–400 | 100 |  | 0.72 s |
| 5f0376ae | 401–500 | 100 |  | 0.92 s |
| 5f0376ae+ | 60001–60070, only faults of links and minorities | 70 |  | 0.78 s |
| 5f0376ae+ | 60101–60170, only disk sequences | 70 | 60145 | 0.70 s |
| 15b67565+ | 501–600 | 100 |  | 0.96 s |
| 15b67565+ | 601–700, default verification | 100 |  | 0.59 s |
| 15b67565+ | 9400–9411, 13 nodes, default verification | 12 |  | 0.16 s |
| 15b67565+ | 70001–70100 | 100 |  | 0.71 s |
| 15b67565+ | 70101–70200 | 100 |  | 0.66 s |
| 708ae526+ | 70201–70300, default verification | 100 |  | 0.77 s |
| 708ae526+ | 70301–70400 | 100 | 70394 | 0.80 s |
| 708ae526+ | 80001–80075, proposer faults in layout 3,2,5,1,30 | 75 |  | 1.04 s |
| ff3d2388+ | 1–100 | 100 |  | 0.68 s |
| a1ed80b7+ | 70401–70500 | 100 |  | 0.61 s |
| a1ed80b7+ | 101–200 | 100 |  | 0.52 s |
| a1ed80b7+ | 80101–80175, proposer faults in layout 5,3,5,0,30, default verification | 75 |  | 0.94 s |
| a1ed80b7+ | 70501–70600 | 100 |  | 0.79 s |
| a1ed80b7+ | 201–300 | 100 |  | 0.62 s |
| a1ed80b7+ | 70601–70700 | 100 |  | 0.56 s |
| a1ed80b7+ | 301–400 | 100 |  | 0.64 s |
| bd870c5e | 80201–80275, proposer faults in layout 5,1,5,5,10 | 75 |  | 0.74 s |
| dd2304ba | 70701–70800, default verification | 100 |  | 0.51 s |
| 2dbb1451 | 401–500 | 100 |  | 0.62 s |
| 04609584 | 70801–70900 | 100 |  | 0.65 s |
| 9dd553a7 | 501–600 | 100 |  | 0.85 s |
| 23fab428 | 80301–80375, proposer faults in layout 4,3,7,1,30 | 75 |  | 1.06 s |
| a2a046ec | 70901–71000 | 100 |  | 0.71 s |
| 06a4066d | 601–700, default verification | 100 |  | 0.66 s |
| 06a4066d | 9400–9411, 13 nodes, default verification | 12 |  | 0.13 s |
| 06a4066d | 71001–71100 | 100 | 71008 | 0.65 s |
| c691961c | 71101–71200 | 100 |  | 0.54 s |
| c691961c+ | 60201–60242, only disk sequences | 42 |  | 0.53 s |
| 811d29bd | 71201–71300, default verification | 100 |  | 0.57 s |
| 92ca8a7e | 71301–71400 | 100 |  | 0.76 s |
| 42ab7790 | 1–100 | 100 |  | 0.74 s |
| 42ab7790 | 101–200 | 100 |  | 0.69 s |
| 42ab7790 | 201–300 | 100 |  | 0.59 s |
| 42ab7790 | 301–400 | 100 |  | 0.62 s |
| 759866a2 | 401–500 | 100 |  | 0.59 s |
| 0e0e7d64 | 501–600 | 100 |  | 0.88 s |
| 65aae1a1 | 601–700, default verification | 100 |  | 0.67 s |

After the second fix of seed 71008's bug, the 244 seeds from 1 to 700 that have a history store passed again. The slowest transfer took 0.76 s.

## On the main branch

Seeds 601 to 700, and every fifth from 40001 on, use the default verification.

| Commit | Seeds | Runs | Failed | Slowest transfer |
| --- | --- | --- | --- | --- |
| 196ed3be | 40001–40300 | 300 | 40194 | 0.68 s |
| 196ed3be | 1–140 | 140 |  | 0.70 s |
| af81f3d4 | 40301–40600 | 300 | 40351 | 0.70 s |
| 61e2e8be | 141–280 | 140 |  | 0.70 s |
| d3e8b42d | 281–420 | 140 |  | 0.76 s |
| d3e8b42d | 40601–40900 | 300 | 40616, 40739 | 0.81 s |
| bd7410e8 | 421–560 | 140 |  | 0.70 s |
| 5ec5d840 | 40901–41200 | 300 |  | 0.79 s |
| 30fabf96 | 561–700 | 140 |  | 0.58 s |
| 30fabf96 | 41201–41500 | 300 |  | 0.94 s |
| 06c7cd42 | 1–140 | 140 |  | 0.56 s |
| 93efc43b | proposer faults | 300 |  | 1.05 s |
| 04377d64 | 141–280 | 140 |  | 0.66 s |
| 04377d64 | 41501–41800 | 300 | 41754 | 0.77 s |
| 164a7114 | 41801–42100 | 300 | 41875, 41948 | 0.69 s |
| 7327336d | 281–420 | 140 |  | 0.64 s |
| 1a3b7e5a | 421–560 | 140 |  | 0.68 s |
| 1a3b7e5a | 42101–42400 | 300 | 42227 | 0.93 s |
| a41f4d1c | 561–700 | 140 | 680 | 0.58 s |
| d4ef6cfd | 42401–42700 | 300 |  | 0.73 s |
| 57c53d26 | 1–140 | 140 |  | 0.56 s |
| f4f66df9 | 42701–43000 | 300 |  | 0.88 s |
| e7bd4f10 | 141–280 | 140 |  | 0.67 s |
| e7bd4f10 | 43001–43300 | 300 |  | 0.96 s |
| eff99a22 | 281–420 | 140 |  | 0.57 s |
| feade3d8 | 421–560 | 140 |  | 0.65 s |
| 17d5968b | 351–525 | 175 |  | 0.85 s |
| d8134443 | 43301–43600 | 300 |  | 0.86 s |
| a135420e | 561–700 | 140 |  | 0.49 s |
| e8a75861 | 526–700 | 175 | 632 | 0.72 s |
| e8a75861 | 43601–43900 | 300 | 43846 | 0.71 s |
| cc79ebca | 1–140 | 140 |  | 0.72 s |
| cc79ebca | 1–175 | 175 | 99 | 0.74 s |
| eec85793 | 141–280 | 140 |  | 0.62 s |
| eec85793 | 176–350 | 175 |  | 0.73 s |
| eec85793 | 43901–44200 | 300 | 43908, 43934 | 0.67 s |
| 4feca2eb | 281–420 | 140 | 353 | 0.76 s |
| 08a9d5f9 | 351–525 | 175 | 353 | 0.97 s |
| 08a9d5f9 | 44201–44407 | 207 |  | 0.72 s |
| 997b3f80 | 526–700 | 175 |  | 0.62 s |
| 997b3f80 | 1–140 | 140 |  | 0.62 s |
| 3882730a | 141–525 | 385 |  | 0.92 s |
| 025cee0e | 45001–45600 | 600 | 45405 | 0.81 s |

## During the speed work

| Seeds | Cause | State |
| --- | --- | --- |
| 50101, 50244 | [The remedies kept no stored branch](bugs/bug-system-test-keeps-no-stored-branch.md) | Corrected |
| 50566 | [A repair needed `up`](bugs/bug-system-test-repair-needs-up.md) | Corrected |
| 50859 | [An unused copy counted as a node](bugs/bug-system-test-counts-superseded-copy.md) | Corrected |
| 51191 | A resent transfer got 503, because the only archive node refused the download of its block as busy. Two reruns passed | Open |

| Commit | Seeds | Runs | Failed | Slowest transfer |
| --- | --- | --- | --- | --- |
| f609c2bb | 1–100 | 100 |  | 0.67 s |
| f609c2bb | 50001–50100 | 100 |  | 0.74 s |
| d0ebce4d | 101–200 | 100 |  | 0.49 s |
| d0ebce4d | 50101–50200, default verification | 100 | 50101 | 0.68 s |
| d0ebce4d | 201–300 | 100 |  | 0.61 s |
| b88d20bc | 50201–50300 | 100 | 50244 | 0.66 s |
| b88d20bc | 301–400 | 100 |  | 0.56 s |
| a8f397fe | 50301–50400 | 100 |  | 0.66 s |
| 077a0f0a | 401–500 | 100 |  | 0.52 s |
| 077a0f0a | 50401–50500, default verification | 100 |  | 0.55 s |
| f70eea5e | 501–600 | 100 |  | 0.82 s |
| 8cb49f22 | 50501–50600 | 100 | 50566 | 0.74 s |
| 0136a4d8 | 601–700 | 100 |  | 0.57 s |
| 0136a4d8 | 50601–50700 | 100 |  | 0.69 s |
| 0136a4d8 | 1–100 | 100 |  | 0.77 s |
| 0136a4d8 | 50701–50800, default verification | 100 |  | 0.68 s |
| b15701af | 101–200 | 100 |  | 0.57 s |
| bfb90014 | 50801–50900 | 100 | 50859 | 0.81 s |
| 8bf7f96d | 201–300 | 100 |  | 0.63 s |
| f1964ea3 | 50901–51000 | 100 |  | 0.78 s |
| 6c8a36f5 | 301–400 | 100 |  | 0.66 s |
| 6c8a36f5 | 51001–51100, default verification | 100 |  | 0.86 s |
| 6c8a36f5 | 401–500 | 100 |  | 0.68 s |
| 2f858db1 | 51101–51200 | 100 | 51191 | 0.74 s |
| 2f858db1 | 501–600 | 100 |  | 0.85 s |

## Before the fixes, and while testing them

A first batch of seeds 401 to 600 at 99ba087f printed no failure, but its count and its slowest transfer were lost.

| Commit | Seeds | Runs | Failed | Slowest transfer |
| --- | --- | --- | --- | --- |
| 3b11aef3 | proposer faults | 40 |  | 1.80 s |
| 3b11aef3 | 10001–10700 | 700 | 10430 | 1.67 s |
| uncommitted | proposer faults | 80 |  | 1.01 s |
| 3b11aef3 | 202 | 60 | 202 | 29.95 s |
| 3b11aef3 | `start-by-hand` | 110 | 106 | 6.90 s |
| 3b11aef3 | `declare-destroyed` | 120 |  | 0.95 s |
| uncommitted | 20100, 20116, 20239 | 12 | 20116 (4 times), 20239 (2 times) | 0.17 s |
| uncommitted | 20116, 20239 | 12 |  | 0.24 s |
| uncommitted | 1–400, 20001–20400 | 800 | 20100, 20116, 20239, 20353 | 0.71 s |
| uncommitted | 401–700, 30001–30400 | 700 |  | 0.92 s |
| uncommitted | `work-beside-fault` | 150 |  | 0.38 s |
| uncommitted | 40351, 201351 | 8 |  | 0.12 s |
| uncommitted | repetitions and single actions | 66 | 40739 (3 times) | 0.34 s |
| uncommitted | 40739 | 3 |  | 0.44 s |
| not recorded | 41875 | 6 |  | 0.09 s |
| uncommitted | 42227 | 4 |  | 0.13 s |
| uncommitted | 42227 | 4 | 42227 | 0.09 s |
| uncommitted | 202, 1045, 10430, 20100, 20239, 41754, 41948 | 21 |  | 0.26 s |
| uncommitted | 680 and concurrent commands | 66 |  | 0.48 s |
| uncommitted | 142 and moved hosts | 36 |  | 0.51 s |
| e8a75861 | 632 | 6 |  | 0.21 s |
| uncommitted | 632 and faulty releases | 24 |  | 0.35 s |
| uncommitted | 99 | 12 |  | 0.15 s |
| uncommitted | 353 | 6 |  | 0.49 s |
| uncommitted | 43846 and `remove-host` | 41 | 21 | 0.52 s |

Three runs of CI during the work on speed each had seeds 1 to 700:

| Commit | Failures | Slowest transfer |
| --- | --- | --- |
| d4be50dd | | 1.06 s |
| e61d5133 | 616, a look-up at a busy archive beside a silent peer, like 51191 | 0.85 s |
| 17673fac, with the fix of that and 12 further seeds | | 0.85 s |

## The last batches

Five of 6,328 runs failed, and 3,928 of the runs had new seeds. None failed for a late transfer, a loss or a wrong answer. None of 300 further runs with proposer faults failed.
CI's 712 seeds passed on two further commits. So there is still no series of 3,000 runs, half of them new, without a failure.

| Seed | Cause | State |
| --- | --- | --- |
| 700224 | [The test counted an unused copy](bugs/bug-system-test-counts-unused-copy.md) | Corrected |
| 740928 | [The test counted the remains of a failed unmount](bugs/bug-system-test-counts-failed-unmount.md) | Corrected |
| 741323 | [`churn` held a mutex during calls](bugs/bug-churn-holds-mutex-during-calls.md) | Fixed |
| 741123 | [An interrupted `add` across a rollback](bugs/bug-add-across-rollback-leaves-node.md) | Open |
| 741325 | A node that one directory had added left through its control file, and `drain` in the other had never seen it: `unseen-node-cannot-be-drained` | Open |

| Commit | Seeds | Runs | Failed | Slowest transfer |
| --- | --- | --- | --- | --- |
| 647bfd79 | 700001–700028 | 28 |  | 0.51 s |
| 647bfd79 | 700101–700300 | 200 | 700224 | 0.84 s |
| 647bfd79 | 700301–700400, default verification | 100 |  | 0.52 s |
| 647bfd79 | 700401–700600 | 200 |  | 0.66 s |
| 647bfd79 | 700601–700700, default verification | 100 |  | 0.97 s |
| 647bfd79 | 700701–700900 | 200 |  | 0.79 s |
| 647bfd79 | 700901–701000, default verification | 100 |  | 0.69 s |
| 647bfd79 | 701001–701200 | 200 |  | 0.67 s |
| 647bfd79 | 701201–701300, default verification | 100 |  | 0.61 s |
| 647bfd79 | 701301–701500 | 200 |  | 0.92 s |
| 647bfd79 | 701501–701600, default verification | 100 |  | 0.56 s |
| 647bfd79 | 1–300 | 300 |  | 1.10 s |
| 647bfd79 | 301–600 | 300 |  | 1.37 s |
| 647bfd79 | 601–900 | 300 |  | 0.76 s |
| 647bfd79 | 901–1200 | 300 |  | 0.80 s |
| 647bfd79 | 1201–1500 | 300 |  | 0.66 s |
| fcb1ea3a | 720001–720200 | 200 |  | 0.86 s |
| fcb1ea3a | 720201–720300, default verification | 100 |  | 0.62 s |
| fcb1ea3a | 1–300 | 300 |  | 0.89 s |
| fcb1ea3a | 720301–720500 | 200 |  | 0.86 s |
| fcb1ea3a | 720501–720600, default verification | 100 |  | 0.52 s |
| fcb1ea3a | 301–600 | 300 |  | 0.85 s |
| fcb1ea3a | 720601–720800 | 200 |  | 1.10 s |
| fcb1ea3a | 720801–720900, default verification | 100 |  | 0.66 s |
| aee7ddd3 | 740001–740200 | 200 |  | 0.79 s |
| aee7ddd3 | 740201–740300, default verification | 100 |  | 0.88 s |
| aee7ddd3 | 1–300 | 300 |  | 0.82 s |
| aee7ddd3 | 740301–740500 | 200 |  | 1.12 s |
| 87ab00ce | 740501–740600, default verification | 100 |  | 0.80 s |
| 87ab00ce | 730001–730075, 12 proposer faults in layout 3,2,5,1,30 | 75 |  | 1.01 s |
| 87ab00ce | 730101–730175, 12 proposer faults in layout 5,3,5,0,30, default verification | 75 |  | 1.03 s |
| 87ab00ce | 730201–730275, 12 proposer faults in layout 5,1,5,5,10 | 75 |  | 0.65 s |
| 87ab00ce | 730301–730375, 12 proposer faults in layout 4,3,7,1,30 | 75 |  | 0.94 s |
| 87ab00ce | 740601–740800 | 200 |  | 0.70 s |
| 87ab00ce | 740801–740900, default verification | 100 |  | 0.61 s |
| 87ab00ce | 740901–741100 | 200 | 740928 | 0.69 s |
| 87ab00ce | 741101–741200, default verification | 100 | 741123 | 0.59 s |
| 87ab00ce | 741201–741400 | 200 | 741323, 741325 | 1.12 s |
| 87ab00ce | 741401–741500, default verification | 100 |  | 0.55 s |
