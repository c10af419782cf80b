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
