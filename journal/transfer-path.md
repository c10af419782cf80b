# The transfer path

**Problem.** A packet costs more than a signature, so no node may receive one packet for each transfer, and a failed proposer, collector or
relay may cost only a few hundred milliseconds.

| Question | Options | Choice and reason |
| --- | --- | --- |
| Transport to the proposer | TLS streams; UDP | UDP, 15 transfers a datagram. The proposer changes every few seconds, and a handshake across sites costs 200 ms. Two routes and a resend cover loss. |
| Collectors in a site | A fixed number; the square root of its size | The root, at most 8. At 2,000 validators the busiest node received 883 datagrams a second over three minutes, against a median of 787. |
| Handing over a term | The old proposer forwards its pool; collectors feed both | Both, for the last three blocks. No block waits for a hand-over. |
| A failed proposer | Every entry validator resends; the collectors do | The collectors: 24 senders instead of 2,000. |
| The relay's first hop | The proposer to each site; through a root in its own site | Through a local root. It costs a millisecond, and the links between sites stay open with a wide congestion window when the proposer changes. |
| The relay tree | Computed from each node's live set; ranges that travel with the block | Ranges. Nodes need not agree on who is live. |
| A transfer's ID | A hash of the signed bytes; the fields themselves | The fields, with 8 bytes of the genesis hash. There is no hashing, no collision, and no second index. |
| Losers and retries | Included and rejected; filtered by the proposer | Filtered. The entry validator answers from the winner's block, so a transfer never has two heights. |

`--proposers N` is off by default because it only costs: p99 940 ms against 483 ms, and a fifth more CPU ([baseline.md](baseline.md)). It exists so
that a rehearsal exercises Snowball ([racing-proposers.md](racing-proposers.md)).

## What went wrong

- **The relay missed a ninth of each site.** A node relayed each block once, so a site's two roots each dropped the range that the other
  delegated to it. Fetching hid this, until a simulated node showed one fetch for every block. Duplicates are now recognized by duty. With
  bursts of polls, that alone took a block's median from 322 to 254 ms at 300 validators. The price was duplicates in the first range: the busiest
  of 2,000 validators sent 11 MB/s, about 27 copies of each block, until [small-machines.md](small-machines.md).
- **A stall's backlog broke the promise after it.** After a power loss on six machines, transfers sent once the network was back took up to
  2.7 s, behind 58,000 older ones. Transfers older than 2 s now yield, in the client and at the proposer. In the simulator, behind
  100,000, new ones take at most 1.6 s. A stalled node also keeps a quarter of its pending set free.
- **A racing proposer starved its site** when its blocks always came one height late ([safety-review.md](safety-review.md)).
