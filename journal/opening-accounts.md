# Opening accounts and replacing keys

**Problem.** The genesis fixed every account and every key. A service could add a customer only by assigning a spare account whose key the operator also had,
and a leaked key could not be replaced. Both need transactions that change which later blocks are valid, so a mistake forks the chain.

## Which key verifies a signature

Signatures are verified in seven places, most of them without the block's ancestors: the API, collectors, the proposer, verdict servers, a block that arrives before
its parent, the check of a claimed forgery, and the replay of a log. Their results are kept in pools, in the racers' cache, in verdicts and in the log's backing and rejection records.

| Option | Verdict |
| --- | --- |
| Look the key up in the state | Every one of those results is then true only for a range of heights on one branch. Each place needs a height, a wait for the ancestors, and an invalidation |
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
