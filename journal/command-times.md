# The time of every command and API call

**Problem.** `scripts/time-commands.sh` covered a third of the commands, and none of the new ones. It now times all but `node`, `POST /v1/drain` and `POST /v1/archives`,
which run inside `up`, `drain` and `add --archive`. It lists whatever the binary has that it leaves out.

## The survey

One run each at 857dfa1e, on an idle virtual machine with 32 AMD EPYC cores. Nobody had used either size before.

```sh
scripts/time-commands.sh bin/snownet 7 3000 30000
scripts/time-commands.sh bin/snownet 45 4000000 20000000
```

| Call | Small, ms | Large, ms | What bounds it |
| --- | --- | --- | --- |
| `benchmark`, with probes of 1 s | 59,043 | 64,320 | Its probes, and the overload after each |
| `generate` | 583 | 35,976 | 20 million signatures and their execution |
| **`backup`** | 984 | **29,385** | Fixed below |
| **`ledger export --transfers`** | 137 | **27,868** | Partly fixed below |
| `audit --replay-all`; `audit` | 194; 337 | 20,821; 9,970 | One stream of JSON blocks |
| **`keys export`** | 46 | **18,417** | Fixed below |
| `restore` | 1,826 | 15,741 | Not traced |
| `restart --all` | 7,820 | 14,939 | Its batches |
| `run`, of 3 s; `demo`, of 1 s | 7,993; 4,045 | 11,785; 4,136 | |
| `recover --force` | 2,926 | 8,357 | Not traced |
| `down --delete` | 660 | 4,944 | |
| `restart --resync` | 3,827 | 4,607 | |
| `check`; `rules activate`; `churn`, of 2 s | 3,732; 3,728; 3,441 | 4,082; 3,736; 3,727 | |
| `add`; `add --archive` | 2,820; 2,922 | 2,439; 2,444 | The 32 blocks of a roster change |
| `drain`; of an archive node | 2,126; 2,141 | 2,384; 4,125 | The same |
| `credential rotate`; `revoke`; `issue` | 2,934; 1,081; 317 | 3,119; 971; 632 | |
| `up`: first; after `down`; after a wipe | 1,578; 1,594; 1,547 | 3,046; 2,525; 1,809 | |
| `replay`, of 1 s; of a trace of 0.5 s | 1,527; 1,055 | 2,665; 1,041 | |
| `account open`; `account set-key` | 1,790; 1,783 | 1,993; 2,005 | The blocks until the key is in force |
| `ledger export` of the balances | 48 | 1,893 | |
| `restart` of one node | 1,196 | 1,479 to 1,640 | |
| `sim load`; `sim measure`; `sim` | 343; 342; 131 | 1,149; 878; 722 | |
| `down` | 837 | 970 | |
| `snapshot save`; `attach` | 40; 122 | 805; 692 | |
| `release add`, `push`, `list`, `remove` | 140 to 298 | 158 to 298 | |
| `transfer`; `fault start`; `trace import`; `agent` | 139; 211; 57; 194 | 277; 229; 224; 209 | |
| `status`; `balance`; `keys generate` | 40; 36; 28 | 187; 180; 103 | |
| Every other command | 22 to 60 | 21 to 86 | `version` takes 22 |
| 500 settled transfers, as a batch; as a stream | 27; 35 | 58; 41 | |
| Every other call of the API and the dashboard | 8 to 24 | 8 to 17 | Starting `curl` takes about 8 |

`discard`, `disable-archives` and `host remove` were timed as refusals.

## The fixes

The two builds (3dffc9d3 and e2c0010e) alternated on one network of 9 validators, 4 million accounts and 20 million transfers. Both exports had the same hash in all runs.

| Command | Before, s | After, s | Cause, and the change |
| --- | --- | --- | --- |
| `keys export` | 16.9, 14.1, 11.4 | 1.3, 1.3, 1.4 | It built the document in memory and then indented a copy. It now streams the same bytes. |
| `backup` | 31.6, 29.8, 40.0 | 14.0, 13.7, 16.8 | `encoding/json` took 68% of the CPU time to carry the blocks as a task's response. A `[]byte` now takes the faster decoder, and the next segment is read during a write. The two were not timed apart. |
| `ledger export --transfers` | 26.6, 24.4, 30.6 | 19.5, 18.4, 23.7 | One goroutine formatted the rows, at 1.1 µs each. Up to 16 blocks are now formatted at once. |

An agent also no longer scans a task's response, nor does its client. That gain was not measured.

**A wrong guess.** I expected the export to gain as much as the formatting had taken, and it gained a quarter. It now runs at the pace of `audit --replay-all`, so the likely limit is the node,
which encodes one stream's blocks in turn within the read budget that protects consensus. Streams from several archive nodes would lift that. They were not built.

**Left as it is.** A validator takes 170 ms of CPU time to start, where release 3 took 80. It hashes its binary of 76 MB for the [key of its verdicts](signature-verdicts.md).
