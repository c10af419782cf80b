# Slow is no worse than dead

**Problem.** With a fifth of 150 machines at 60 IOPS, 5,000 transfers/s took 922/1,667/2,231 ms (p50/p99/slowest), five times as long as with the same fifth paused, and every node reported `serving`.
Only a [slow link](degraded-links.md) was avoided. Machines with much stolen time did the same at high rates without any fault.

**Cause.** The pooled test needs about 19 of 20 samples to have locked. With a fifth late, even the best weights would need 377 samples, where a test has about 110. So a decision waited for about the 95th percentile of the locks.
A late peer still answers, after the query's hold time, so it counted as neither lost nor suspected, and nobody reported to the tree. The proposer took the slow decisions for congestion and lengthened the interval, which lengthened the hold time.

## Options

| Option | Verdict |
| --- | --- |
| A threshold for the time of a sync | It misses slow cores, and flags a network whose disks are all slow |
| Each asker scores its peers | It asks each of 2,000 once in 20 to 50 s |
| Always count locks in the tree | It nearly doubles the datagrams (103 to 190 a second), and sampling would decide nothing |
| **A node compares its own locks with the median peer's, and sets the degraded flag** | Chosen. Every answer already has its sender's greatest lock, so no packet changes, and release 4 obeys the flag |
| **Late locks in a first round start the reports to the tree** | Chosen too. It needs no identity, so it covers the second before the flags spread, and more slow nodes than may be avoided |

The tolerance is the usual round trip or the block interval, whichever is longer, plus 30 ms. Only time that a block spends in the node's own verifier and disk counts, or all nodes below a slow relay would flag themselves.
A loaded node counts all of it, since it also reads its sockets late. A late proposer hands over. The detectors for a link stay, because a delayed link delays the answers as much as the blocks.

The error bound is unchanged: it holds for any population that is fixed at the draw, and a count is exact.

## Measurements

Simulated: 600 validators on 150 machines at cost 0.5, with stolen time. The fault starts at second 0, and the figures cover all of it. A slow disk takes 150 ms for each commit of its four validators.
`snownet sim load --fault slow-disks`, `slow-cores`, `slow-fifth` and `pause-machines` inject the same faults, with the proposer's machine among the fifth.

5,000/s for 8 s, p99 in ms, two seeds before and six after:

| The fifth | Before | After | After, from second 2 | With the proposer: before | After |
| --- | --- | --- | --- | --- | --- |
| None | 217, 218 | 215 to 237 | 215 to 233 | | |
| Paused | 401, 414 | 331 to 386 | 213 to 218 | 636, 685 | 635 to 709 |
| Slow disks | 1,771, 2,191 | 350 to 527 | 214 to 222 | 1,630, 1,661 | 335 to 527 |
| Disks with 40 ms a commit | 765, 784 | 450 to 513 | 215 to 224 | | |
| A third of the core | 277, 485 | 260 to 472 | 246 to 285 | 278, 459 | 272 to 540 |
| 200 ms and 5% loss | 428, 464 | 359 to 411 | 214 to 222 | 712, 773 | 620 to 836 |

No transfer took over 943 ms afterwards. The p99 of 8 s is that of the first second, in which a slow disk's own clients wait 500 ms before they resend. So it is up to 1.54 times that of the paused fifth on the same seed.
On 150 real machines, 18 s with slow disks took 192/565/850, and 14 s with the same fifth paused 190/578/980.
At 40,000/s, in one run each of about 15 s, slow cores took 297/854/1,477, slow links 286/955/1,787, and the paused fifth 268/856/1,520.
Steady runs there accepted 99% by samples up to 40,000/s, and 79% at 50,000/s, where the p99 was 1.2 s.

With 2,000 simulated validators at 5,000/s, one seed and 3 s, the p99 was 452 with a paused fifth, 524 with slow disks, 385 with slow cores and 467 with slow links.
In the third second it was 220, 219, 369 and 222, so slow cores at a low rate are the last to be avoided.

Each change by itself:

| Change | Run | Without | With |
| --- | --- | --- | --- |
| The flag | Slow disks at 5,000/s for 5 s, one seed | 377/803/1,224 | 180/582/742 |
| | The same at 35,000/s for 4 s | 641/1,087/1,383 | 358/1,016/1,105 |
| Counting on late locks | Those two runs | As in the last column above | 177/522/600 and 348/1,021/1,077. A third with slow disks needs it |
| Both | No fault, 12% stolen from the median machine, 35,000/s | 416/790/980 | 340/608/879, and 98% sampled |
| Another tree's root replaces a failed one | A paused fifth at 35,000/s for 4 s, p99 of 8 and 11 seeds | 794 to 1,263, and two healthy proposers were demoted | 714 to 1,035, and none was |
| The cutoff of a suspicion ignores the ticks | 90% of 120 validators suspect a paused fifth, 72 seeds | Mean 640, at most 750 | Mean 604, at most 650 |
| Cached load shares | The simulator's profile at 5,000/s | 6% of its time | Not measured again |

A failed root's replacement used to have no open stream to the other sites. The handshake outlasted the timeout, so healthy roots were replaced in turn, and a site lacked a block for 600 to 800 ms.

## Keeping the samples

The first version accepted only 66 to 73% by samples on poor real machines at 30,000 to 40,000/s, where 99% had been. The simulator showed two causes.
A validator with a client took all of its six to eight undecided heights by count. And once flags and suspicions covered 11% of the roster, everybody counted.

| Cost 0.65, 12% stolen, 35,000/s for 5 s, two seeds. About 14% of the validators cannot keep up | Sampled | p50/p99 |
| --- | --- | --- |
| The first version | 35%, 20% | 493/993, 593/1,474 |
| Lower heights wait for the count of the client's, only clients count up to 18% absent, and slight lateness is published only while few are absent | 77%, 65% | 470/994, 518/1,044 |
| Validators without a client allow one more round | 81%, 75% | 464/1,022, 549/1,011 |

The limit on flags also prevents a collapse. Under the backlog of a slow fifth, healthy machines flagged themselves too, up to the 30% at which all flags are ignored.

**Costs.** Beside late peers, a validator without a client accepts one stride later, 250 to 450 ms. In the seconds of those runs in which everybody counted, the p99 was about 300 ms lower, which is the price of keeping Snow.
A node stays avoided for up to 4 s after it has recovered.

## What failed

- **Half the tolerance** changed the p99 with slow cores by under 30 ms in either direction.
- **Reporting a late node as `lagging`,** so that its clients resend at once: the slowest transfers of four seeds went from 2,016 to 2,727 ms to 1,992 to 2,582, and 10 to 20 healthy nodes were reported too.
- **A longer wait for the relay behind a poor link,** to save its fetches: the node then lacked accepted blocks, and was suspected.
- **Opening the streams of new roots within 500 ms,** instead of 5 s: no gain in four seeds of eight cases at 35,000/s.
- **A handover at a quarter of the lateness** for a proposer that is far busier than most: of three seeds it changed one, from 3,065 to 2,952 ms.
- **More follow-up rounds,** in three forms, did not speed up a suspicion. Its tail is the spread of the last heartbeat.

## What stands in the way

**A slow fifth that includes the proposer misses 2 s at four fifths of the capacity.** In four simulated seeds at 35,000/s the slowest transfer took 1.9 to 2.9 s with slow cores, 1.5 to 3.5 s with slow links, and 1.2 to 1.9 s with the same fifth paused. Other runs reached 4.7 s.
Without the proposer, slow cores and links stayed under 2 s, with 1.1 to 1.6 times the paused fifth's p99 over the first 2 s.
A proposer with a third of its core sends a block every 200 ms instead of 105. Its transfers wait in its sockets, which neither it nor its backups count as lateness, so it kept the role for 1.4 to over 3 s.
The backlog then travels in blocks of two to three times the usual size, on machines with a quarter of their CPU to spare. `TestP3NearCapacityWhenTheProposersCoreSlowsDown` shows it.

**The steady median is still 2.3 times its limit.** Of 171 ms at 5,000/s, 95 pass before the entry validator sees the block: half a batch interval, half a block interval, and two trips. The other 75 are the farthest site's locks and their answers.
A uniform sample needs every site, so only a count could save that crossing. Shorter intervals cost syncs, wake-ups and datagrams, which are half of the CPU time at that rate. I changed neither.

**The relay is still uneven.** On the full network at 40,000/s, the roots' machines sent 35 to 81 Mbit/s and were 54 to 77% busy, so they did not set the pace. More chunks would spread the bytes, at the cost of a message for every machine.
