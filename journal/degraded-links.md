# Routing around slow validators

**Problem.** On 150 one-core machines at 30,000 transfers/s, a paused fifth delayed the slowest transfer to 2.0 s, and a fifth with 200 ms of delay and 5% loss to 13.9 s. A slow validator answers, so nobody suspects it.
It stays a relay, a collector, a verifier, an aggregator and a backup. Each of its senders finds that out by a timeout of its own, and forgets it within seconds.

| Option | Why not |
| --- | --- |
| Better timeouts for each role | Five mechanisms, and each sender still pays to learn |
| Each node judges its peers' round trips | Of 2,000 validators it asks each once in about 20 s |
| The slow node stops its heartbeat | It is evicted and gets no blocks, and a network that is slow everywhere stalls |
| **It sets a flag in its heartbeat** | Chosen. Its own answers show the delay within half a second |

The node looks at its fastest answer, since load rarely delays all of them. It needs a slow answer from its own site, or a distant site would count as sick. Its peers ignore the flags if over 30% set them, or if the others are no quorum.
That makes the absolute threshold of 150 ms relative. The disk gate still waits for a degraded witness.

`sim load --nodes 300 --cost-scale 0.55 --rate 30000 --fault slow-fifth`, one run each, p50 / p99 in ms:

| Second of the fault | Before | After |
| --- | --- | --- |
| First | 1,148 / 2,530 | 1,129 / 1,924 |
| Third | 1,002 / 3,269 | 767 / 1,406 |
| Fifth | 880 / 1,705 | 426 / 725 |
| The slowest transfer | 5,234 | 3,597 |

The flag takes about a second to spread, and the slowest transfers are from that second.

**Costs.** The counter has 13 bits left, and wraps in 7 minutes. With a fifth left out, validators count locks instead of sampling them, as when a fifth is paused. [Loss](busy-nodes.md#lossy-links) sets the flag too.

## The first second

**Problem.** One run on 150 machines at 30,000/s had a p99 of 1,668 ms and a slowest transfer of 2,879 ms with a slow fifth. A later one, of nearly the same code, had 953 and 1,355 ms. So the outcome depends on which roles the fifth holds.

I gave a copy of the simulator ordered streams and a trace of each transfer's and each chunk's hops, and ran 204 validators at cost 0.6. That copy is not in the repository. It showed four mechanisms.

| Mechanism | Change |
| --- | --- |
| A degraded machine had the cost of a busy one, 6, and a healthy one that relays in two trees has 8. So degraded machines stayed delegates, and their late acknowledgements brought them second copies | They get no range, and no second copy |
| One late acknowledgement raised the timeout within the site from about 75 to 300 ms. The proposer then waited that long for the only root of a chunk, and so did the whole network | An acknowledgement that is 150 ms later than usual, beside a prompt one, raises no timeout, and its sender is avoided for 1 s. That excludes the proposer and loaded machines |
| A backup waited for the remaining chunks of the fenced proposer, which the relay drops | It waits for one round trip after the last chunk |
| A new proposer did not extend its own block for 600 ms, since peers named a block of that height on the abandoned branch | Only a child of the tip is awaited |

Each row adds to the one before. The delay and the loss were on outgoing packets. The figures are the slowest transfer in ms, and the sum of the transfers over 1 s. A run of 20 s with a p99 of 1 s may have 6,000 of those.

| The proposer is healthy, seeds 1, 2, 5 and 6 | Slowest transfer | Over 1 s |
| --- | --- | --- |
| Before | 3,095, 1,721, 1,979, 2,175 | 74,700 |
| Degraded machines get no range | 1,773, 1,635, 1,989, 2,059 | 17,500 |
| A slow link raises no timeout | 1,876, 1,677, 1,613, 1,782 | 6,300 |
| A larger window for a slow entry validator (dropped) | 1,307, 1,654, 1,653, 1,684 | 6,800 |

| The proposer is slow too, seeds 1 to 6 | Slowest transfer | Over 1 s |
| --- | --- | --- |
| Before | 4,221, 2,369, 4,192, 2,490, 4,119, 3,360 | 328,000 |
| The three changes above | 2,641, 1,892, 2,534, 2,008, 3,130, 2,615 | 221,000 |
| Only a child of the tip is awaited, and a fenced proposer's chunks briefly | 2,038, 1,886, 2,534, 1,972, 2,902, 2,667 | 173,000 |
| A degraded proposer hands over by itself, and acknowledgements count for its flag (dropped) | 2,099, 3,643, 2,950, 1,508, 2,062, 2,441 | 164,000 |

With the delay in both directions, as `fault slow` injects it, four seeds went from 1,726 to 1,926 ms to 1,036 to 1,794 ms. With the proposer among the slow ones they went from 1,967 to 3,772 ms to 1,717 to 2,314 ms. Those runs had the larger window.

**What failed.** I expected a slow entry validator to be limited by its four packets in flight. A window of 32 with a longer timeout gained nothing certain, since its clients move on after 700 ms anyway.
A proposer's own handover needs all its earlier blocks to pass its lossy link, which takes as long as a takeover that abandons them.

**Still open: a slow fifth that includes the proposer misses 2 s in about half of the seeds.** Its successor's first block comes after about 1 s. The successor refuses the batches beyond its room, and collectors then gather their verdicts again, through windows that have shrunk.
No limit of the hardware or of safety forces that.
