# An outside check of account changes

Each case ran once, on real processes and three cores of a machine whose other cores were busy. No node lost data or gave a wrong answer.

## The older promises

`promises.py --nodes 20 --rate 300`, with the [42 checks](promise-check.md). The default size was not run.

| Build | Options | Checks passed | p50 / p99 / slowest, ms |
| --- | --- | --- | --- |
| 6d17d816 | `--proposers 3 --seed 9202` | 41 | 272 / 1,059 / 2,174 |
| 191ab71d | `--proposers 1 --seed 9201`, and `up --signature-budget 5` | 42 | 149 / 416 / 840 |

The first run missed the 2 s in 48 of 73,287 cases, just after all nodes had been killed and started. Builds and a second network shared its cores.
In the late batches that I sampled, the client sent the first request 1.6 to 1.7 s late, and the answer took under 0.5 s. It was not repeated.
An earlier start of the second run ended before any load, because the build of its faulty release failed.

## The newer promises

| Promise | Case | Result |
| --- | --- | --- |
| Only the key in force signs; `key_replaced` is final; a retry gets the same index and height | `account_changes.py --nodes 6 --rate 500 --signature-budget 5 --seed 11 --seconds 130` on 6d17d816 | 177 replacements, 53 openings and 4,141 transfers. All 16,150 exchanges agree with the model, 419 `key_replaced` among them. Two earlier starts crashed in the script's own checker |
| `account open` and `set-key` can be run again | Killed or timed out during a partition, and three at once, on a network of release 3 after its upgrade; then a backup and a restore | One change each time |
| A `Payer` pays once | Python and TypeScript workers on one nonce file, killed 66 times, while nodes were killed, paused, cut off and resynced | 4,000 payouts, each paid once. Both followers saw each once |
| The quarantine keeps last copies | A lossy `recover` without the only archive node, its return as `diverged`, and `restart --resync --force` | It restored heights 1 to 223, which no other node had |
| `restart --all --verify` switches every node | Beside a stopped and a paused node, killed halfway, and with joins, under load | Every node and joiner had the mode after a completed command. The audit passed |

The refutation of false epochs and the import by lagging validators were only read. No run shows that the import mode began.

## Found

- The remedy for `chain_replaced` paid the next owner of a dropped index. [The options](opening-accounts.md#the-index) are in the design's entry.
- By reading: if a power loss zeroed the start of a nonce file's last record and kept its end, the synced record before it no longer parsed. That payout could get a second nonce.
- `restart --resync` of a diverged archive node advised `add --archive`. The new node had none of the missing blocks after 40 s, and the refusal stayed. It now names `--force` too.

By reading, and not tried: beside a replay that uses the same sender, a repeated `account open` does not close the abandoned nonce. If the first opening is then still pending at a cut-off node, both may take effect.
