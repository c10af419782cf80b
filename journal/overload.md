# Overload without extra work

**Problem.** On 150 machines, three times the capacity halved the goodput. On 496 machines, 30,000 transfers/s collapsed for good after 40 s: blocks had 200 to 1,000 transfers while 148,000 waited, half of them of one account.

**Roofline.** An overloaded network should answer what it answers at its capacity, or more, since its blocks and batches are larger. A refusal needs one decoded line and one written line, which I estimate at 2 µs.

## What the collapse consisted of

I rebuilt the hottest account's gaps from the results file, and read the blocks' traces.

1. **Nothing was refused.** Each entry validator took 192 transfers beyond its rate, so 2,000 took over ten seconds of work. Transfers that were sent once waited 55 s inside the network.
2. **One account took the whole deficit,** as the collectors' fair order intends. Its newest transfers overtook the rest, which added 400 gaps a second, and it reached its limit of 16,384 after 44 s.
3. **At the limit its transfers travelled without verdicts,** through the proposer's pool. Validators verified 3 to 20 times as much, and proposers were demoted.
4. **The backlog's window fell to its floor.** Stragglers made a decision take 600 to 900 ms with empty blocks, and the window aimed at 500.

## Changes

"Dense" is 24 validators on two or three cores of a shared Xeon, whose rates vary by a third between runs. So the table gives counts where it can. Each figure is one run unless it says otherwise.

| Change | Before | After |
| --- | --- | --- |
| While saturated, transfers without verdicts share the signature budget, and a batch waits 1 s for its verifiers (dense, verifications for each transfer in the worst 2 s) | 4.7 to 10.4, and up to 89 incomplete batches a second | 3.2 to 3.7, and up to 4 |
| A Pool spends no resend budget while transfers lack room, keeps an account in order under a lasting excess, and offers a refused backlog a quarter less | 13% duplicates on a saturated generator core | Not separable from the noise on real processes. In the scripted model, under 50 gaps instead of 306 |
| A Pool's limit on old transfers follows a node's rate (3 validators, offered 220,000/s for 4 s) | 39,800/s, with a tail at 31,000/s on idle cores | 68,000/s |
| A search for a nonce decodes only the match (`BenchmarkFullBlock`) | 369 to 401 µs. Late losers of double-spends made it 8% of the CPU | 112 to 135 µs |
| A refusal's line is appended, not encoded (as `BenchmarkAcceptanceLine`) | 1,018 ns | 83 ns |
| Saturated racers keep what they have when a slow one drops out, wait longer for each other, and gather no verdicts that nobody uses (simulated drain of a burst, six seeds) | 23 to 31 s in three seeds | 16 to 25 s |
| The backlog's window follows the share of machines that are 90% busy, with a floor | | Not timed alone |
| Large rosters take 24 overdue transfers a node, an account with 4,096 gaps must close some first, and gap-closing transfers keep their verdicts | | Not timed alone |
| Overdue transfers wait 4 s before a resend while saturated | 290,000 resends among 750,000 on 496 machines | Not measured there |
| They also stay with a collector that is only suspected (600 simulated validators at 150,000/s) | 213,000 resends, 48,700/s | 112,000, 49,500/s |

`scripts/measure_overload.py` ran 24 validators as six machines on two Zen 3 cores with stolen time, at 23,000/s for 7 s, alternately with `7c06ce60`. Until the backlog had gone they answered 18,200, 19,900 and 16,100/s, against 12,900, 13,700 and 14,100/s.
That includes the other speed work between the two builds. Neither had a demotion, the peak was 249 MiB, the p99 was 145 ms from 5 s after the backlog, and the audits failed only P3.

On two cores of the shared Xeon, that network kept a p99 of 1 s at 21,000/s and missed it at 24,000/s. Offered 72,000/s, it answered 22,300 and 20,200/s. With stolen time it kept 20,000/s, and answered 23,900, 23,900 and 15,000/s of 60,000.
I did not trace the last run. The stolen shares are drawn anew in each run, up to half of a core. All five were audited, had no demotion, and peaked at 248 to 254 MiB.

`sim load --nodes 600 --rate 150000 --cost-scale 0.7` answered 41,700/s before these changes and 49,500/s after them and the other speed work, with 4.1 million signatures instead of 15.6. Before, 35,000/s had a p99 of 734 ms.

## What went wrong, and what I left

- **I meant to give loose transfers verdicts at the proposer.** Runs of nonces would then have to stay in order across batches that finish gathering at different times. A budget bounds the same cost in a tenth of the code.
- **A cap of 131,072 gaps** would have put the limit out of a replay's reach. It only postpones the collapse, and programs and checks rely on the documented 16,384.
- **Counting a race's rate by height** instead of dividing by the racers is more exact while the race is suspended. It gained nothing at 45,000/s, and near the budget it made the slowest simulated drain 31 s instead of 23. I reverted it.
- **Limiting verdictless transfers at any load** would stall a network of three machines for the second in which a paused one is not yet suspected. So the limit needs saturation.
- **The simulator's client sends its newest transfers first,** unlike the SDK. A hot account then jams whatever the validators do, so I judged the gap rules on real processes.
- **There is a valley just above the budget.** Those two Zen 3 cores carry 18,000/s with verdicts, but `benchmark` stopped at 7,660/s: a step to 8,000/s needs two seconds to exceed the budget, in which everybody verifies everything.
- **Memory** stays at 243 to 253 MiB here, also on a validator with a fifth of a core, but reached 333 MiB on stragglers of the full network. A heap under overload has 23 to 46 MB of decided blocks that peers may fetch, and up to 25 MB of pool entries. I have no profile of such a straggler.
- An entry validator still counts its pending transfers once for each block under congestion, which was 2.5% of eight validators' core.

## The rules in detail, at `f21ef4da`

### Overload

Each stage limits the one before it, so the excess waits at the clients. The network is **saturated** while over a quarter of its machines are 75% busy.

| Stage | Limit |
| --- | --- |
| The undecided chain | Twice the **window**: the transfers that are decided in 400 ms, or 700 ms in a race, and 100 ms more from 500 validators on |
| A block | One window of recent transfers. A backlog may double the decision time while at most a fifth of the machines are 90% busy, and always gets 128 and an eighth |
| The proposer's queue | One block. Each acknowledgement states the room that is left |
| A collector | An equal share of that room, which doubles in each round trip |
| An entry validator | While blocks leave a backlog or are late: what it answers in 1.2 s, plus 192. The rest gets 429, before its signature is checked |

**Order.** Entry validators and collectors send first the transfers under 1.5 s old, with accounts taking turns. An eighth of each packet is kept for the **overdue** ones.

**Fairness.** The accounts with the most pending transfers get 429 first, and one gets at most half of a limit. Overdue transfers, and all after 3 s of full blocks, get as few as 24 instead of 192 in a large roster.
During a backlog, an account with 4,096 gaps gets 429 for those of them that are over 256 beyond its next nonce, and from 12,288 gaps on for any that far.

**No extra work.** A holder sends a transfer again only if its route changes or a timeout expires, and not while it waits for room. A saturated network's blocks carry at most the
signature budget without verdicts. [The journal](overload.md) has the other rules, and the measurements.

**Routes.**

- An entry validator whose collectors acknowledge nothing for three timeouts, and at least 300 ms, sends to the proposer itself.
- A collector whose proposer does not acknowledge sends through a backup, which keeps a copy in case it takes over.
- Under load a collector uses its streams to the proposers, where one message holds 512 transfers and a datagram only 14. If a stream fails, it turns to a backup's, or else to datagrams.
- After two unacknowledged datagrams to one peer, a sender halves their size, down to five transfers, in case the path has a small MTU. It tries the full size again at most once a second.
- Without a quorum, collectors keep their transfers. When it returns, proposals wait up to 1 s for the choice between the sides' branches.

The block interval rises to 150 ms with the rate of transfers, and while some machines are saturated. It rises up to 400 ms once decisions take over 200 ms,
but only while blocks hold at most 4,096 transfers. A block waits at most 80 ms for the verification of its batches.

`status` and `replay` name the stage that is the bottleneck.

### Limits

| What | Cap | When it is full |
| --- | --- | --- |
| Pending transfers at an entry validator | 16,384; 12,288 for overdue ones and during a stall. One account gets four fifths. Those outside their nonce window do not count against one that opens no gap, up to 32,768 in all, or against one that is likely to proceed, up to 31,744. Fewer under overload | 429 with `Retry-After` |
| A collector's pool | 32,768 transfers in the same shares, kept until blocks have had room for 30 s | Refused; the sender keeps them. A transfer near a growing run of nonces may displace a waiting one, which its sender also keeps |
| A proposer's queue | 8,192 recent and as many overdue transfers beyond its room | The batch is refused; its collector keeps it |
| Unacknowledged transfer packets | 4 to 32 for each sender | The rest wait |
| A block | The window, from 4,096 transfers to `--max-block-transfers` (default 16,384, at most 24,576) | The rest wait for the next |
| The undecided chain | 16 blocks (4 in a race), or `--depth` if that is less. Two windows, from 6,144 transfers to four full blocks | No block is proposed |
| Undecided blocks on all branches | 256, and 32 invalid ones | A new block is dropped, and fetched again if peers name it |
| Blocks being fetched | 64 | The highest is given up |
| Copies of an undecided block for peers that fetch it | 5 MB/s | The peer asks another holder |
| Queries | 130 a second, and 65 saved up | The next round waits |
| Queries held for an answer | 512, for at most 1 s | Answered at once |

Polls travel on their own UDP socket, so they never queue behind blocks or downloads.
