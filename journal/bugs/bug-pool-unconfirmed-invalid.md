# A Pool failed valid transfers on one node's word

Found by a model that tested the API and the SDK.

**How it showed.** With one of six nodes calling every signature invalid, and a pause of 0.9 s, a Pool failed 90 of 1,500 valid transfers
with `bad_signature`, and 22 of those were paid. `transfer` did the same.

**Cause.** A boolean recorded the first refusal, so a second one from the same node confirmed it, even while a correct node held the
transfer. While the correct nodes were suspended for lateness, the Pool acted as if it had no other node.

**Fix.** The Pool records which nodes refused. It returns an `*Error` only if they are more than half of its nodes, connected or not, and
every send was refused. It first looks for further nodes once. If a send was lost with its stream, the error is the new `ErrOutcomeUnknown`,
which `transfer` and `replay` treat as pending. A lease's pending transfer no longer counts as settled by a refusal.

**Attempts and limits.** Two distinct nodes are not enough, because a rollout puts a faulty release on several. A majority of the Pool's
nodes is not enough either, since they may be few of the network's; hence the rule about unanswered sends. The first version of the fix
forgot `transfer`, which the table test caught.

**Cost.** An invalid transfer costs up to 17 sends with 32 nodes, where it cost 2. With fixed endpoints of which half are down, it waits
until one returns.

**Tests.** `client/invalid_test.go`, and `TestCallerLearnsWhetherASubmissionCanStillTakeEffect` in `ledgerclient`.
