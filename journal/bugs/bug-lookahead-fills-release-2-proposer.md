# The lookahead filled a proposer of release 2

Found by a model that tested the fix for [the backlog bug](bug-lookahead-counts-as-backlog.md) in a mixed network.

**Symptom.** With nine accounts' waiting transfers at upgraded nodes, other accounts' overdue transfers took 4 to 17 s whenever a node of release 2 proposed.

**Cause.** Release 2 takes every waiting transfer and counts it as backlog. Upgraded collectors sent each new proposer their whole lookahead.

**Fix.** A collector that sends a waiting transfer also sends the proposers an empty delegated batch, at most once a second. Release 2 acknowledges that without
`DelegatedHeight`, and then gets only usable transfers and their consecutive successors until the proposers change. The same case now takes 0.1 s.

**Cost.** Under a proposer of release 2, a run at the gap limit that is spread over several collectors advances one transfer at a time. Each collector's first packets
leave before the answer to its probe, and a lost probe is repeated after a second. No message format changed.

**Test.** `TestWaitingTransfersLeaveRoomAtAProposerOfRelease2`. The helper `forwardAndAcknowledge` now answers a delegated batch as this release does.
