# The rules of the Go SDK's Pool

These are the numbers behind the [manual's summary](../docs/sdks.md#failover).

## Choosing a node

The Pool writes every 4 ms. Unless `Submit` names a node, the transfers of 20 ms alternate between two nodes, and the next
20 ms take the next two. That costs much less CPU than naming a different node for each transfer. It prefers nodes in this order:

1. `serving` or `joining` nodes of `PreferredSite`
2. Such nodes of other sites
3. Suspended nodes, which have recently been late
4. `stalled` or `lagging` nodes, only if there are no others

Transfers that are younger than 1 s go first. Older ones get at least every eighth send, with accounts taking turns and each account's
in nonce order. Each send carries the transfer's [age](../docs/api.md#results). A node gets at most 16,384 of a Pool's transfers at a
time. 1,024 of them may be older ones, plus 128 for accounts with fewer than 32 there, and 1,024 for refused ones near an answered nonce. A transfer that a healthy node has held for 5 s,
such as one outside its nonce window, no longer counts. Transfers that find no room wait in the Pool.

## When a Pool sends a transfer again

A transfer without an answer after its timeout is sent through a node that does not hold it, and the first final answer counts. The timeout is twice
the median of the recent latencies, at most 1 s and at least twice `SilenceTimeout` (250 ms). The first resend gets half of it, but
no less than that minimum. Each further one doubles it, up to 16 times. With little traffic the second resend goes to two nodes. With much, a transfer
under 1.3 s old is not resent while the latest answers took about as long. With round trips above 150 ms, raise `SilenceTimeout`.

Resends have a budget of one for every eight answers, plus 16 a second, so a network that is slow as a whole gets little more work.
One resend within 2 s is exempt if the fault is evidently the node's: it is silent or unhealthy, or only other nodes have got later
transfers decided. A transfer of any age is exempt if its node is not serving while others have been getting transfers decided for a
timeout. While `PreferredSite` gets nothing decided, the Pool uses all sites alike. While over a quarter of the answers take more than
1 s, the network as a whole is late: answers then earn no budget, and no node is suspended for being late. If only a backlog is
late, a transfer that can still make 2 s keeps its one exempt resend.

| Event at a transfer's node | The Pool |
| --- | --- |
| The timeout ends, and the node has got no later transfer decided | Suspends the node for 16 timeouts, and for twice as long each time that this repeats. An answer in time ends the suspension |
| Silence for `SilenceTimeout` | Ends the timeouts of the node's transfers, and resends them only through nodes heard from since, probing idle ones if need be. After 2 s more, it reconnects |
| `busy` | Prefers other nodes. It avoids busy and suspended nodes only while that leaves a quarter |
| A health other than `serving` or `joining` | Ends the timeouts of the node's transfers |
| The stream ends, or the endpoint is removed | Resends at once, outside the budget |
| 429 | Uses other nodes, and sends that node nothing for the delay that it names. Then the node gets as many transfers as it held plus 4, and the 4 double every 100 ms. A 429 for a transfer that was 1 s old or more limits only such transfers. The limit on new ones ends when the node serves again |
| 429 with `account_only` | Resends after the timeout, or once a transfer within about 1,536 nonces is answered. That account's older transfers get 320 sends a second, plus 4 for each of its answers |
| 503 for one transfer, such as a repeat whose history is out of reach | Resends after the timeout |
| The transfer is called invalid | Asks other nodes, and returns the error once more than half of its nodes agree and none holds the transfer. An unreachable endpoint counts as a node until the network stops listing it, and always with fixed endpoints. A learned one that has never responded does not count. A proxy counts as one node, after 16 refusals |

## The rules in detail, at `f21ef4da`

### Which nodes a Pool uses

One live endpoint is enough. The Pool reads `GET /v1/network` every 10 s, every second while it has only one working node, and whenever it loses a node, and adds nodes until 32 are
working. It keeps the endpoints that you named, and drops a learned one that fails. It tries the last 32 of those again whenever no
node is working, until a serving node stops listing them. With `FixedEndpoints`, or once you call
`SetEndpoints`, it uses only yours. An endpoint may be a load balancer: if no node is working, the Pool opens further connections to
it, every 250 ms, until one reaches another node.

With `GenesisHash`, the Pool uses no node of another network.

It prefers serving nodes of `PreferredSite`, then those of other sites, then nodes that have been late, and last `stalled` or `lagging` ones. Letting it choose costs much less CPU than
naming a node for each transfer. Transfers under 1 s old go first, and those for which no node has room wait in the Pool.

### When a Pool sends a transfer again

A transfer without an answer after its timeout is sent through another node, and the first final answer counts. The timeout is twice the median of the recent latencies, at most 1 s and at
least twice `SilenceTimeout` (250 ms). With round trips above 150 ms, raise `SilenceTimeout`. Resends have a budget, which is not spent while transfers wait for room. Under a lasting overload, an account's new transfers wait behind its old ones.

A Pool leaves a node that is silent or unhealthy, and obeys a 429. It returns the error for an invalid transfer once more than half of its nodes agree and none holds it. An unreachable endpoint
counts as a node until the network stops listing it, and always with fixed endpoints. The [journal](pool-rules.md) has every rule.
