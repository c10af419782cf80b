# Leases of accounts

## Problem

Release 1 gave each command a partition of the nonce space and left the balances shared. Scripts against real processes showed five faults.

| Fault | Figure in release 1 |
| --- | --- |
| Two replays on one directory spent each other's balances | 93 wrong answers reported on a correct chain |
| A replay started while an earlier one's transfers were pending | Hundreds of wrong answers reported |
| Any partition but the first opened a gap for every sender | Gaps no longer expire, so each one would be permanent |
| A replay continued from `next_nonce` into a service's own range | The service's payouts lost nonce conflicts |
| Only a stale node answered, and the recorded height was ignored as "probably a recovery" | `transfer` exited 0 without paying, and `balance` went back |

## Options

None of the rejected options was built. The reasons are arguments, not measurements.

| Question | Option | Verdict |
| --- | --- | --- |
| How to divide the accounts | The first load takes all, and the second is refused | No: a burst on top of a base load is an ordinary test |
| | Equal shares | No: a lone load would use a fraction of the reference load's accounts |
| | One large block and four spare ones of at most 8,192 | Chosen. At 1,000,000 accounts a lone load loses about 0.1% of its Zipf mass |
| Where a second operator sees a lease | On the chain, with a nonce as compare-and-swap | No: it cannot be taken during a stall, and its renewals would be transfers in the users' ledger |
| | In the memory of two agents a site, renewed every 3 s | Chosen. A silent agent is left out, so exclusion is not certain during a partition between operators |
| Pending transfers of an earlier command | Avoid their accounts for an hour | No: the next measurement would run on a spare block, and a trace has no other accounts |
| | Start above their nonces | No: if they were lost, every sender keeps a gap |
| | Cancel them with transfers of amount 0 | No: it would defeat a user who repeats them with `--keep-nonces` |
| | Record them before sending, and let the next holder send them again | Chosen. It costs one unsynced write for each planning tick, and makes the balances exact |
| A client that no lease binds | Report its effects as wrong answers | That was the fault |
| | Stop predicting answers | No: `replay` would miss a ledger that rejects valid payments |
| | Search the run's blocks for a foreign transfer on that account | Chosen. It runs only after an unexpected answer |
| A recorded height above the nodes' | Ignore it if it is over `depth` higher | That was the fault |
| | Ignore it only if a serving node is in a later epoch | Chosen |

A service that declared no accounts is recognized by a next nonce of 2^32 or more, which no load reaches by counting. Recording the accounts
of `keys export` was the alternative, but it misses a service that exported all keys. Release 1's own partitions also produced such nonces, so the
limit is 2^48 in a directory that has its file for partition 1.

## Results

The scripts pass, and a Go test checks that concurrent and consecutive runs leave no gap. After a stall that left 20,981 transfers pending, the next replay sent them again, and then reported 0 wrong answers in 12,000.
A trace that started together with a generated load waited for it, and both reported 0.

## Mistakes

- The first version recorded the pending transfers after the generators had closed, which ends every row, so the record was always empty. The test
  for transfers lost in a restart passed anyway, because a run that ignores them also leaves no gap. The variant in which the nodes still hold them
  failed with 44 unexpected answers. Both variants now count the nonces of both runs.
- A trace's nonces were shifted only upwards, so a trace that starts at nonce 41 opened a gap. They are now shifted in both directions.

## Another client's equal payment

Equal payments have one ID and get one answer. `already_known` revealed the other client only if it had reached the same node first, and after a failover
it could mean the command's own first attempt. A random nonce would avoid the collision, but opens a gap each time. Instead `transfer` adds randomness to its
Ed25519 signature, which stays valid, and reads the block: the payment is its own only if the block has that signature. That costs one more read.

## What remains

The record of pending transfers is local, so a second operator relies on the search of the blocks.

## The rules in detail, at `f21ef4da`

### Single transfers and keys

```sh
snownet transfer --from 1 --to 2 --amount 250   # exits 0 only if accepted
snownet balance 2                               # reflects every answer that an earlier command got
snownet keys export 1 2                         # secret seeds as JSON; all accounts without arguments
```

An account is an index or a customer's name. `replay`, `transfer` and `balance` fail at once if every node is
stopped. Otherwise they wait up to 15 s for a node that has every block of which an earlier command in `--dir` got an answer. A running `replay` stores that position every second.

If the chain has lost such a block, these commands, `check`, exports and `reconcile` exit 1 with `chain_replaced`, and so does a running `replay`. `snownet acknowledge` accepts the loss
for this directory, and its own `recover` does that too. While the network is stalled, `balance` is marked as unconfirmed, a `transfer` stays `pending` even if it was decided before, and no blocks are read.

Without `--nonce`, an accepted `transfer` is always a new payment. It takes its nonce only while a node is `serving`, and tries the next
one if another client used that nonce first. Its reference, which is random unless you pass `--reference`, keeps it from merging with that client's equal payment.

With `--nonce`, repeating the command never pays twice. It is a retry of any transfer with the same accounts, amount and nonce, and reports that one's outcome.
With `--reference` as well, it means exactly one transfer.

### Sharing a network

A command leases the accounts that it uses, in `leases/` and, on hosts, from two agents in each site, so that other operators see the
lease. It then continues from each account's `next_nonce`, and opens no gap.

| Command | Leases | If they are taken |
| --- | --- | --- |
| A generated load | All accounts but four spare blocks at the top, each of 1/32 of the accounts and at most 8,192 | Uses a spare block, and warns. With all five taken, it waits up to 30 s and then refuses |
| A trace | Its senders and receivers | Waits up to 30 s, and then refuses and names the holder |
| `transfer` | Its sender, against other `transfer` commands and `check` | Waits until `--timeout`. During a load it uses nonces from 2^32 on, which opens one gap and keeps later generated loads off that account |
| `transfer --nonce` | Its sender, against later commands that choose nonces | Sends at once, so it can cancel a pending transfer |

A network with fewer than 64 accounts has no spare blocks. A load that begins beside a `transfer` from one of its accounts first waits
for that transfer's answer. After 30 s without one, the accounts count as taken.

**Pending transfers.** No command sends another command's payment. If one ends or is killed with transfers undecided, the next one in its directory that needs
their accounts waits until the chain has advanced for 2 s without deciding any. Before it chooses an account's nonces, it closes the abandoned ones
with transfers of amount 0, which cancels the payments that the nodes have lost. `--resume` closes none, and neither do rows that keep their nonces.

If no block or answer comes for 5 s, the accounts count as taken. The error names a file whose deletion makes later commands ignore those transfers.

**Named customers.** Generated load, `generate`, `check` and the audit's probes never send from or to a customer. The agents that keep the leases also store which
accounts have customers, so that holds in every directory that has reached one of them since the import. A running load stops if an import names one of its accounts.

**Your own clients.** `snownet up --client-accounts 1000-1999,5000` reserves accounts when the network is created. Generated load never
sends from or to them, and a trace may send from them only with `--keep-nonces`. Generated load also leaves out every account that has
used a nonce of 2^32 or more.

A lease cannot bind another client, or an operator who reaches none of those agents. So after an unexpected answer, `replay` searches
the run's blocks for another client's transfer on the same account. If there is one, the answer counts as `interfered`, and not as wrong.
