# A trace that began beside a `transfer` lost a payment

Found by a model that tested rehearsals.

**How it showed.** `replay` started 30 ms after a `transfer` from one of its senders. In 10 of 10 runs the trace's row was rejected with
`nonce_conflict`, and `replay` exited 0.

**Cause.** A `transfer` avoids the nonces of a load that is running already. In the other order nothing reacted, and both used `next_nonce`.
No check compared a trace's answers with its expected ones.

**Fix.** A load registers its lease and then waits for the transfers that it found, in its directory and on the agents. It settles what they
leave pending. A trace whose nonce another client takes anyway exits 1.

**Attempts and limits.** Treating every `transfer` as a blocker would let a stream of them starve the load. An agent of the previous release
names no lease IDs, so there the load does wait for a moment without any.

**Cost.** A load can start later by one transfer's latency. Agents' answers have the optional field `shared_ids`, and the summary
`lost_nonces`.

**Tests.** `TestLoadWaitsForAnEarlierTransferOnly`, `TestTraceFailsIfAnotherClientTakesItsNonce`.
