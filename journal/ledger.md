# Ledger

These are the rules of version 1. [nonce-window](nonce-window.md) replaced the caps and the tree of gaps, and [paged-state](paged-state.md) the copy-on-write pages.

## Problem

The ledger, the log and the index together have 3 µs a transfer, with 1,000,000 accounts. Nonces are
single-use but unordered, and untrusted clients choose them. No choice of nonces may make execution slow
or memory unbounded. A snapshot needs a copy of the ledger, and consensus waits while it is made.

## Design

- An account is 16 bytes in one array of [copy-on-write pages](membership-runs.md): its balance and its next nonce. A transfer that uses the next
  nonce reads two cache lines and nothing else.
- Only the **gaps** below the next nonce are stored, for all accounts in one copy-on-write B-tree
  (`tidwall/btree`). An account whose transfers have all arrived has no entry.
- The next nonce saturates at 2^64-1, and an entry in the tree records that this last nonce is used.
- An expired gap merges with everything below it, or the record of expired gaps would grow without a
  bound. So `NonceExpired` means "not usable; ask the history whether it was used".

Rejected by reasoning, without being built:

| Option | Why not |
| --- | --- |
| A sorted slice of ranges for each account | An insertion at the cap moves up to 16 MiB, and a client can cause one with every transfer |
| A tree for each account, in a map | `Clone` visits every account that has a gap, which can be all of them |
| A sliding bitmap | One large nonce expires all the pending lower ones |

## The caps

**2^20 gaps an account.** The busiest account sends 620 transfers/s, or 372,000 in a ten-minute stall.
Consecutive nonces in the worst order open 186,000 gaps, which is 18% of the cap. A client that skips
nonces opens one gap a transfer, and reaches the cap after 28 minutes at that rate; only then do its
lowest skipped nonces expire.

**2^21 gaps in all.** A cap for each account alone allows 10^12 gaps, which bounds nothing. Past the
total, the account with the most gaps loses its lowest. Expiring the *sender's* gap would be simpler,
but a client could fill the table and so expire everybody else's reordered transfers. Now an account
with g gaps loses one only if no account has more, which takes at least 2^21/g accounts' keys. After
8,000,000 random nonces from all accounts, the tree held 3,080,570 ranges in 110 MiB, and the encoding
was 54 MB. Skipping every other nonce in four accounts gave 103 MiB and 15 MB.

## Measurements

`go test ./internal/ledger -run xx -bench . -cpu 1 -benchtime 100x`, three runs on a shared AMD EPYC
(Zen 5) virtual machine. 1,000,000 accounts, blocks of 1,000, after 2.1 million earlier transfers.

| Operation | Median (range) |
| --- | --- |
| Zipf(1.1), nonces in order | 102 ns a transfer (98 to 108) |
| Zipf(1.1), each block shuffled | 333 ns (298 to 433) |
| Random 64-bit nonces from one account, at its cap | 1.6 µs (1.1 to 1.8) |
| Random 64-bit nonces from all accounts, at the total cap | 5.0 µs (4.5 to 5.0) |
| `Clone` (24 MB, before the pages) | 2.8 ms (1.7 to 2.9) |
| `AppendEncoded` (7.0 MB) | 9.2 ms (6.8 to 9.6) |
| `Read` | 23 ms (23 to 24) |

The worst pattern found costs 15 times a shuffled block, and more than the 3 µs budget: 5% of a core at
10,000 transfers/s. It is five or six searches of a 110 MiB tree, and cannot grow further.

## What changed, and what failed

The first version found the account with the most gaps in a second B-tree, keyed by (count, account).
Updating it took 41% of the worst pattern's profile. A flat binary tree of maxima replaced it. Both
versions ran at the same time, three runs each, medians:

| | Second B-tree | Flat tree |
| --- | --- | --- |
| Shuffled blocks | 302 ns | 255 ns |
| Random nonces, one account | 2.3 µs | 1.5 µs |
| Random nonces, all accounts | 7.0 µs | 5.4 µs |
| `Clone` | 1.8 ms | 3.2 ms |

I expected smaller B-tree nodes to cause fewer cache misses. They were slower: the worst pattern took
8.3, 10.1, 6.9 and 6.8 µs at degrees 8, 16, 32 and 64 (one run each). The default of 32 stays.

## How it is checked

A property test compares outcomes, balances and nonce states with a model that keeps every used nonce in
a map. It lowers both caps, uses nonces at both ends of the 64-bit range, continues from a clone or a
decoded copy after each block, and checks that the other copies never change. `FuzzRead` checks that
whatever decodes is canonical and stays decodable after more transfers (796,361 inputs).
