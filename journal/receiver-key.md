# Paying an index that a recovery can give to another owner

**Problem.** An opening gets the next free index. A `restore` or a lossy `recover` that drops it gives that index to the next opening. An end-to-end test
opened an account, restored an earlier backup, opened another, and paid the remembered index: the second customer got the money. Only the Python and TypeScript
`Payer` checked the owner. A raw HTTP client, the Go SDK, `transfer` and `replay` did not, and the documented remedy for `chain_replaced` is to send one's transfers again.

The sections up to "What went wrong" describe the first design. [The second](#the-second-design) replaced its two rules of execution.

## Options

Each was checked against four histories: one restore, two restores of one backup, a later `recover --keep` that returns to the older branch, and a transfer
that was signed before the replacement and is submitted after it by anyone who has read it from a block. Only the last option was built.

| Option | Verdict |
| --- | --- |
| Each epoch opens accounts in its own range | 2^32 indexes hold 4,096 ranges of a million. Two restores of one backup know nothing of each other, so they could only draw a range, and collide once in 4,096 times. The ledger, its pages, exports and every reader would become sparse |
| The index is a hash of the key | Among a million 32-bit indexes about 116 pairs collide, and the order of two colliding openings decides again. Also sparse |
| The request has a `position` at or after the opening | A client that acknowledges `chain_replaced` and reads anything has such a position, and still means the old owner |
| The API demands an unsigned key | No format changes. But the new owner can submit the old signed transfer with its own key, and no validator but the entry one checks anything |
| A key only for accounts that were opened after a replacement | Nothing changes until the first restore. Then every client fails at once, during a disaster. An index from a restored chain also still pays the wrong owner on the original branch |
| Every transfer to an opened account signs its receiver's opening key, and execution checks it | Chosen. It does not depend on epochs, positions or the entry validator, and a client that omits the key fails on its first day |

The format already had a transaction with a key, for replacements. With a `to` other than `from` it was malformed, and is now this transfer. So the change adds no
encoding, and a transfer between genesis accounts has the same bytes as before.

**The opening key, and not any key of the account.** A replacement needs no proof that its sender has the new private key. So the next owner of an index could name
the previous owner's key, and spend what arrives while its own key is still in force. The opening key never changes, which also makes a refusal final on one chain.

**A key opens one account.** My first version had no such rule. A service that opens all its customers' accounts with one key would then have had no protection at all.
A second opening is now rejected with `key_reused`. A service that wants one key opens each account with a derived key, and replaces it.

## The repeated `account open`

The same rule closes a lead from a review. `account open` looked for an earlier opening after it had closed the nonces of interrupted commands. Beside a replay it closes
none, and chooses a nonce in another range. `TestOpeningThatIsRepeatedDuringALoadOpensOneAccount` reproduced it: two accounts, each funded. Closing that nonce too would
not have covered a repetition from another operator's directory. Now the chain rejects the later opening, and the command prints the earlier one.

## What it costs

A transfer to an opened account has 32 more bytes, or 40 if it has no reference, and its signed bytes need one SHA-256. The set of opening keys is a Go map.
One run of `BenchmarkOpenedAccounts` with a million accounts, on a busy Xeon, against the figures in [opening-accounts.md](opening-accounts.md):

| | An opening | A transfer between opened accounts | Bytes for each account |
| --- | --- | --- | --- |
| Before | 1.8 µs | 0.57 µs | 176 |
| After | 3.1 µs | 1.0 µs | 259 |

## What went wrong

- A verdict's hash covered the key only of an account change. With the new meaning of `IsAccountChange` it would have omitted the receiver's key, so a proposer could have changed it under a valid verdict.
- The simulator's reference ledger asked `IsAccountChange` after it had replaced an opening's `to` by the new index.

## The second design

The first one assumed that no release had opened accounts yet. Release 4 had, so its chains [became invalid](bugs/bug-receiver-key-invalidates-release-4.md).

| Option | Verdict |
| --- | --- |
| A new chain format that demands the key | Rule versions from 3 are the users', so the switch needs an activation of its own. Every program that pays an opened account stops on that day |
| Keep `key_reused`, with a mark in the block | Needs the same switch, and breaks a service that opens all accounts with one key, which release 4 documents |
| Drop the signed key, and check an unsigned one | Nothing changes on the chain, but the next owner can submit a transfer from a dropped block |
| Execution checks a key if there is one, and admission demands it where an index can have had another owner | Chosen |

An index can have had another owner only if an epoch began before its opening. A network that was never recovered or restored therefore works as in release 4.
Admission suffices, since validators do not lie. I first assumed that a recovery empties every pool, but a node that missed it passes its pending transfers to its next engine. That now drops those whose receiver has another opening key (`TestPendingTransferPassesOnlyToAChainWithTheSameReceiver`).
A node learns from gossip whether a validator runs release 4.
Until none does, an account that needs its key cannot be paid. At first a node admitted a bare index meanwhile, [which paid later owners](bugs/bug-release-4-peer-disables-receiver-check.md). The set of opening keys is gone, and an account takes 176 bytes again.

What it leaves:

- A client that learns an index on a restored clone, and pays it without a key on the original chain, pays that chain's owner. On the clone it needs the key.
- Accounts that share an opening key are not told apart, so a payment can reach another account of the same key holder.
- During an upgrade, a node of release 4 admits a bare index that the others refuse. The commands and the `Payer`s do not rely on that refusal.
- `check` sends no transfer with the right key, because that would end the way back to release 4.
- The repeated `account open` needed [a fix of its own](bugs/bug-repeated-open-makes-two-accounts.md).
