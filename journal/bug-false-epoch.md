# A running node with a wrong epoch stops the network

What the fix for [single peers' claims](bug-one-peer-closes-gates.md) left. **It is open.**

**How it shows.** One node's release writes a later epoch into its packets. Its peers neither vote nor serve until it is stopped or rolled back.

**Cause.** To them it looks like the only survivor of a recovery, and if it were, their next block would be a fork.

**Considered.** Outvoting the claim, or a timeout, would let an old quorum continue beside a real survivor whose streams are slow or cut. A fix needs the driver to ask the claimant for its stored epoch, and to override its packets on a denial. That was not built.

**Test.** `TestRunningNodeWithAFalseEpochStopsNoOther` in the simulator is the expected failure `false-epoch`.
