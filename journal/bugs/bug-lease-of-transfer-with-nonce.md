# The lease of `transfer --nonce` blocked, delayed and reordered payments

A model that tested [that lease](bug-trace-beside-transfer-with-nonce.md) found the first two on real processes, and the last by reading. The third was a known cost.
On real processes, five of eight canceled payments were paid after the nodes had restarted.

| Symptom | Cause | Fix |
| --- | --- | --- |
| A repeat that waited for an archive node blocked its account | Only abandoned leases exempted nonces below `next_nonce` | Such a transfer takes no lease |
| One frozen host added 3 s, beyond `--timeout` | Both calls to the agents were synchronous | They run beside the send. The release skips an agent that completed no handshake |
| Another directory missed the second of two commands | An agent refused the second lease | It keeps every lease with a fixed nonce, and renews any that it has |
| A resent payment could overtake its cancellation | Abandoned leases were settled in the order of their random IDs | Fixed nonces come first, newest first, and a running one delays the resend |

We rejected a fixed short wait for the release: a distant agent would keep the lease for 15 s.

**What is left.** An agent of release 2 still refuses the second lease: `older-agent-misses-second-transfer`. A payment that a node still holds can beat its cancellation, as any rival can.

**Cost.** One account read. An agent that freezes after its handshake still delays the exit by up to 3 s, but not the payment.

**Test.** `fixed_nonce_test.go`.
