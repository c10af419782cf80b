# A Pool behind a proxy that buffers requests

**Problem.** A `Pool` sends its transfers in one endless request body. nginx by default reads a whole body before it connects to the node, so through a plain
`proxy_pass` every connection ended with "no heartbeat within 3s". The manual demanded three settings, which a client's team often cannot change.

| Option | Verdict |
| --- | --- |
| WebSocket or another upgrade | nginx forwards an upgrade only with further settings |
| Fall back to `POST /v1/transfers` | A batch is answered only when its slowest transfer is, has no heartbeats, and is refused whole for one invalid member. The Pool would need a second set of rules |
| A session at the node, with finite requests for input and one response for output | New state and a new path at the node, and a load balancer would have to keep the session on one node |
| Concurrent finite requests to the stream's own path | Chosen. A node already answers each line of a finite body at once, with heartbeats. The Pool renumbers the answers, and nothing above its stream changes |

## Detecting the proxy

A paused node and a buffering proxy both send no response. Waiting for the 3 s timeout would delay every connection, and a second request as a probe would double the
dials to paused nodes. So the request has `Expect: 100-continue`. nginx answers that itself at once, a paused node does not, and a running node's answer has `Accepted-Height`.
After a `100 Continue` without that header and 300 ms without a response, the Pool changes to segments. A proxy that streams but is slower than that also gets segments, which work there too.
The 300 ms were later dropped, since nginx also fails when it streams: [bug-pool-behind-nginx.md](bugs/bug-pool-behind-nginx.md).

## Bounding the requests

A node serves 256 transfer streams. One request for each write interval of 4 ms would take 125 of them at a latency of 500 ms. So each open segment delays the next by 8 ms,
which gives about 5 at 100 ms and 22 at 2 s. A fixed limit alone could deadlock, since every open segment may wait for a nonce that is not sent yet. At 32 the stream ends, and the next one sends their transfers together.

## Measurements

nginx 1.22.1 with only `proxy_pass`, five validators and one sender on three shared cores, 6 s each, alternately. Every transfer was accepted once. Latency in ms:

| Transfers/s | Path | Median, three runs | Slowest, three runs |
| --- | --- | --- | --- |
| 100 | Direct | 48, 48, 47 | 96, 114, 111 |
| 100 | nginx | 57, 56, 59 | 92, 95, 95 |
| 5,000 | Direct | 42, 51, 48 | 520, 91, 93 |
| 5,000 | nginx | 59, 61, 57 | 124, 125, 125 |

One run each: 20,000 transfers/s had a median of 88 ms and a maximum of 221 ms. At 2,000 transfers/s the slowest took 301 ms with one of three proxied nodes paused, and
494 ms with one killed behind a round-robin upstream. A connection is ready after 0.31 s instead of 0.02 s. With `proxy_request_buffering off` the Pool keeps its single request.
