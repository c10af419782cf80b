# One account's waiting transfers blocked a whole Pool

Found by a model that tested the API and the SDK.

**How it showed.** With one account at the end of its nonce window, other accounts' transfers got no answer on idle nodes. 120,000 payouts
of one account in random order stopped for good at about 30,000. Repeats whose archive was paused kept undecided transfers from being sent.

**Cause.** Transfers that wait for a predecessor kept their slots, and each resend took another. A 429 for one account paused the whole
stream. The backlog was in order of age, so the stuck transfers always came first.

**Fix.** A node gets one copy of a transfer. A send stops counting after 5 s at a healthy node, and a reserve is kept for other accounts.
The backlog has a queue for each account, in nonce order, and one for its repeats; the queues take turns. A node marks a 429 as
`account_only`, and the Pool then paces that account alone. The 120,000 payouts take 14 s.

**Attempts and limits.** Freeing slots after 1 s would overfill a node's queue of look-ups, at which it stops reading the stream. Guessing
in the Pool whether a 429 concerns one account would have changed its behavior under overload. So at nodes of the previous release, a 429
still pauses the stream.

**Cost.** Old transfers of different accounts no longer go out in order of age. A transfer whose account has filled the slots can wait 6 s
for one.

**Tests.** `client/backlog_test.go`. `TestStuckTransferIsResentEverMoreRarely` now has 50 nodes, since with five the new rule would bound
the resends by itself.
