# Changing the chain's format

**Problem.** Three fixes each needed the chain to hold more: a reference that tells two equal payments apart, an agreed set of archives, and a commitment to every
block ID. The only version number was the rule version, and users own that from 3 up. Running networks had to keep their genesis, block IDs, votes and locks.

## The version

| Option | Verdict |
| --- | --- |
| A reserved rule version, such as 16 | An announcement means "every version up to", and a chain with the fee rule in force would need a version for the fee in each format |
| The top bit of the rule byte | Takes versions 128 to 255 from the users |
| A header flag | The last free bit, and no room for a later format |
| A leading zero byte, then the format | Chosen. No old block begins with 0. It costs 2 bytes a block. A relayed delta began with 0, and now begins with two |

## The switch

The first plan was one block that switches the format and carries the archive set and the hashes of all earlier spans. Each case broke it. A network may have no
archive, or its archive may be down or have gaps, and `recover` has only the disks that survive. A year at ten blocks a second has 308,000 spans, or 9.9 MB, and a
relayed message holds 4 MiB. The proposer could not know the last span either, since that ends at a height that is still undecided.

So the switch needs nothing. Any block may raise the format, as any block could already move from rule version 1 to 2, and a new network does the same at height 1.
The archive set begins empty, and the old spans unknown. Both are safe, and ordinary changes fill them later. Consensus has no code for the switch: an old block and a
new one at one height are rivals like any others.

Validators cannot check an old span's hash. Most have pruned the blocks, and validity must not depend on a disk. I first chained the records downwards, each naming the
parent ID of the one above. That proves no hash either, and stops at the first gap. A record now names only the last old block, which rejects one derived on another
branch or before the last old height was decided. The hash itself rests on the node that derived it.

## Transactions

| Encoding of the reference | Bytes | Transfers in a datagram |
| --- | --- | --- |
| Always present | 96 | 13 |
| A list of (index, reference) after the transfers | 88 or 98 | 14 or 13, but no room for other kinds |
| A tag on each transaction (chosen) | 89 or 97 | 14 with up to three references, otherwise 13 or 14 |

Packets were sized by count, and now by bytes too. `SNT2` keeps the 44 bytes that the vector verifier needs by signing 8 bytes of the genesis hash instead of 16.

`BenchmarkFullBlock` times 4,096 transfers. These are ranges of three runs on a shared machine, in µs:

| | Encode | Decode | Search for an absent nonce |
| --- | --- | --- | --- |
| Format 0 | 374 to 388 | 469 to 497 | 6 to 7 |
| Format 1 | 411 to 517 | 495 to 527 | 7 |
| Format 1, all with references | 429 to 465 | 514 to 555 | 8 to 15 |

Decoding thus costs a validator about 0.01 µs more for each transfer, of 3.3 µs in all.

## What went wrong

- My first search decoded every transaction, and took 94 to 151 µs. It now reads only the tag, the sender and the nonce.
- The file of a lease's pending payments was read by reflection into the payment's struct. With one more field it yielded other payments. Its tests caught that.
- Deleting the classic rule's constant also deleted its refusal, so `up --consensus classic` silently created a network of the locking rule. Its test caught that too.
- New block IDs and sizes changed the simulator's timing, which exposed [an old stall among racers](bugs/bug-racer-ignores-notice.md#the-remaining-late-seeds).
- Block times were the wall time of the process's start plus its uptime, so a clock that was corrected later stayed wrong on the chain. Each proposal now reads the wall clock.

## Room for later work

Each part fits the format without another switch mechanism.

- **Other transactions** take the unassigned tags: opening an account and replacing a key ([since built](opening-accounts.md)), placing, settling and releasing a hold, and a group, which is a count and that many
  tagged members. Each begins with `from` and `nonce`, so the pools and the nonce index need no other key. Each signs its own four-byte tag, 8 bytes of the genesis hash and the
  SHA-256 of its fields, which is 44 bytes again. A member of a group also hashes the group, so that it cannot be sent alone.
- **The block limit** belongs in the state, with a change kind, since an existing genesis cannot gain a parameter. The decoder keeps a fixed ceiling below 65,535, the width of a delta's
  indexes, and execution checks the limit. It was [built as a parameter](batches-and-windows.md#the-block-limit) after all, and batches without stored outcomes.
- **Whole batches.** A further tag holds a collector's ID, a count, that many transactions and the collector's verdict. A batch that stays whole may hold used nonces, and the outcome
  `NonceUsed` already exists for them. Waiting nonces would need a stored outcome. Later verdicts travel beside the block, so that they do not change its ID.
- **A paged commitment**, [since built](paged-state.md), replaces the ledger's hash, which is already a separate 32-byte input of the state's hash, by the root of a tree of pages. No block commits to the snapshot's bytes, so
  the file can change with it. The span hashes would become pages too.
