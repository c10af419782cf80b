# A run of nonces that waited at several nodes took a block for each transfer

Found by a model that tested clients, as two bugs. At an account's gap limit, 200 consecutive nonces that waited at four nodes took 19.7 s after a gap
closed, against 0.1 s on release 2. And after a stall of 4 s under a Pool's load, such an account stayed at 10 to 20 transfers/s for good.

**Cause.** A waiting transfer older than 1.5 s was forwarded only behind its predecessor at the same node, or one for each free gap. A Pool alternates
between nodes, so each node's share of a run looks like the sparse nonces that [must not pass for a backlog](bug-closed-gap-passes-for-backlog.md).

**Fix.** When a block uses a nonce next to a used one, of an account near its gap limit, every node counts that run as active for 5 s. It forwards the
waiting transfers within about 2,048 nonces, at most once a second and only if the run has grown. The proposer's pool joins them. No rule of execution changes.

Three more causes had the same effect:

- A run just below a used nonce opens no gap only in descending order. A selected transfer now releases both neighbors, and a block tries a skipped
  nonce again after its successor. Every release executes such a block.
- Far nonces had filled the nodes and the proposer's pool, which then refused the near ones. Both now have room for those of an active run.
- With the nodes fixed, a stall of 8 s at 3,000 transfers/s still left 33,000 unanswered. The Pool's refused transfers had timeouts of up to 16 s, and far ones
  held its slots. An answer now resends the refused transfers near its nonce, which have slots of their own.

**Rejected.** Forwarding every waiting transfer would let sparse ones fill the pool. Retrying refused transfers in nonce order without a timeout would
starve a higher nonce that they wait for.

**Result.** On four nodes, the 200 take 0.4 s and 16,000 take 1.2 s. The backlog of the 8 s stall ends 3 s after it, as for an account without gaps.

**Cost.** Each node reads a gap count for each transfer of a new tip. Sparse transfers near an active run are forwarded in vain, up to about 5,000 a second.
Nodes of release 2 forward no lookahead.

**Tests.** `forward/active_runs_test.go`, `TestOneBlockHoldsConsecutiveNoncesBelowAUsedOne` and `TestAnswerResendsTheRefusedTransfersNearItsNonce`.
