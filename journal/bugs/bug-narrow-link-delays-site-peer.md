# A proposer's narrow link delays the healthy nodes of its site

Found by a model that tested the core under link faults. Release 2 has it too.

**Symptom.** Six nodes in three sites take 200 transfers/s, and the proposer gets `fault slow --rate 0.6`. Transfers through the other node of its site take 3.1 to 4.1 s, against P3's 2 s.
That node trails by up to 29 blocks, and stays behind for about 2 s after the proposer is replaced. No answer is wrong.
It showed in 7 of 7 runs, 6 of 6 on release 2, and 0 of 6 controls. Nine nodes showed it at 1.2 Mbit/s, and 15 at 1.6 Mbit/s. Narrower links pass, since the proposer is then replaced at once.

**Cause.** Only the proposer relays to its own site, while the other sites form the quorum. The trailing node also fetches from it:
`noteMissing` in `protocol/fetch` prefers a source in the same site again after each timeout, and `noteFetched` restarts the other requests' timeouts with each late block.
A diagnostic build that ignores sources in the same site was late in 0 of 12 runs. That is no fix, since a network with one site needs them.

**Fix.** A node fetches from a peer that is degraded, or was demoted for its lateness, only if no other has named the block, and moves an open request away from it.
With [the one failure detector](../failure-detector.md) alone the site peer took 2.38 to 2.42 s in 4 of 4 runs. With the fix, the slowest transfer of six runs took 0.92 s.

**Failed attempts.** They reacted to the node's own timeouts, which each late block restarted.

| Change | Late runs |
| --- | --- |
| None | 13 of 14 |
| `noteMissing` excludes the source that was last asked | 11 of 12 |
| A source in the same site is avoided for 2 s after a timeout, and its late blocks restart no timeouts | 4 of 12 |
| Other sites are preferred for 2 s after a timeout in the same site | 2 of 20, at most 2.34 s. Traffic between sites was not measured |

**Test.** `open_latency.py --case narrow-proposer` shows it on real processes. `TestP3AtTheSitePeerOfAProposerWithANarrowLink` runs it in the simulator. Its clients do not fail over.

The simulator shows a much weaker form, so judge a fix by the script. Its rate limit applies only to streams, and with that alone no run of about 3,000 exceeded 1.98 s.
A queue for each stream, 5% loss and a constant delay gave no miss either. With up to 15 ms of queueing delay on every packet, at 0.5 Mbit/s, one seed of 107 took 2.04 s. The test has those settings.
