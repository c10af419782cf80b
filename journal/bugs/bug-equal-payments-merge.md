# `transfer` can overtake another client's equal payment (open)

Found by a model that checked clients' histories, when it retested the fix for [replaced signatures](bug-pending-signature-replaced.md).

**Symptom.** A client's payment is pending at one node, and `transfer` sends an equal one through another node. Both are told `accepted`, and the receiver is paid once.
The tester saw that in 6 of 40 tries with three sites, and we in none of 100. With 300 ms of delay at the first node, release 2 did it in 13 of 20, so it is no regression.

**Cause.** Both read the same `next_nonce`. A transfer's identity is its sender, receiver, amount and nonce, which is what makes a resend safe. If the command's copy reaches the proposer first,
the block has the command's signature, so its payment is truly new. The other client's copy is a resend to the network, and only that client could compare the signatures.

**Why it is open.**

- Asking the nodes first, or waiting 2 s before reading the nonce, only moves the window: a client that submits just before the command's send is overtaken as before.
- A nonce that nobody else can choose avoids the case, but opens a gap that never closes, and moves the `next_nonce` from which the other client continues.
- Rejecting a copy with another signature would break clients that sign again before they resend, and they could pay twice.

A second model found no other option. Whatever `transfer` checks first, the other client can submit after that check, and no node can tell its copy from a resend.

**Test.** `TestEqualPaymentThatIsPendingAtASlowNodeIsPaidToo`, an expected failure.
