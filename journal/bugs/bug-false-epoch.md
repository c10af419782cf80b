# A running node with a wrong epoch stopped the network

What the fix for [single peers' claims](bug-one-peer-closes-gates.md) left.

**How it showed.** One node's release wrote a later epoch into its packets. Its peers neither voted nor served until it was stopped or rolled back.

**Cause.** To them it looked like the only survivor of a recovery, and if it were, their next block would be a fork.

**Fix.** A node asks the sender for the greatest epoch that its process has used or recorded (`sync1.process_epoch`). If that is not above the node's own, it drops the claim, and that process's further packets with that epoch.
A correct process never gives that reply. The version of the sender's record ties the reply to the packets, so after a restart its claim counts again. Without a reply the claim stays in force.

**Rejected.** Outvoting the claim, or a timeout, would let an old quorum continue beside a real survivor whose streams are slow or cut. A denial with an expiry time could outlive the process that gave it.

**Cost.** One optional call. Each start of a faulty node still stops its peers until they have asked it: they ask up to eight senders every 200 ms.

**Second fix.** The likeliest bug, a wrong epoch in the engine's state, reaches the packets and the reply alike. So the reply now names the accepted block with which the engine first had that epoch.
A block's ID fixes its epoch, and a survivor's block is in no chain of an earlier epoch. If the asker's own chain has that block, the claim is refuted by hashes, whatever the sender says. Evidence in the same reply
cannot be late, which was the objection to demanding the epoch's first block.

**What is left.** A sender that names a block outside the asker's chain, or does not reply, is indistinguishable from a survivor. That stall ends with its rollback or stop, and is the expected failure `confirmed-false-epoch` in the first test below.

**Tests.** `TestLaterEpochStopsANodeUntilItsSenderDeniesIt` and `TestDenialCoversOnlyOneEpochOfOneProcess` in `node`. The first replaces the simulator's expected failure, since the simulator has no calls.
