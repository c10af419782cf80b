# Restores that included the marks forked the chain

It was a documented limit, which a model that tested the clients' history reproduced on real processes. **Part of it is open.**

**How it showed.** Two of six machines were restored with their high-water marks, and started with the two nodes that had been down. Those four accepted the rival of an accepted transfer.

**Cause.** The store saw that the mark was a copy, and took that for a move of the whole network. The disk gate then accepted any quorum of witnesses, restored ones included.

**Fix.** Such a log is **unverified**, which a file beside the mark records across restarts. The node keeps its key, and votes only after one of these:

- So many members with checked disks have answered that every quorum contains one.
- Every member has answered. This lets a copy of a whole network start.
- `recover` has begun a new epoch.

It then fetches what those witnesses have accepted, and waits up to 2 s for what they have only locked.

**Rejected.** A new key for every copy would make each move of a network need `recover`. The first version also cleared the flag whenever `recover` wrote to the log, which it does without a prompt when it only restarts the network.

**What cannot be fixed.** A snapshot of a virtual machine or block device, or an overwrite in place, brings back the same inodes and creation times. Compare two runs. In one, n2 and n3 vote with n4 and n5, and are rolled back.
In the other, all four lose power before those votes. With n4 and n5 down, n0 to n3 have identical disks and messages in both. They are a quorum, and have to continue in the second run, so they continue in the first.
Only larger quorums change that: `--theta` raises the share that may forget, at the cost of tolerating fewer failures. File systems without creation times hide a copy in the same way.
[Stored receipts](bug-restarted-witness.md) do not help here, since only n4 and n5 have them. Treating each unclean start as a restore would miss a snapshot of a stopped machine, and stall a quorum after each power loss.
Silent bootstrap addresses outside the roster prove nothing either: they may be of nodes that were added and never joined.

**Cost.** A copy of a whole network stalls while any member or bootstrap address is silent. The health reason names them, and the remedy. Rounds draw members at random, so a copy of 2,000 validators should need about two minutes to hear all; that was not measured.

**Tests.** `TestCopiedDisksWaitForTheMembersThatMayRememberTheirVotes` and `TestCopyOfAWholeNetworkResumes` in the simulator, and `TestCopyWithItsMarkIsUnverifiedUntilANewEpochBegins` in `store`.
`TestBlockLevelRestoreOfAThirdOfTheRosterDoesNotFork` is the expected failure `block-level-restore`.
