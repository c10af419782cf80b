# The dashboard

The page has to show 2,000 nodes, their throughput and latency, and the outcome of one transfer, without adding load in proportion
to its viewers. All figures are from a 32-core AMD EPYC that other work kept at a load average of 50 to 130.

## Where throughput and latency come from

The launcher already collected every node's status with one call a host, but the status had no transfer totals and no latency. Only
the last option was built; the others were rejected by reasoning.

| Option | Verdict |
| --- | --- |
| Scrape `/metrics` on every node | 296 series a node, so about 600,000 a poll, on a connection to each node |
| Scrape a sample of the nodes | Only a transfer's entry node knows its latency, and a client may use few nodes, so a sample can miss all of it |
| Follow the block stream | Exact throughput, but every transfer is decoded, and it has neither latency nor the losers of conflicts |
| Send probe transfers | The dashboard would no longer be read-only, and would need account keys |
| Add totals and one histogram to the status | Chosen: no further request. `readTraffic` copies them from the Prometheus collectors, so the two cannot disagree |

The accepted rate is a median over the nodes that served at both polls. A sum would count each block once a node, and a maximum
would show the speed of a node that catches up.

Checked against `replay` on 12 validators in three emulated sites, at 1,000 transfers a second for 40 s, with a pause and a partition:

| | `replay` | Dashboard, read as the replay ended |
| --- | --- | --- |
| Accepted | 38,800 | 38,462 (sum of the rates) |
| Rejected | 1,200 | 1,187 |
| p50 | 186 ms | 153 to 197 ms, by second |
| p99 | 269 ms | 288 to 298 ms, by second |

The totals are 1% low, which fits the last partial second not having been polled yet. The p99 is too high and nearly flat, because it
is interpolated inside the bucket from 200 to 300 ms. Finer buckets would fix that at the cost of series on every node. They were
left as they are, and the manual states the resolution.

## Finding a conflict

A conflict's loser enters no block, so the chain cannot list conflicts. Each node therefore reports the ID of the latest loser that
was pending there, which costs one pointer. The rest needs no new index: an ID encodes its payment, and a node answers any ID whose
nonce is used with the winner's ID. A look-up by `ACCOUNT:NONCE` just asks for a payment of 0 to account 0 with that nonce.

Per-transfer stage times would make a fuller account, but nodes would have to store them for every transfer. They are not shown.

## Drawing

Cells are plain buttons, and a poll sets only the attributes that changed. A canvas was the fallback if that proved slow. It was not
needed, and would have required its own hit testing, tooltips and keyboard access. The page fetches a cached document every second
instead of holding an event stream, since browsers allow only six HTTP/1.1 connections to an origin across all tabs.

`BenchmarkDrawTwoThousandNodes`, from navigation to a rendered frame, median and slowest:

| Nodes a host | Normal priority, 5 loads | `nice -n 19`, 10 loads |
| --- | --- | --- |
| 1 | 258 ms, 401 ms | 742 ms, 1,023 ms |
| 8 | 196 ms, 594 ms | 507 ms, 783 ms |
| 40 | 289 ms, 516 ms | 477 ms, 672 ms |

One load at the lowest priority on the oversubscribed machine missed 1 s. No run on an idle machine was made. The nodes are
synthetic: the dashboard has polled at most 12 real ones.

What the screenshots showed to be wrong:

- With 13 px cells, only two hosts of 8 nodes fit across a site's column, and the page was 1,321 px high. With 12 px, three fit, and
  it is 1,028 px.
- A partitioned node showed "height 227, lag 0 ms" while the network was at 367, since lag counts only what peers have reported. The
  detail now shows the network's height too.
- The transfer panel above the grid pushed the nodes down, and left a small network's page half empty. It is now below.

## Names stay text

The launcher restricts site and release names, but reasons and paths are free text, and a node reports its own fields. All content
goes through `append` or `textContent`. The Trusted Types policy makes the browser refuse `innerHTML`, so a later mistake fails
instead of injecting. uPlot works under that policy and without `unsafe-inline`. `TestHostileNamesStayText` covers markup,
300-character words, and names such as `__proto__`.

## Prometheus

`promtool` 2.42 accepted the metrics and the 10 rules unchanged. A real server found what it could not:

- The target label `site` collided with the one on `snownet_node_info`, giving `exported_site`. The documented job now sets `honor_labels`.
- Alerts named nodes as `127.0.0.1:22175`, which no command accepts. They now use the `node` label.
- A target file goes stale under churn. The dashboard already has the list, so it serves `http_sd`; a drained node left the
  targets within 22 s.

With 5 of 12 validators killed, one paused and one partitioned, `SnownetChainStalled`, `SnownetTooFewValidatorsLive` and six
`SnownetNodeDown` alerts fired. The other seven rules evaluated without error, but were not made to fire.

## A client from the documents

A throwaway Node.js client, written from `docs/api.md` and `/openapi.json` before reading the server or the SDK, matched the test
vector on its first run, had a transfer accepted in 130 ms, and followed 9 blocks. It needed knowledge that the page lacked, which
is now there: the PKCS #8 prefix for a raw seed, the output of `keys export`, that a rejection has HTTP status 200, that a block's
transfers have no `id`, that idle blocks are empty, and that an ID never submitted is `rejected` once its nonce is used.

## What misled during faults

Seen in a browser, and each now has a browser test or a test of the poller.

| Symptom | Cause | Choice |
| --- | --- | --- |
| A p99 over 10 s after one node was healed | The node answers the transfers that it still holds, long after their clients failed over | Leave out a node's answers until 2 s and two polls after it was last out of service, unless half of the nodes were, when clients do wait. The axis is logarithmic, so a real stall flattens nothing |
| A payment "failed", or no node knew it | A look-up that no node could answer was shown as an outcome, and only `pending` was refreshed | `unavailable`, a refresh in every state, and a final answer that outlasts an outage |
| Height 0 after `down` | No node reports one | Keep the last height, and say that it is old |
| "lag 0 ms" at 100 blocks behind | A node learns its lag from peers, which a cut-off node does not hear | Also show the difference in height |
| Markers without labels | A label needed its whole width left of the line | Labels run along the line, and close lines share one |
| Lost focus | Redrawing replaced the focused element | One function moves the focus to the replacement |

With 160 real validators on three cores, the test that pauses the proposer, wipes half of the nodes and stops the network took 22 s.

## A p99 above the slowest answer

The page showed a p99 of 289 ms while no answer had taken over 271 ms: linear interpolation assumes that the bucket from 200 to 300 ms is filled evenly.

| Option | Why not, or why |
| --- | --- |
| Buckets of 5% | About 190 counts in every status, and the estimate can still exceed the maximum |
| The bucket's mean, from a sum | Never too high, but far too low when the bucket holds much of the distribution |
| The maximum of the last 5 s | Wrong for a longer `--interval` |
| The answers that no later one exceeded (chosen) | They give the exact maximum since any earlier status, in at most 16 pairs and without a clock. The last bucket ends there |

## Time to draw

Time from the start of navigation to a rendered frame, with 2,000 synthetic nodes and full charts, in headless Chromium without a
GPU. The machine was a 32-core AMD EPYC with a load average of 60 to 80 from other work.

| Hosts | Median, slowest of 5 loads | At `nice -n 19`: median, slowest of 10 |
| --- | --- | --- |
| 50 | 289 ms, 516 ms | 477 ms, 672 ms |
| 250 | 196 ms, 594 ms | 507 ms, 783 ms |
| 2,000 | 258 ms, 401 ms | 742 ms, 1,023 ms |

```sh
go test ./internal/operator/dashboard -run '^$' -bench Draw -benchtime 5x
go test ./internal/operator/dashboard -artifacts                 # browser tests, skipped without Chromium; keeps screenshots
go test ./internal/operator/dashboard -run Real -validators 160  # the page on 160 real validators
npx -p typescript tsc -p internal/operator/dashboard/page        # checks the JSDoc types; the page has no build step
```

## The rules in detail, at `f21ef4da`

### Charts

Dotted lines mark the faults and membership changes that commands caused, with the number of nodes. The latest 12 are also listed below
the charts. Latency has a logarithmic scale.

| Series | Source |
| --- | --- |
| Accepted | Accepted transfers in executed blocks, as the median over the serving nodes |
| Rejected | Transfers that were pending at a node and were rejected, summed over the nodes. It omits a rival that arrives after the decision |
| p50, p99 | Time from submission to answer at the entry nodes, interpolated in their histograms, whose buckets are 100 ms wide from 200 to 600 ms. Neither exceeds the slowest answer |

The latency omits the client's round trip, its failovers, answers of a node that missed a poll, and the late answers of a node
that was out of service while most others served, whose clients had moved on. For the latency that clients
saw, use `replay`. A gap in a line means that there was nothing to measure.

### Cost

Each poll makes one call to each host, and so one status request to each node, however many browsers are open. Only a look-up
of a transfer or an account calls nodes for a browser: at most 25 requests, and four look-ups at a time.

With 2,000 nodes, the page is drawn in about 0.3 s. `go test ./internal/operator/dashboard -artifacts` keeps screenshots of the browser tests.
