# Validators that were restored with their memory forked the chain

A model that fixed the engine suspected it from the code, and another reproduced it in the simulator. It was not run on real virtual machines. **Part of it is open.**

**How it showed.** Four of five validators went back to an earlier state of their disks and processes. The fifth was reachable and remembered their later votes. The four accepted a second block at a decided height, in 10 of 10 runs.

**Cause.** The disk gate ran only when a process started. And a node ignored a claim of lost votes from a peer that had once confirmed its log, on the assumption that a running process cannot lose votes.

**Fix.** Two events close the disk gate again, and void the earlier confirmations:

| Event | Covers |
| --- | --- |
| A gap of 1.5 s in the monotonic clock | A restore in which that clock advances. The node casts no vote before its witnesses answer |
| A valid receipt for a vote that the log lacks | A restore that rewinds the clock too. The node stops two round trips after it queries a witness |

A bare claim still does not stop a running node, so one faulty release cannot halt a healthy network.

**What is left.** With its clock rewound, a node is in exactly its earlier state, where P3 required it to vote without waiting for a silent fifth. So a quorum that resumes at once races with the receipts.
At the simulator's usual round trips it lost in 150 of 150 seeds. With 300 ms added to the witness's link it forks in 4 of 8. A witness on release 2 has no receipts. Restore disks without memory to avoid both.

A restored proposer also keeps its process nonce, and may mark a second owned child. A validator that has not forgotten locks only one of them.

**Cost.** After a pause a node votes one round trip later. In a roster under ten with a silent member, it is at least 350 ms later. A [false claim](bug-dispute-outlasts-canary.md) counts after a pause too. No format changes.

**Tests.** `TestQuorumRestoredWithMemoryDoesNotFork` fails without the fix. `TestOneNodeRestoredWithMemoryVotesAgain` and `TestResumedNodeVotesSoonBesideAPausedFifth` guard availability.
`TestQuorumRestoredWithMemoryAndClocksDoesNotForkBesideADistantWitness` is an expected failure of `block-level-restore`.
