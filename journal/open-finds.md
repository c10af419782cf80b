# Scripts that reproduce earlier bugs

Models that tested payments, drains, recovery and distant sites reproduced these bugs on real processes. The results are those at the time of each find.
[bugs/](bugs) records what was done about them, and the [known issues](../README.md#known-issues) list what is open today.

```sh
go build ./cmd/snownet
scripts/faults/SCRIPT ./snownet records --case CASE
scripts/faults/SCRIPT ./snownet control --case CASE --trigger 0
```

While its bug exists, a case prints a report with a failed check and exits 1. A traceback without a report means that the setup failed.
`--trigger 0` runs the control. The scripts need Linux, and `open_drains.py`, `open_history.py` and `open_latency.py` need the Python packages of [`promises.py`](../docs/testing.md#fault-tests-under-load).

Unless its section names another commit, each result is from one run at 1105a24, where every control passed once. "Earlier runs" counts the failures of the tester's own script, at an earlier commit.

## Drains: [open_drains.py](../scripts/faults/open_drains.py)

The first two cases have five nodes, and are drain-waits-for-decided-transfers. Run the `full-disk` cases as root under `unshare --mount`.

| Case | Trigger | Result | Control | Earlier runs |
| --- | --- | --- | --- | --- |
| `narrow-link` | At 1,500 transfers/s, `fault slow n4 --rate 0.1`, and `drain n4` after 5 s | The drain times out at 75 s. n4 reports 110 pending transfers, and the replay ends with none | No limit: 4 s | One timeout at 75 s, and one drain of 129 s |
| `full-disk` | With `--archive 0`, n4 is partitioned and admits 20 transfers while its peers prune. Its disk fills, the partition heals, and it is drained | The drain times out at 35 s, with 20 pending transfers | Free disk: 4 s | 2 of 2 |

`full-disk` does not check whether the peers decided those transfers. If they did not, the wait is correct.

The next case has six nodes. It ran twice and its control once, at db7eb72.

| Case | Bug | Trigger | Result | Control |
| --- | --- | --- | --- | --- |
| `full-disk-stale-roster` | drain-waits-behind-stale-roster | The disk of n4 fills under load, and one `drain` names n1 to n5 | The drain times out at 40 s. n4 reports about 180 pending transfers, and 2 live nodes of 6. One other node is still `draining` too | Only n4 is drained: 7 s |

## Epochs: [open_epochs.py](../scripts/faults/open_epochs.py)

Five agents with one node each. The first two cases are recreated-node-awaits-unused-epoch, and end with one host returning empty and `up`.
`up` times out at 20 s. The node is `catching_up` and awaits epoch 1, while the other four serve. `failed-recovery` needs `--release-2 BINARY`.

| Case | Trigger | Control | Earlier runs |
| --- | --- | --- | --- |
| `restore` | All hosts are backed up, and restored after a `recover --force` | No recovery | 2 of 2 |
| `failed-recovery` | A host is killed at the prompt of release 2's `recover --force`, which is confirmed and fails. The network resumes and is upgraded | The prompt is declined | 2 of 2 |

The tester also ended `failed-recovery` by reinstalling two hosts and moving their `nodes/NAME/data` back before `up`. That stalled the whole network (1 of 1). No script has that variant.

The other two cases start with three nodes, and end with two accepted transfers for one nonce. Each and its control ran once, at the commit that added them.

| Case | Bug | Trigger | Control |
| --- | --- | --- | --- |
| `silent-quorum` | forced-recover-beside-later-quorum | A second directory adds six validators, whose hosts are then killed. The first three hosts are restored from earlier images, and `recover --force` runs | The six keep running, and `recover` refuses |
| `silent-survivor` | up-beside-silent-survivors | A second directory recovers with n2 alone, whose host is then killed. The other two hosts are reinstalled with their old data directories, and `up` runs | The host of n2 answers during `up` |

## History: [open_history.py](../scripts/faults/open_history.py)

The first case is [fixed](bugs/bug-distant-batch-needs-retry.md). It has six nodes in three sites, with one archive node.

| Case | Trigger | Result | Control | Earlier runs |
| --- | --- | --- | --- | --- |
| `distant-batch` | Under load, 1,000 transfers are sent 0.1 s apart. A node at 300 ms from the archive node prunes them, and receives them again as one batch | 503 after 30 s, with 780 `accepted` and 220 `refused` | 70 ms: 200 after 9 s | 2 of 2 |

The script uses `--site-rtt` and sends only the first request. The tester delayed IP packets between network namespaces instead, and got about 570 results.

The next two cases have four nodes. Each and its control ran once, at db7eb72.

| Case | Bug | Trigger | Result | Control |
| --- | --- | --- | --- | --- |
| `foreign-history` | foreign-history-counted-as-dropped | Above height 220, the network stops and n3 gets another network's `history/` of about 3,000 blocks. `recover --force` runs | `audit` fails P1 for 2,839 dropped blocks | n3 keeps its history |

## Releases: [open_releases.py](../scripts/faults/open_releases.py)

Three nodes. The case needs `--release-2 BINARY`. It and its control ran once, at db7eb72.

| Case | Bug | Trigger | Result | Control |
| --- | --- | --- | --- | --- |
| `relinked-releases` | linked-releases-outlast-deletion | Release 2 runs `up --release candidate` with a linked `releases/`. After `down --delete`, the current binary does the same with the same link target | n0 runs release 2 | No link |

## Latency: [open_latency.py](../scripts/faults/open_latency.py)

Six nodes in three sites. The case is [narrow-link-delays-site-peer](bugs/bug-narrow-link-delays-site-peer.md). It and its control ran once, at the commit that added the script.

| Case | Trigger | Result | Control | Earlier runs |
| --- | --- | --- | --- | --- |
| `narrow-proposer` | At 200 transfers/s, `fault slow PROPOSER --rate 0.6` for 8 s | Up to 3.9 s through the proposer's site peer, and 0.7 s through the other sites | No limit: 0.22 s | 7 of 7 |
