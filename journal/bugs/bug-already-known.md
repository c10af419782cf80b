# `already_known` was wrong after `recover`, and ignored in the example

Found by a model that tested the API and the SDK.

**How it showed.** After a recovery from survivors that were behind, 20 of 20 new payouts had `AlreadyKnown`. Two equal runs of `pay.mjs`
both reported a payment, and one was made.

**Cause.** To tell its own resend from an earlier submission, a Pool compares the transfer's height with the highest that it had seen, which
never fell. The example did not read the field.

**Fix.** Streams report the genesis hash and the epoch, and the Pool compares heights only within both. The example keeps the field of the
first submission that the node took, and fails if it is set.

**Attempts and limits.** Nodes of the previous release report no epoch, so the Pool's fix needs upgraded nodes.

**Cost.** Two optional fields in the stream.

**Tests.** `TestHeightOfAnEarlierEpochMakesNoResendAlreadyKnown`, `TestJavaScriptExample`.
