# References, manifests and closed nonces

## Problem

Equal payments had one ID, so the commands inferred whose payment a transfer was: from randomized signatures, a file of kept nonces, a simulated renumbering, and the order of resends.
Each inference had a counterexample. Two clients' payments merged, a canceled payment was resent, and `--keep-nonces` paid one row twice and another never, with exit status 0. No command could finish a killed replay.

## Decisions

| Question | Chosen | Rejected, and why |
| --- | --- | --- |
| An ended command's pending transfers | Wait, then close their nonces with the amount 0 | Resending pays canceled ones. Ignoring them leaves gaps |
| Which nonces to close | Those of the accounts whose nonces the command chooses | All: one `transfer` would cancel every sender's rows. A resume chooses none, so leases need no run ID |
| When to close | After the chain has advanced for 2 s without deciding one | A fixed delay: in a stall, the closing transfers would race payments that the nodes still hold |
| References of a trace | One random number for each replay, and none for kept nonces | One for each row: equal rows would no longer be retries. One for kept nonces: their IDs would differ from those that the user's own client gets |
| References of generated load | None | They cost 8 bytes a transfer, and nobody depends on those payments |
| `transfer --nonce` without `--reference` | A retry of an equal transfer with any reference | An exact comparison answers `rejected` for a paid transfer, which invites a second payment |
| A resumed row that lost its nonce | Reported, with exit status 1 | A new nonce: two resumes would both pay it |
| The proof for `--keep-nonces` | Renumbered replays draw references from a range of their own, and the senders' history is searched for it | Only for accounts that never sent: that refuses every repetition. A local record: other directories lack it |
| Customers in other directories | A growing set on the agents that keep the leases | The genesis or the settings: imports add customers later. A quorum of agents: no load could start during a fault |

References have 15 digits, so that a spreadsheet keeps them. The manifest has a checksum, since one changed nonce would pay rows again.

## Measurements

Single runs on three cores of a 32-core AMD EPYC virtual machine with a load average of 10 to 25. The costs are from three validators and 1,000,000 accounts.

| Case | Result |
| --- | --- |
| `scripts/faults/payments.py --seed 1` to `4`: 60,000 rows, six kills, two resumes at once, with and without `--ordered` and `--from-sites` | 60,000 payments in each run. The second resume met 12,765 to 29,624 rows that the first had decided meanwhile |
| The first `transfer` after a killed load with 15,633 listed nonces | 2.5 s. The next took 0.2 s, and the next load 1.6 s |
| The manifest of a trace with 999,900 accounts | 13 MB. Checking that trace, writing the manifest and sending ten rows took 1.8 s |

## Wrong guesses

- That a resume needs the first run's `--duration`. No nonce depends on a later row, so a longer one is safe, and finishes a replay that was cut short.
- That closing a kept nonce is visible enough. The repeated replay expected `used_nonce` for that row and exited 0. It now counts the row as lost.
- That the tests of `replay.Run` covered `--resume`. The command's default of `--double-spend` contradicted every manifest, which only real processes showed.

## What stays

Leases, spare blocks and the search for interference protect a generated load's predictions, not the identity of payments. The nonce floor protects clients with nonce ranges of their own.
The refunds of `check` are new payments that are computed from outcomes, and a trace may use those accounts by index.

## Rows that the chain may still execute

The first version searched only the chain, which left two ways to pay a row twice. `--keep-nonces` could not see a renumbered row that another directory had left pending.
And a resume paid a row that `--keep-nonces` had paid meanwhile: a test paid 11 instead of 6.

| Option | Result |
| --- | --- |
| A marker transfer before a renumbered replay's first send | Puts transfers into the ledger that the trace lacks |
| Refuse `--keep-nonces` while any node is silent, since it may hold such a row | Refuses during every rehearsed fault, and does not cover a resume |
| **Record unfinished replays on the agents that keep the leases** | Chosen. A renumbered replay needs one agent and `--keep-nonces` all, so the two sets intersect, and the default mode still starts during a fault |

A resume also looks up its rows' own nonces. The cost is one look-up for each shifted row whose own nonce is used, and a refusal if that history is discarded. It was not timed.

A tester (a model) found the reverse order open: a killed `--keep-nonces` replay, a renumbered one, and then the resume of the first. That resume now repeats the search.

## The rules in detail, at `f21ef4da`

### Resuming a replay

```sh
snownet replay day1.csv --manifest day1.manifest --results day1.results.csv   # killed, or ends with pending rows
snownet replay --resume day1.manifest --results day1.results.csv
```

Before its first send, a trace's replay syncs a manifest and prints its path. The file has the trace's SHA-256, the options, each account's balance and next nonce,
and a random reference that every renumbered row carries. It never changes. `down --delete` deletes those in `--dir`.

`--resume` signs the same transfers again, so it is safe any number of times, also at once and from any directory of the network. It collects the answers of the
rows that are already decided without waiting for their times, continues the schedule, and writes a complete results file. If the trace has moved, pass it as the argument.
You may add `--ordered` or `--from-sites`, and change `--rate` or `--duration`: a longer one continues a replay that was cut short.

**Resume before any other command sends from the trace's accounts.** Such a command takes or closes nonces of the remaining rows. A resume never renumbers those
rows: it reports them as `nonce_conflict` and exits with status 1, and you can replay them as a new trace, unless `winner_id` shows that another replay has paid them. The status is 3 if a payment's outcome is `pruned`.

### Keeping a trace's nonces

With `--keep-nonces`, a row with a nonce is sent without a reference, and is a retry of any equal transfer that has used that nonce. So repeating the replay pays none of those rows twice.
`replay` first looks up each nonce below `next_nonce`, 32 at a time, since it may lie in a gap.

A replay without the flag may have paid a row under another nonce. So unless a row of the trace has used a row's nonce, the sender's earlier transfers are searched:
by look-ups or, above 20,000, by reading every block. Client accounts need no search. Nothing is sent if:

- A transfer with the row's receiver and amount has the reference of a renumbered replay, from 900000000000000 to 999999999999999, or is in a block of format 0, which has no references.
- One of those earlier transfers is pruned or cannot be read.
- A renumbered replay of the sender, in any directory, was killed or has ended with pending rows.
- One of the agents that keep the leases does not answer, since they record such replays. A renumbered replay of a trace with nonces needs one of them.

Then finish the earlier replay with `--resume`, or send new payments without the flag.
Likewise, `--resume` of a renumbered replay sends nothing if `--keep-nonces` may since have paid one of its remaining rows, or has not finished.
The resume of a replay with `--keep-nonces` repeats the search above.
