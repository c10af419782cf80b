# Opening accounts and replacing keys

**Problem.** The genesis fixed every account and every key. A service could add a customer only by assigning a spare account whose key the operator also had,
and a leaked key could not be replaced. Both need transactions that change which later blocks are valid, so a mistake forks the chain.

## Which key verifies a signature

Signatures are verified at seven call sites, most of them without the block's ancestors: the API, collectors, the proposer, verdict servers, a block that arrives before
its parent, the check of a claimed forgery, and the replay of a log. Their results are kept in pools, in the racers' cache, in verdicts and in the log's backing and rejection records.

| Option | Verdict |
| --- | --- |
| Look the key up in the state | Every one of those results is then true only for a range of heights on one branch. Each site needs a height, a wait for the ancestors, and an invalidation |
| The transaction carries the number of its key | Results stay true, but a validator that lags cannot verify, and a recovery gives a number to another key |
| The transaction carries the key itself, unless that is the genesis key | Chosen. It costs 32 bytes for each transfer of such an account, and nothing for the others |

The entry validator adds the key, so clients sign and send what they always did.

## Why it is safe

A block's validity has two independent parts.

1. **Signatures.** A transaction is verified under the key that it carries, or else under its sender's genesis key. That is a function of the transaction and the genesis.
   No block changes it, so every cached result, verdict and log record stays true on every branch and in every epoch. A verdict's hash covers that key.
2. **Authority.** Execution requires that this key is the one in force for the sender at the block's height, and that an ancestor has opened the receiver. That is a function of the
   block and its ancestors, like the digest. Every validator checks it for every transaction, with or without verdicts, and so do catch-up, a restart and `recover`.

A key of the block at height h is in force from h + D, where D is the depth. An account has one pending key, so the key at a height is the newest one that is D blocks old.

**A refusal is final.** An account never returns to an earlier key. So once a node's durable height is h + D - 1, no later block on any branch can hold the old key. If the
nonce is unused in that same state, the signature will never have an effect, and the node says `refused`. It reads both facts under one lock, the nonce first.

**Exactly once.** An opening uses a nonce of its sender. The block stores the index that it got, so the history alone answers statements and exports. The state keeps each
accepted opening and replacement whole, so a retry gets the same index after the block is pruned.

**Nobody is blamed.** A holder parks a transfer that a child of its tip cannot hold, as it parks one whose nonce is used. It is no work, no omission, and no evidence for a notice.

The state has no genesis keys, since a snapshot is read without them. So the return to a genesis key is ruled out in the first part: such a replacement has no valid signature.

## Finding the key at the API

A client does not name its key. The API tries the key in force, and after a failure the other two of the account's last three. Trying all would let one forged line cost 1,024 checks.
A signature that matches none still gets its nonce's outcome if that is settled and the account has had more keys, which a look-up would reveal anyway.

One payment can be pending with two keys. The forwarder keeps the newer one, and a refusal names a key's number, so it does not end the wait of a client that has signed again.

## The index

| Option | Verdict |
| --- | --- |
| The next free index | Chosen. The ledger stays one array, and pages and exports stay dense. A large ledger reserves the room, so an opening never copies it |
| A hash of the opening | The same after any recovery, but every transfer would need a hash table, and every reader a sparse table |
| A new range for each epoch | A recovery cannot know how many openings it drops, so it would skip a million indexes, also in a network that has opened none |

So a recovery that drops an opening gives its index to the next one. That takes the loss of a quorum's disks, or a restore, and a client that sends its position gets `chain_replaced` first.

That was not enough: the documented remedy for `chain_replaced` is to send one's transfers again, which paid the new owner. Three further options:

| Option | Verdict |
| --- | --- |
| Skip a range at an epoch's first opening | Two restores of one backup skip the same range, and every reader of accounts would meet holes |
| The API demands the receiver's key for an account that was opened after a recovery | It protects every client and changes no format. But each client, trace and command would fail on a restored network until it sends the key. Not built |
| The packages' `Payer` demands the receiver's key, and checks it at the position of its submission | Built first. It left every other client exposed, so [the transfer now names the key](receiver-key.md) |

## What it costs

`chain.Transfer` grew from 96 to 136 bytes, with two strings that are empty in a plain transfer. Two arrays would have made it 168 bytes.

Plain transfers were timed with `scripts/measure_dense.py --host-cores 0-11 --client-cores 12-19 --rates 50000` on an idle 32-core EPYC, each pair of commits alternately.
The figures are the median validator's share of a core, in percent. Both steps are within the noise of about 5%, and the first run of each series was on a fresh machine.

| Step | Before | After | Ratio of the medians |
| --- | --- | --- | --- |
| The feature, with interned keys | 20.7, 17.7, 18.2, 18.5 | 18.4, 17.7, 17.1, 17.8 | 0.97 |
| Keys as strings | 23.5, 17.2, 17.8, 17.1 | 18.3, 17.2, 18.6, 16.9 | 1.01 |

`BenchmarkExecute` resolves more: a plain transfer took 347 to 368 ns before, and 370 to 435 ns after, or about 1% of a validator's 3.5 µs at that rate. Encoding and decoding did not change.

A later series compared the feature's commit with its parent on three cores of a busy Xeon, with four validators at 30,000 transfers/s, alternately. The mean validator took 24.4, 23.3
and 23.0% of a core before, and 24.3, 24.1 and 24.3% after. With both networks on the same cores at once, the CPU time for each accepted transfer rose by 5.5, -0.1 and 4.1%.
So the cost is about 3%, which is the limit that the feature was given, and these runs do not show that it stays below. The larger `chain.Transfer` is the likely cause; no profile was compared.

`BenchmarkOpenedAccounts` decodes and executes full blocks with a million opened accounts, of which any may send, on a busy Xeon:

| Keys in memory | An opening | A transfer of an opened account | Bytes for each account |
| --- | --- | --- | --- |
| Interned, 8 bytes each | 5.6 µs | 5.6 µs | 178 |
| Strings, 16 bytes each (chosen) | 1.8 µs | 0.57 µs | 176 |

## What went wrong

- I expected `unique.Make` to cost 0.5 µs. For a key that the process has not seen since the last collection it cost 5 µs, on every validator.
- The history checked that an outcome is one of the first four. The first rejected replacement in a run by hand stopped every node.
- A relayed delta reused a transfer of its base block if payment and signature were equal. Rival blocks give one opening different indexes. The simulator's new family found that in its second seed.
- The same family found a read beyond the ledger, for a scattered nonce of an account that only an undecided block had opened.
- 24,576 of the largest transactions and their parts exceeded one message. Such a block now goes without its parts.
- The limit in `DefaultParameters` changed every test's genesis hash, and with it the roles that several tests rely on. `Upgrade` fills it in instead.

## The cost to plain transfers on an idle machine

`c79c6415` and `bfd05918`, which adds the feature, ran alternately eight times each on 32 idle cores: four validators, 1,000,000 accounts, and 7 s at 50,000/s after 2 s of warm-up.
A validator's CPU time per transfer had a median of 12.24 µs before (11.66 to 12.73) and 12.71 µs after (11.81 to 13.59). That is 3.8% more, and seven of the eight pairs were slower.
The median lies within the earlier build's range, but the goal of 3% is not shown. The later [receiver key](receiver-key.md) is not in this comparison.
