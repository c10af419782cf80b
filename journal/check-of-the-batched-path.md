# A check of the batched main path

A model that wrote none of the code ran these cases once each, on real processes of `d45774f7`, on tmpfs. Two networks at a time shared three cores,
which were mostly 60 to 95% busy, so the runs say little about speed. **None had a wrong answer or a loss.**

## The promise check

`promises.py --nodes 20 --rate 300` ran on asyncio's own event loop, since `uvloop` was not available.

| | `--proposers 1 --seed 9101`, with `up --signature-budget 5` | `--proposers 3 --seed 9102` |
| --- | --- | --- |
| Transfers, with the replay's | 134,828 | 140,712 |
| p50 / p99 / slowest, ms | 137 / 966 / 2,258 | 268 / 594 / 1,275 |
| Checks passed | 38 of 42 | 41 of 42 |

The script still assumed 8,192 pending transfers for a node, and the limit had doubled. That failed `check_caps` in both runs. In the first it also filled no pool, which failed
`check_full_pool_refuses` and the self-test of `check_errors`. `check_latency` failed there after all nodes were killed, when the client itself sent about 2.1 s late.

A third run had the corrected limit, verdicts and `--proposers 3 --seed 9103`, and passed 40 of 42. Three of 72,798 timed transfers were late, at up to 2,493 ms, with a send lag of at most 26 ms, and `check_caps` missed its falsified record.

## Other cases

| Case | Result |
| --- | --- |
| 7 validators with verdicts and a snapshot every 80 blocks; kills, pauses, partitions and a wipe during blocks of up to 6,368 transfers | 588,000 answers, and the audit passed |
| Then, in two `file://` stores, one object each altered, truncated and deleted; a flipped bit in each table of one index, and in a snapshot | The stores were equal again. The statements of 16 accounts equalled a scan of the chain |
| Then `backup`, four of seven disks wiped, `recover`, and `restore` on five nodes | P1 and P2 held, with the same statements |
| 13 validators with verdicts and `--proposers 3`: an upgrade and a rollback; five on a release that skips six of seven signature checks; 1,118 forgeries; seven proposers paused or killed | 459 invalid blocks, no forgery accepted, slowest conflict-free transfer 1,274 ms |
| An upgrade from release 3, then 15,000 transfers/s with all killed and one wiped | Both releases' answers passed the audit |
| Three joiners, with two, three and all nodes killed once the snapshot's partial file appeared | All joined, and the audit passed. The kill may have come after the last chunk |

## One stall

The simulator's `verdicts` family avoids a stall by changing the build of repaired machines. A directed case shows it in three of three seeds, at the default budget:
two of seven machines back a forgery, and a third loses its disk. It is now the known issue `backed-forgery-beside-lost-key`.
