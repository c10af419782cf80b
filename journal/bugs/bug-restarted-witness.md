# Restarting a witness released a restored quorum

Suspected by a model that read the disk gate, and reproduced on real processes by the model that fixed it.

**How it showed.** One of five validators was killed. The other four accepted a transfer, and their files were then overwritten in place with contents from before the kill. With all five started, they accepted the transfer's rival.
If the fifth was only paused, it kept them from voting, until the `snownet recover` that the status advised restarted it and continued in the same epoch without a word about lost blocks.

**Cause.** The vote sequences that a node had heard were only in its engine's memory.

**Fix.** The node stores them beside its mark, and loads them before it answers a query.

A stored number would outlive the rollback of a release that had decoded it wrongly, and then dispute intact logs for good. Tying the file to one build would make every upgrade forget.
So the file holds receipts, which are the first 30 bytes of each peer's own packet, and the running release parses them. A receipt also names its epoch, so a recovery voids it.

**Rejected.** Putting receipts in the log would lose none, but release 2 could not read that log. Storing the claim on the disputed node would let a faulty claimant do harm after its rollback.

**What is left.** A witness forgets what it heard in the last 100 ms before a kill, or 5 s before a power loss. That matters only for a snapshot from those moments.
`TestBlockLevelRestoreOfAQuorumAcceptsNoRivalAfterItsWitnessLosesPower` shows the fork, as part of `block-level-restore`. Syncing every write would only shorten those moments, with 50 times the syncs, so we did not build it.
A witness that runs release 2 forgets everything, and an [unreachable one](bug-restore-with-marks.md) cannot object.

**Cost.** Ten small writes a second, and two syncs every 5 s. Restarts no longer end a dispute. So if exposed disks are needed for the quorum, as in a copy of a running network whose nodes were copied at different moments,
the chain stalls until enough other members return, or until `recover --force`. A model that tested this fix noted that five of six running nodes can now stall. That is part of the open issue `lost-key-beside-stopped-fifth`.
The copies could ignore the dispute once their own gate has passed, as they did when a restarted witness forgot. But that gate waits only 2 s for the witness's locks. Two copies of six are the whole overlap of two quorums,
so they would fork if the witness failed in that time. We keep the stall.

**Tests.** `TestRestartedWitnessDisputesAnUndetectedRestore` and `TestRunningNodeStoresReceipts` in `node`, and `TestBlockLevelRestoreOfAQuorumAcceptsNoRivalWhileOneWitnessObjects` in the simulator.
`TestCopiedDisksWaitForTheMembersThatMayRememberTheirVotes` is about witnesses that have forgotten, and now deletes their receipts. `TestCopiedDisksThatARestartedWitnessExposesWaitForAQuorumOfOthers` keeps them, and is an expected failure.
