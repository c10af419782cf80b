# A running node with a wrong epoch stopped the network

What the fix for [single peers' claims](bug-one-peer-closes-gates.md) left.

**How it showed.** One node's release wrote a later epoch into its packets. Its peers neither voted nor served until it was stopped or rolled back.

**Cause.** To them it looked like the only survivor of a recovery, and if it were, their next block would be a fork.

**Fix.** A node asks the sender for the greatest epoch that its process has used or recorded (`sync1.process_epoch`). If that is not above the node's own, it drops the claim, and that process's further packets with that epoch.
A correct process never gives that reply. The version of the sender's record ties the reply to the packets, so after a restart its claim counts again. Without a reply the claim stays in force.

**Rejected.** Outvoting the claim, or a timeout, would let an old quorum continue beside a real survivor whose streams are slow or cut. A denial with an expiry time could outlive the process that gave it.

**Cost.** One optional call. Each start of a faulty node still stops its peers until they have asked it: they ask up to eight senders every 200 ms. A release that also misstates the reply, or lacks the call, cannot be told from a survivor.
Demanding the epoch's first block would not be safe, since a survivor whose block does not arrive looks the same. That stall ends with the sender's rollback or stop, and is the expected failure `confirmed-false-epoch` in the first test below.

**Tests.** `TestLaterEpochStopsANodeUntilItsSenderDeniesIt` and `TestDenialCoversOnlyOneEpochOfOneProcess` in `node`. The first replaces the simulator's expected failure, since the simulator has no calls.
