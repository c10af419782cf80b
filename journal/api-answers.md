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

## The rules in detail, at `f21ef4da`

### The transfer stream

`POST /v1/transfers/stream` is for high rates. It is one HTTP/1.1 request whose body and response stay open, each with one JSON
document a line, so a proxy must buffer neither. The request has one transfer a line. The response has:

```
{"health":"serving","node":"n3","version":2,"genesis_hash":"…","accepted_height":41}
{"index":2,"result":{"id":"…","status":"accepted","height":42,"accepted_height":42,"confirmed":true},"accepted_height":42,"position":"42:…:0"}
{"index":1,"retry_after_ms":200,"result":{"id":"…","status":"refused","reason":"pool_full",…},"accepted_height":42}
```

- **Answers** come as soon as each is known, in any order, one for each transfer, and never `pending`. `index` counts the request's
  non-blank lines from 1. An invalid line is `refused` and does not end the stream. `retry_after_ms` marks the equivalent of a 429.
  With `"account_only": true`, the node may still have room for other accounts.
- An answer without `position` has that of the one before it. After a recovery each line has its `epoch`, and a node that changes its epoch ends its streams.
- **Heartbeats** have `health`. The response is silent for at most 100 ms while an answer is due, and 1 s otherwise.
  `?idle_heartbeat=30s` raises the second figure, up to 60 s. A blank line in the request, or a change of health or of `busy`, causes a heartbeat at once.
  A heartbeat has `"busy": true` while the node has less spare CPU than most, or gets blocks late. Prefer other nodes then.
- After the end of the request, the response ends once every transfer is answered. If the response ends first, the unanswered
  transfers may still take effect, so resend them. A node that has to catch up ends every stream that waits for a decision.
- The node stops reading the request while 1,024 answers wait for the client to read them.
- Transfers with settled nonces queue for a look-up of their outcome, and new transfers go ahead of them. A stream queues about 26,000, or as few as 1,024
  if other requests use most of the node's unanswered submissions. A further one is `refused` with `overloaded` and `account_only`.

### Limits

| Limit | Value |
| --- | --- |
| Batch; request body; stream line | 1,000 transfers; 512 KiB; 16 KiB |
| `wait`; accounts in a page | 30 s; 100,000 |
| Time to send a request; to read one write of a stream | 10 s; 10 s |
| Idle connection, or transfer stream whose request is open but has no input | 60 s |
| Connections to a node | 4,096, or three eighths of the node's file descriptor limit. A further one replaces the connection that has been idle longest, or waits if none is idle |
| Transfer streams | 256, or half of the connections. A further one replaces a stream that has had no valid transfer to answer for 5 s. Failing that, after 0.5 s it replaces the oldest one that is 5 s old, or gets 429 after 2 s |
| Members of batches of over 20, until their answers are read | 131,072. A further batch ends the wait of one that is 1 s old, whose client then has 0.5 s to read, or gets 429 after 2 s |
| Unanswered submissions | 131,072. A request or an account gets another only while it has fewer than remain free |
| Concurrent block streams; block reads; uploads over 4 KiB; account pages | 64; 32; 32; 4. A further one replaces one that has waited 1 s for its client, or gets 429 after 2 s |
| Concurrent block streams and block reads that need a peer | Another 64 and 32, with the same rule. A stream counts here from its first block that the node lacks. If it has begun by then, `overloaded` is its last line |
| Concurrent statement pages; statement streams | 32; 1,024, or a quarter of the connections. Together they get a quarter of a node's CPU time |
| Concurrent look-ups of settled nonces | 64 in the local history and 64 at peers, and 16 of each for one request |

Decoding and signature checks get at most half of a node's threads and CPU time, so that consensus keeps the rest. Connections take
turns of 4 to 64 transfers. A connection's turns grow with its valid transfers, and shrink while it sends invalid, repeated or refused
ones. All connections together get 1,000 invalid transfers a second checked; above that rate, only the senders are slowed down.
Encoding blocks, account pages and the roster has a second budget of that size, in which readers take turns.
