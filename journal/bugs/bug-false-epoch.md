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

**Third fix.** A model that read these arguments objected that they hold only for these messages. On real processes, one node of five with a wrong epoch in its engine and a wrong block ID in its reply stopped the other four, also after their restart.
Now the claim carries its proof. An answer to a query from an earlier epoch ends with the ID and the header of its sender's last decided block. The claim counts only if that header hashes to that ID and has that epoch.
A query from a later epoch counts for nothing, and is met with a query, at most four times a second. No other kind of packet raises a claim. The same four nodes now serve throughout.

**Why it is safe.** An unproven packet is treated as lost, which the fault model allows at any time. A correct survivor's answer has its proof in the same datagram, so it stops the asker as early as before, whatever happens to its streams.
A survivor that only sends queries stops the asker one round trip later. One that lacks the header, as just after a snapshot, answers in the format of release 4 and is believed.
A faulty node cannot supply the proof by a wrong decoding or encoding: it would need a decided block of a later epoch, and only `recover` and `restore` build the first of those.

**Rejected: an epoch signed by the operator.** Release 4's `recover` signs nothing and may still be run, so a missing signature would prove nothing. A signature would also have to outlast rotations, and reach every node that joins. Every recovery by every release leaves a header.

**Cost.** One byte in each query, which release 4 ignores: heartbeats have an even size, and it drops an odd last byte. Only such a query gets a proof in its answer.

**What is left.** A claim in the format of release 4 still counts until its sender denies it. A faulty node of that release sends exactly what its survivors send, so this ends only with the upgrade.

**Tests.** `TestFalseEpochStopsNoPeer` in the simulator fails without the third fix. `TestLaterEpochCountsOnlyWithTheHeaderOfABlockOfThatEpoch` and `TestSurvivorOutsideTheRosterStopsTheNodeThatItQueries` in `engine` check the proof.
`TestLaterEpochStopsANodeUntilItsSenderDeniesIt` and `TestDenialCoversOnlyOneEpochOfOneProcess` in `node` cover release 4.
On real processes, three upgraded nodes and two of release 4 carried 15,520 transfers through restarts. Release 4 then recovered one node of either release, and the other four returned. None was seen voting in the old epoch, and all joined the new one.
