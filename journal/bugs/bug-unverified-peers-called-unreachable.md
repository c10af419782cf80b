# A stalled node called its unverified peers unreachable

Found by a model that tested [torn writes](bug-torn-writes-stall.md).

**How it showed.** Eight of ten validators ran, four of them with unverified logs. The intact ones reported "4 of 10 validators are reachable", which points to a network fault.

**Cause.** The number counts advancing heartbeats, and a node that cannot vote does not advance its own.

**Fix.** The reason says what is counted: "4 of 10 validators are reachable and ready to vote". The unverified nodes name their own cause.

**Test.** `TestStallReasonDoesNotCallUnverifiedPeersUnreachable` in the simulator.
