# The release gate

## The problem

`compare` passed a candidate with 15% more CPU, and one that leaked 2 GB an hour. Two runs of one binary differed by 10%, so no
threshold could have separated them. The goal: fail 10% more CPU and a leak of 64 bytes a transfer, pass a rebuild, and take at most 3 minutes.

## The design

A validator's CPU time in one second was 43 to 213 ms at 3,000 transfers/s. Each source of that spread has its own remedy:

| Source | Size | Remedy |
| --- | --- | --- |
| The machine and the block interval | Up to 70% within 20 s, on all validators at once | Both releases run at the same time |
| The site, the archive role, the position in the relay | 5 to 10% of CPU; a factor of 10 in bytes sent | Each validator runs both releases (a crossover) |
| The proposer's role, which may follow the build | About 40% | A factor in a multiplicative fit, estimated within processes |
| The conformance checks | 100 ms on one validator, every 2 s | They pause while a period is measured |
| The process's age | Not measured | Every validator restarts before each period, the halves in step |
| The rest, for each process | About 2% | Student's interval over validators |

The seconds of one process are not independent, so they are not observations. One validator in one round is.

Dropping the proposer's seconds would have been simpler than the fit, but would hide a regression in the busiest role. With a candidate that gets
every term, the test's simulated intervals of all three rounds cover the truth within four points of 95%.

The live heap is read after a forced collection every 2 s. Its slope is the median between any two readings, since a snapshot's buffer is live at
one or two. Forced collections replace most natural ones, so a candidate that allocates more shows in `allocated` and less in `cpu`.

The limits are 5% and 24 bytes: about halfway between a rebuild and each defect. An interval that contains its limit is no verdict.

## Where the figures come from

| Option | Why not, or why |
| --- | --- |
| pprof on the client API | Clients are untrusted |
| A loopback port | Any local user could use it, and `--api-tls` promises no plain port |
| A socket in the node's directory | Paths are limited to 107 bytes, and a copy of the directory trips over it |
| An abstract Unix socket, with both sides checking credentials (chosen) | No port and no file, but only on Linux |

Verification time is the verifier thread's CPU clock. Wall time would mostly measure waits for a core.

A function's cost includes the libraries that it calls, because the flat profile named `sha256.block`. Each function gets the same paired
interval as the total.

## Tuning

On three cores of a shared Intel Xeon, ten validators, 3,000 transfers/s. Changes of CPU time in percent. None of these runs counts below.

| Design | Rebuild | 10% more CPU | Leak, and its bytes |
| --- | --- | --- | --- |
| One round, 2 × 20 s | **+13.9 ± 3.0, +15.1 ± 2.0** | +11.2 ± 3.1, +11.3 ± 3.5 | +2.5 ± 2.2 (63), +2.8 ± 3.4 (69) |
| The same, without conformance checks | -0.1 ± 2.0, +1.1 ± 2.5 | +9.7 ± 2.8 | +3.8 ± 1.4 (67) |
| Up to three rounds of 2 × 10 s | +1.1 ± 1.6, -1.2 ± 1.9 | +10.1 ± 3.3, +12.1 ± 4.4 | +1.5 ± 5.0 (64), +1.6 ± 2.0 (64) |

The first "rebuild" was linked with `-randlayout`, to be a harder test. It took 14 to 15% more CPU in both runs. The likely cause is that a validator
runs much code briefly, so its functions' order matters to the instruction cache and TLB; no counter was read. Later rebuilds differ in their build ID only.

With one round, an interval of ±2.5 points passes a rebuild only about 97 times in 100. A fixed second round would double every run. So rounds
repeat while the result is inconclusive, and each interval has a third of the error rate. A first step that upgraded one validator with all of a
rollout's checks took 7 to 19 s, and was dropped.

An earlier run was discarded: the wrapper that counts written bytes was not comparable, and Pebble's comparison of file systems made the archive nodes panic.

## Trials

The scenario was then frozen. A failure counts only if it is of the right metric and names the planted function first.

**Ten runs at once, three cores each, on a 32-core AMD EPYC.** All 30 verdicts were right, each after one round.

| Candidate | Estimates | Half-widths |
| --- | --- | --- |
| Rebuild, CPU | +0.5 -0.9 +0.1 -0.8 -0.4 0.0 -0.8 +0.2 -0.4 -0.3 | 1.0 to 3.9 |
| 10% more CPU | 11.3 11.2 9.4 11.4 10.7 11.7 9.6 11.2 10.3 10.4 | 1.4 to 4.8 |
| Leak, bytes | 63 68 64 66 66 67 67 67 64 68 | 5 to 8 |

The leak is 66 bytes for each *accepted* transfer. Of the 20 runs without it, 2 had an interval of heap growth that excluded 0, by 1 byte. One of the CPU intervals
excluded 10%. So the heap's intervals are somewhat too narrow.

**One run at a time on the shared Xeon.** During the first 15 runs, compilers, linters and up to two other networks used the same three cores. No verdict was
the opposite one, but two rebuilds in that time ended with exit status 3, so it passed only 8 of 10. Runs took 51 to 134 s, and five had a second round.

| Candidate | Estimates | Half-widths |
| --- | --- | --- |
| Rebuild, CPU | +1.3 -0.9 +0.8 **+2.7 +0.2** -0.6 +0.4 +0.4 +0.6 -0.3 | 1.6 to 2.6; **5.0 and 11.5** |
| 10% more CPU | 8.6 8.5 11.3 9.3 11.6 9.4 10.7 11.6 10.4 9.0 | 1.4 to 4.3 |
| Leak, bytes | 66 66 68 69 71 67 63 68 66 64 | 4 to 10 |

The slowed restarts left those two no time for a third or a second round. One CPU interval of the slower candidate excluded 10%.

**The EPYC again, on a later commit, while its cores waited for the hypervisor for 17 to 31% of the time.** This series missed the goal: one rebuild and two slower candidates
ended with exit status 3. No verdict was the opposite one.

| Candidate | Estimates | Half-widths |
| --- | --- | --- |
| Rebuild, CPU | -2.3 -2.1 -2.2 -2.1 +0.2 +1.2 +1.2 **+1.5** -1.4 -1.3 | 2.8 to 5.7 |
| 10% more CPU | 11.7 10.1 12.0 10.3 **7.5** 9.6 10.4 9.3 **7.7** 10.0 | 2.9 to 5.8 |
| Leak, bytes | 63 67 63 68 68 66 71 73 63 65 | 9 to 18 |

A round took about 80 s there, of which 24 were warm-up and measurement, so the timeout allowed no second round, or no third. The halves had restarted in turn. They now
restart a batch each at the same time, which takes a fifth of the validators down and halves that cost.

**The EPYC after that change.** All 30 verdicts were right, each after one round, in 43 to 50 s. The hypervisor took under 1% this time, so the series does not show what
the change gains on a slow machine.

| Candidate | Estimates | Half-widths |
| --- | --- | --- |
| Rebuild, CPU | -1.6 -0.7 -0.6 -0.1 +0.4 +0.1 -0.3 0.0 -1.0 +0.1 | 1.4 to 2.9 |
| 10% more CPU | 9.9 9.6 9.1 8.7 9.7 10.4 9.6 10.0 10.5 9.8 | 1.2 to 2.7 |
| Leak, bytes | 62 67 62 67 63 67 66 60 67 68 | 4 to 12 |

**The shared Xeon at a load average of about 100 on 32 cores**, two runs of each. The slower candidate failed with +12.4 and +10.1, and the leak with 68 and 65 bytes. One rebuild passed. The other
ended with exit status 3 after two rounds, with half-widths of 10 points and 137 bytes. Its last period had a snapshot; whether that or the load widened the intervals is not known.

**Above the signature budget** (12 validators, a budget of 500/s, on the loaded Xeon, before that change): rebuilds -1.0 ± 2.8 and -0.5 ± 5.2, which pass, and the
slower candidate +8.5 ± 2.1 and +9.1 ± 2.8, which fail. No run had more than 12 validators.

## The trials at `853cece5`

`scripts/measure_canary.py` ran ten trials of each candidate, eight at a time on three Zen 5 cores each. All 30 verdicts were right, after 44 to 51 s. The planted 10% of CPU measured 9.1 to 11.7%,
the leak of 64 bytes 64.7 to 70.7, and the rebuild -0.8 to +1.2% of CPU. Of six earlier trials at a load average of 100, one rebuild was inconclusive.

## The rules in detail, at `f21ef4da`

### The step

```yaml
- compare: {baseline: default, candidate: v2, max_increase: {cpu: 5%, sent: 25%}, max_rounds: 3}
  for: 20s
  timeout: 150s
```

A **round** restarts half of each host's and site's validators on each release, and measures for half of `for`. Then the halves exchange releases and
are measured again, so each validator is compared with itself. The cost of moving roles, such as the proposer's, is fitted and removed.

Another round follows while the result is inconclusive, within `max_rounds` and `timeout`. The 95% holds for all rounds together.
The releases stay mixed afterwards.

| Key of `max_increase` | Measures, for the mean validator | Default |
| --- | --- | --- |
| `cpu` | CPU time per accepted transfer | `5%` |
| `heap_growth` | Growth of the live heap per accepted transfer, beyond the baseline's | `24B` |
| `allocated`, `sent`, `written` | Bytes allocated, sent to peers and written to disk, per accepted transfer | Only shown |
| `verification` | CPU time per signature of a peer that it checked | Only shown |

A defect in one role is divided among all validators: 64 bytes leaked only by a transfer's entry node count as 6 of ten. Above the
signature budget the validators' loads differ more, so use more of them. Rehearse a slow leak with a longer `for`, up to 20 minutes.

### Why it differs

For an increase of CPU time, heap or allocations, the report names up to five functions, each with the libraries that it calls. For their callers, use the saved profiles:

```sh
cd runs/canary-*/profiles/step-1
go tool pprof -diff_base release-default-cpu.pprof release-candidate-cpu.pprof
```

A validator whose result for a block differs from the proposer's names the first difference in its log, in `status` and in the report:

```
the first difference is at account 9242, in transfer 19 of block 74 (56 from account 9242 to account 8, nonce 0; ID 6b0b…):
on n6 (release candidate) it is accepted and the balance is 999999945, but on n3 (release default) it is accepted and the balance is 999999944
```

That needs the proposer's process, which remembers the last 120,000 transfers that it proposed, in up to 1,024 blocks.

These commands work on any running network, such as one that `--keep-on-failure` left:

| Command | Gives |
| --- | --- |
| `profile SELECTOR [--cpu 10s] [--heap] [--output DIR]` | A profile of each node, and their sum for each release. It needs an operator's credential, and no port or restart |
| `logs SELECTOR --merge --since 2m` | One timeline, by the hosts' clocks. Standard error has the time of its last write |
