# The audit's third verdict

## The problem

Release 1's audit had two outcomes for a late transfer: a violation if 80% of the nodes were certainly up, and otherwise exempt. Every doubt
therefore became a pass. It exited 0 in each of these cases:

- Every row took 60 s, and two nodes restarted afterwards. A death without an event was taken to begin at the node's last recorded start.
- Every row was `pruned`, or the file had only a header.
- A partition was recorded without `heights`, which left P4 `unchecked` as if there had been none.
- A conflict group was never answered.
- One flipped bit had cost the only archive 751 blocks. Missing history looked like pruning.

Without `--follow` it exempted 82% of the transfers in runs where an independent checker exempted 44%.

## Options

| Option | Outcome |
| --- | --- |
| Resolve each doubt against the network | Not built. [history-checker](history-checker.md) records two false violations of this kind, after an eviction and after a power loss |
| Exit 3 whenever anything is exempt | Not built. Every partition test would end with 3, so the status would say nothing |
| Read the roster from the blocks | Not built. It would remove the doubt about evictions only, and a block's roster change is a request that execution may ignore |
| Two bounds on availability (chosen) | The same timeline is evaluated twice, with every doubt resolved each way. Between the bounds a late transfer is unexplained |

A transfer that was answered in time is no longer exempt at all, since it meets P3 whatever the faults were. The comparison with the
independent checker was not repeated, because the exempt share now counts late transfers only.

## Decisions inside that

- **A missed status request is a doubt, not a fault.** Before, a release that hung a fifth of the nodes exempted itself. Now only a new
  process, a refused connection or a reported suspension explains a delay.
- **A fault does not excuse any wait.** After the network is back, a transfer gets 30 s plus the time that it had waited, for the backlog.
  That rule is a guess at what no healthy run exceeds, so exceeding it gives 3 and not 1.
- **No grace period.** Release 1 gave a network 3 s to resume after a fault, which P3 does not. A fault now ends when the command that undid
  it has reached its last node.
- **Conflicts have no promised limit.** Over 2 s is unexplained, and no answer in 30 s is a violation.
- **Lost blocks fail only in a network with an archive node.** Without one, pruning is what the operator asked for.
- **An unknown rule version is an omission and not missing evidence.** The promises say nothing of balances. With exit status 3, no release
  that changes the ledger could ever pass, since the audit's model is deliberately not the validator's code.
- **The zero verdict is `unchecked`.** Making it an integer had a cost: `string(verdict)` still compiled, and for about an hour `run` printed
  a control character in place of PASS. No test read that line. One does now.

## Gaps in one account

The model kept an account's used nonces in a sorted slice, so nonces that arrived in descending order cost quadratic time. It now keeps the
highest range inline and the others in one B-tree. Opening 2^20 gaps, the most that rule version 1 allows, in descending order and filling
them takes 1.1 s (`go test ./internal/verify/audit -bench MostGaps`, three shared cores).
