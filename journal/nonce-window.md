# The nonce window

## Problem

Version 1 capped the gaps of all accounts together at 2^21, and expired one when the table was full. 2,150,000 senders that each
skipped nonce 0 filled it. After that, 9% of the conflict-free transfers of well-behaved senders were rejected with `nonce_expired`,
and others stayed pending. The victim of an expiry is the account with the most gaps, and with a full table of single gaps that is
any busy account whose transfers are reordered for a moment. The [first design](ledger.md) reasoned that filling the table takes
many accounts' keys. It missed that our own `replay` opened a gap for every sender.

The answer for an expired nonce also took the height of the look-up, so a final answer changed each time it was read.

## Options

None of the rejected ones was built.

| Option | Why not |
| --- | --- |
| A larger table | The same failure, later |
| Nonces in strict order | One lost transfer blocks its account, and workers must coordinate on every transfer |
| A bitmap of 64 nonces above the lowest unused one | 8 bytes an account, but an account that skips one nonce stops after 64 transfers, and stored networks have many such accounts |
| Guaranteed gaps only | A busy account has far more than a few gaps in flight after a failover |
| **Guaranteed gaps, a shared pool, and waiting** | Chosen |

A transfer that cannot open its gap waits, because waiting can be undone and a rejection cannot. The transfers that it waits for
never wait themselves: the next nonce and both ends of a gap open no gap. A proposer sorts each account's transfers by nonce, so
reordering within one block opens none.

Each account is guaranteed 4 gaps. The pool has 2^19, and one account may hold 2^14, so emptying the pool takes 33 accounts.
Nothing expires, so those accounts can keep it empty. Everybody then still has 4 gaps. A stored network may begin with an overdrawn
pool. It keeps every gap and every expired range, and lends again once enough gaps have closed.

A waiting transfer could have been an outcome in the block. That would have put an answer that is not final into the history, the
index and the API, so such a block is invalid instead.

## Memory

The bound is 4,524,288 gaps at 1,000,000 accounts. I first kept version 1's B-tree with one 24-byte item a gap, and that did not fit
beside everything else in a validator's 192 MiB. Lowering the guarantee to 2 would have left about 90 MiB. The tree now holds
immutable chunks of 8 to 32 ranges, as varints. `BenchmarkFullWindows`, one run each on a busy machine:

| Full windows | One item a gap | Chunks |
| --- | --- | --- |
| Gaps of one nonce | 164 MiB | 31 MiB |
| Gaps of up to 2^61 nonces | 164 MiB | 66 MiB |
| Time to open a gap, random accounts | 2.3 and 3.0 µs | 3.0 and 3.4 µs |

A transfer with its account's next nonce touches no chunk.

## Result

The same 2,150,000 senders, then 10 s at 5,000 transfers/s on three validators: none of 47,000 conflict-free transfers was rejected
or stayed pending, and each of 20 skipped nonces was still usable. `TestLedgerMatchesModel` compares both versions, and the step from
one to the other, with a model that keeps every used nonce. `TestTransfersBeyondTheWindowWaitAndDelayNobody` fills one account's
window on real validators.

No block records when a nonce expired, so a `nonce_expired` answer now has no height at all.

## The reserve

33 accounts could empty the pool for good, and every other account then had 4 gaps: too few for a busy one whose transfers enter through several nodes. No rule can remove the case, since a gap is state
that every validator keeps. A rule can only make it need many accounts, and leave small borrowers alone for longest.

| Option | Accounts that deny another its fifth gap | Verdict |
| --- | --- | --- |
| An account may have an eighth of what is left, as in a switch's shared buffer | About 110 (calculated) | The pool shrinks geometrically, so the number grows only with its logarithm |
| A second pool for gaps 5 to 64 | 8,700 (calculated) | Needs a second total in the state, and 33 accounts still hold everybody to 64 |
| **An empty pool lends on, and the cap halves with each further 65,536** | 26,348 | Chosen. It reads only the existing total, and refuses nothing that version 2 allowed |

Holding the others to c gaps takes about 65,536/c accounts. The bound rises from 4.5 to 5.2 million gaps at 1,000,000 accounts.
Rule versions from 3 up belong to the users, so the reserve comes with the chain's format 1, under every version that has the window. Blocks of format 0 keep the old rule.

## The room for waiting transfers

A node has further room for the transfers that are likely to proceed. One account gets at most two thirds of what the others leave below the first or third limit.

| The transfer | Is taken until the node holds |
| --- | --- |
| Follows its account's pending nonces without a gap | 31,744 |
| Opens one of its account's 4 guaranteed gaps, if each of the account's pending transfers opens one too | 30,720 |
| Has an account with 8,192 gaps to spare, beyond one for each of its pending transfers | 28,672 |
| Has an account with a gap for each of its pending transfers, or is within 2,048 nonces of a run that has grown in the last 5 s | 24,576 |

## The rules in detail, at `f21ef4da`

### The nonce window

A gap is a run of unused nonces below the account's highest used one. No gap ever expires. A transfer opens a gap if its nonce is
above `next_nonce`, or is inside a gap and at neither end of it.

| The transfer | What happens |
| --- | --- |
| Opens no gap | It is always in the window |
| Opens a gap, and the account has fewer than 4 | It is always in the window, whatever other accounts do |
| Opens a further gap | The account borrows it from a pool of 524,288 that all accounts share, up to 16,384 gaps for one account. Closing a gap returns it. Once the pool is empty, an account may have 8,192, and half as many with each further 65,536 that are lent. So it takes over 500 accounts to limit the others to 64 gaps, and 26,000 to limit them to 4 |
| Opens a gap that the account cannot borrow | It stays `pending` with the reason `awaiting_earlier_nonces`. It goes ahead by itself once a nonce next to it is used. Each gap that closes also lets one waiting transfer go ahead, which need not be the lowest |

So the nonce window rejects no transfer for arriving out of order. At worst a transfer waits for its predecessors, and consecutive nonces then share a block. If they wait at
several nodes, that takes a few blocks for every 2,048, or for an account's share of the proposer's pool if other accounts' waiting transfers fill that. The order still matters for funds:
a payment that overtakes the one that funds it gets `insufficient_funds`.

A node takes 4,915 waiting transfers of one account, and about 5,120 in all, and then answers 429. They never take the room of a transfer that
opens no gap, and those that are likely to proceed get [further room](nonce-window.md#the-room-for-waiting-transfers). To close a gap that you no longer need, send a transfer of amount 0 with each of its nonces.

A node that drains or stops passes its waiting transfers to its peers. Each takes over up to 65,536, beside the limits above. If none has room, a drain waits, and the node's `reason` says so.
A stop waits only until no peer has taken any for 1 s. It then logs their number, and their clients must resend them.

Only a network that began under rule version 1 can have expired nonces. A transfer with such a nonce is rejected with
`nonce_expired`, and its answer has no `height`.
