# `recover` drops what only the lost disks held (open)

**Found by** the model that wrote `recover`, which documented it as a limit.

**Symptom.** After the loss of a quorum's disks, a transfer that was answered `accepted` can be unknown to the new epoch.

**Fixed: the cases with a surviving copy.** `recover` used only accepted and locked blocks that followed each other on one present node's disk. It now also keeps a block that

- a survivor only voted for, or only received, after verifying it like a ballot-0 lock;
- is in an intact frame of a log in `quarantine/`;
- lies above a gap that another disk, or an undecided block, fills;
- is on a drained node's disk, or on a running validator that was started by hand;
- is on a full disk. `recover` refuses until space is freed or the node is named with `--destroyed`.

**Why the rest cannot be fixed.** Progress with a fifth of the nodes down means that a transfer is acknowledged while some nodes have never received it. If exactly the
others lose their disks, what remains is byte for byte what would remain had the transfer never been sent. No procedure can tell the two apart. The alternatives are to wait for every disk before each
answer, which gives up progress, or never to restart. Two smaller cases have the same form. Blocks above a block without any copy cannot be executed, so they go to `quarantine/`. If the survivors
hold rival blocks and no lock of the deciding ballot, nothing says which one was accepted, and `recover` takes the highest ballot, then the most holders.

**Cost.** A transfer that was only pending may now be accepted by a recovery, as it could be by a restart.

**Tests.** `TestBlockThatASurvivorOnlyVotedForIsKept` and the others in `merge_test.go`. `TestBlockThatOnlyLostDisksHeldIsKept` is the expected failure.
