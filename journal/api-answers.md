# What an answer says, and how the API's caps are shared

## `refused` transfers that were executed

A node that had to catch up answered every waiting submission with `refused`, although it had forwarded them. In the reproduction,
a batch waits on a partitioned node, which finds itself 60 blocks behind at the heal. The same error path served two facts: "I did not
take this" and "I have stopped waiting for this".

| Option | Why not, or why |
| --- | --- |
| A new status, `unknown` | The clearest, but a stream client written for release 1 knows only final answers and `refused` |
| Keep the submissions in the API and submit them again after the catch-up | A client on that node then waits for as long as the catch-up takes |
| **`pending` in the error's `results`, and the end of the stream** | Both already meant "may still take effect; send it again" |

A decision can reach the API before `Backend.Submit` has returned, and so can the news that the node is catching up. A waiter's answer
is therefore held until its submission is confirmed, and a refusal by the backend overrides it. A property test drives these orders.

## `already_known`

The flag is set when the node held the transfer, or had settled its nonce with that same transfer. It cannot be complete: a node that is
behind takes a repeat for a new transfer, and later learns that it was accepted long ago. So true is proof, false is not, and exactly-once
payouts rest on storing the nonce first. The Pool's own resends would set the flag falsely. After a resend that may have had an effect,
it therefore sets the flag only if the transfer's height is at most one that it had heard of before the first send.

## Ambiguous JSON

`encoding/json` matches names without regard to case, folds `ſ` to `s`, and lets the last of two equal names win. The decoder now reads
tokens with `jsontext`, and compares unescaped names exactly. A fuzz test compares it with a reference built on `encoding/json`'s tokens:
both must take exactly the same bodies. `net/url` has the same kind of fault, since it drops a second `min_height` and anything after a
semicolon, so such queries get 400.

## Fair shares

| Cap | How one client exhausted it | Now |
| --- | --- | --- |
| 131,072 waiters | Unread answers held their slots | The node stops reading a stream at 1,024 unwritten answers. A request or account gets a slot only while it has fewer than remain free |
| One queue of look-ups | Repeats of settled transfers | One queue for each request, and 16 of 64 slots |
| CPU for signatures | 64 streams of invalid signatures | Turns in order of arrival, on half of the threads and half of the time |
| Connections, streams, uploads | Holding them idle | A newcomer evicts the holder that has waited longest for its client |

Options that were worked through and not built:

- **Equal shares of signature checks.** Against 64 flooding streams, a good one gets 1/65 of the budget: about 80 checks/s, where it needs
  200. So a connection's turn grows from 4 to 64 with its valid transfers, and invalid ones are paced.
- **One token bucket for invalid transfers.** A gateway with one bad signature would queue for seconds behind the flood. Instead, a
  connection sleeps 1 ms for each of its own invalid transfers, times the number of sleeping connections.
- **Penalties by measured time.** A process that is paused during a check would punish an innocent connection.
- **Pacing repeats and refused transfers too.** A replay of decided transfers, and a failover, would slow down the new transfers on the
  same stream. They only shrink the turns.
- **Shares by client address.** Behind a load balancer, all clients have one address.

| Reproduction, 5 validators | Release 1 | Now, one run each |
| --- | --- | --- |
| A slow reader on every node | 98% of the others' transfers stay pending | None pending; slowest 337 ms |
| 64 streams of invalid signatures to every node | Slowest 10 s, with a core for each validator | Slowest 615 ms, with two cores for all five. The p99 is about 550 ms for 3 s near the start, and then 255 ms as before |

Many connections together can still fill a cap while they stay busy: 64 followers of the block stream, or 4,096 requests that wait.
Account pages are formatted outside the budget, four at a time.
