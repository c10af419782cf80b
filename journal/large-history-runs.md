# Large states and long histories, measured

Unless a run says otherwise, it used three cores of an Intel Xeon for the validators, the load generator and any store, on a machine whose other cores were busy.
The 32 cores are those of an idle AMD EPYC without IFMA. Each figure is of one run.

## Half an hour at 30,000 transfers/s

Five to seven validators, 1,000,000 accounts, one S3 store, and `churn --rate 0.02 --max-down 0.2`: 10 joins, 10 drains, 8 restarts and 8 crashes. The build had the old signer, so the generator took one of the three cores.

| Greatest of samples 30 s apart | First ten minutes | Second | Third |
| --- | --- | --- | --- |
| A validator's private memory (the limit is 211) | 182 MiB | 194 | 184 |
| Descriptors | 75 | 68 | 70 |
| Disk of a node that is no archive, at its last sample | 608 MiB | 614 | 603 |
| The archive node's disk, beside 4.5 GiB in the store at the end | 674 MiB | 788 | 856 |

The p50 was 137 ms, the p99 851 ms, and the median second's p99 232 ms. Nothing stayed pending, and an audit replayed all 53 million transfers.
23 seconds had a p99 over 1 s: 19 during the archive node's drain, whose successor read and indexed the store while the cores had no idle time, and 4 during a join.
In two of them the slowest transfer exceeded 2 s, with 2.4 s at most. The generator itself sent up to 1.4 s late, so this run cannot say what a validator's own core would show.

## Faulty stores

`scripts/measure_store_faults.py`: two agents, four validators, two archive nodes, an S3 and a directory store, 30,000 transfers/s, eight cores, and 12 s for each phase.

| Phase | p99; slowest | Old statements |
| --- | --- | --- |
| No fault | 154; 175 ms | 219 right |
| 12 objects lost, half in each store | 154; 171 | 195 right |
| Truncated | 157; 176 | 180 right |
| Altered | 156; 179 | 168 right |
| One store full | 156; 177 | 183 right |
| 12 objects lost from both | 156; 188 | 221 refused with 503, 2 right |

`status` named the store and counted each object as repaired within its phase. After the last phase `audit` failed and named the store.
A second run, with phases of 10 s, had p99s of 151 to 155 ms. Its audit passed once the objects were put back, and none of 81 outputs and logs had the secret.

## A control group of 4 GiB

`scripts/measure_large_state.py` with uniform senders at 30,000 transfers/s for 120 s. The validators, the generator and each command ran in one memory control group without swap, on ext4 over a loop device. No process was killed.

| | Four validators, 10,000,000 accounts | Two, 30,000,000 |
| --- | --- | --- |
| Peak of the group without page cache | 2,030 MiB | 3,470 MiB |
| A validator's private memory (limit) | 293 MiB (382) | 631 MiB (764) |
| p99 with; without a snapshot | 193; 181 ms | 154; 142 ms |

The second network had `--snapshot-interval 512`. Idle, a killed node of it served again after 4.9 and 5.0 s, and after 5.1 s from a snapshot whose carrier was not accepted yet. With two nodes that includes resuming the chain.

| At 30,000,000 accounts, beside the running validators | Before | Now | Of that, the keys that validators share |
| --- | --- | --- | --- |
| `audit --replay-all` | 4.7 GB | 1.8 GB | |
| `replay` | 1.7 GB | 1.2 GB | |
| `backup` | 2.5 GB | 1.2 GB | 1.2 GB, after the ledger is freed |
| `snapshot save` | | 0.9 GB | |
| `recover`, without validators | 2.4 GB in an agent | 1.8 GB | 1.2 GB |
| `restore`, without validators | 4.9 GB | 2.1 GB | |

The causes were private copies of the keys, buffers that doubled while they grew, a cloned ledger, and `GOGC=100` on tables without pointers. The changes were not timed one by one.
The audit's model takes 48 bytes an account, and with it the group reached 4,000 MiB, so there is no margin.

## 250 million transfers on 32 cores

`generate --transfers 250000000 --accounts 1000000 --nodes 3` with a directory store, then `scripts/check-statements` and `audit --replay-all`.

At first 120 million took 156 s, with 19 cores busy. The guess had been that signing was the limit, and that a shared field inversion would do. But only the signing is parallel:
a profile gave 0.9 µs a transfer to Pebble's compactions, which overlap and so run one at a time, 0.4 to execution and 0.35 to the upload.

| Change | Effect |
| --- | --- |
| Signing eight at a time on the verifier's kernels, with a table that each digit reads whole | 18 to 23 µs a signature became 5.7 to 6.0 with IFMA. A multiplication takes 3.3 µs, and 7.3 with AVX2 |
| Runs of the index up to 16 times as long while `generate` has a backlog | With the signer, 250 million in 173 s: 1.44 million a second. Not timed alone |

A table with wider digits and secret indexes would be twice as fast again, and was rejected since it leaks the nonce through the cache.

The statements of four accounts, with 17 to 30,973 transfers, equalled a scan of all 500,800 blocks. A page took 7 to 17 ms, and at most 27. The archive node held 1,612 MiB, of which the index took 1,014.
`up` with 30,000,000 accounts took 19 s.

The audit passed, but took 282 s, since a node encodes one stream on one thread. It now reads four: 15 million transfers on eight cores took 7.5 and 8.1 s instead of 16.5 and 16.2,
and 100 million on 32 cores took 46 s. That machine's host was busy, and `generate` made only 1.04 million a second on it.

`audit --results` parsed its file once for each of about eight passes, and now scans a binary copy. With both changes, 2,100,000 rows on a chain of 53 million took 129 s instead of 163, while other work shared the cores.
Most of the rest is the replay, and reading all decisions again for each 2,097,152 rows.

## The index of uniform accounts

`BenchmarkIndex` with 30,000,000 accounts.

| Last level | Transfers | Bytes a transfer | CPU a transfer | Seek |
| --- | --- | --- | --- | --- |
| MinLZ | 25 million | 26.6 | 5.2 µs | 27 µs |
| Pebble's "balanced" profile | 25 million | 26.6 | 5.1 µs | 31 µs |
| **Zstandard** | 25 million | 21.2 | 4.9 µs | 200 µs |
| Zstandard | 100 million | 23.0 | 7.3 µs | 82 µs |

With the stubs and the retention a billion would take over 24 bytes a transfer, and the figure still rises. Each transfer has three keys, and fewer would need values that merge across runs.

## Can an index omit a transfer?

No reader can tell a missing key from no transfer. Deleted, truncated and altered files, and those of another node's index, each cause an error or a smaller coverage, which a test now checks.
One case was open: a release with another encoding of the keys, since the index stated no version. It now does, and one of another version is built again.

## Not built

Archive nodes upload no snapshots. At 30,000,000 accounts those would triple the store, and without the account seed it still could not be restored, so `backup` adds both.
A new archive node still reads each object twice, for its stub and for the index.
