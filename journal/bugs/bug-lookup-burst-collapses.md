# A burst of look-ups collapsed into TLS handshakes

Found by a model that tested the [budget for look-ups](../lookup-proofs.md), on real processes.

**Symptom.** 24 validators on four cores got 4,000 repeats of pruned transfers at once, or 300 a second while the archive paused for 6 s. Look-ups fell from 650 a second to 25 to 80,
at times for good. Other accounts' transfers took up to 4.6 s. Handshakes, which no budget covers, took 40% of the CPU time.

**Cause.** A slow archive caused more work, which kept it slow.

- Each of a node's 64 look-ups had its own stream. 23 nodes can thus exceed the archive's table of 1,024 streams.
- A look-up that found the archive slow or busy also asked six other peers, which had pruned the same heights.
- A look-up that ended cancelled its calls, and that closed their streams.
- Only a refusal slowed a node down, and no timeout did.

**Fix.**

- A node has a window of calls for each peer: 8 at first, and up to 32 while answers arrive. A refusal or timeout halves it.
- A call outlasts its look-up, for up to 2 s, so its stream is used again.
- While an archive may still answer, four look-ups a second go on to other peers, and four more for each that finds its use there. Once all archives have failed or searched in vain, every look-up does.

A timeout shrinks that peer's window and leaves the node's throttle alone. Otherwise one dead archive would slow the look-ups at all other holders.

| Case | Version | Runs | Repeats unanswered after 35 s | Slowest other transfer |
| --- | --- | --- | --- | --- |
| Burst | Before | 1 | 2,933 of 4,000 | 2.4 s |
| Burst | After | 2 | 0, all within 7 s | 0.35 and 0.37 s |
| Pause | Before | 1 | 5,710 of 9,000 | 2.5 s |
| Pause | After | 2 | 0 | 0.31 and 0.29 s |

**What failed.** At first, look-ups that waited in a window went on to call a peer that had just refused. `TestNodesBackOffFromAnArchiveThatIsOverItsBudget` counted about 1,370 calls for 1,024 look-ups,
against 1,210 before the change. Now a refusal returns them to the throttle, and it counts 1,090.

**Cost.** A node has 32 calls to one peer instead of 64. In virtual time, 1,024 look-ups at an archive that takes 1.2 s for each need 42 s instead of 19 s.

**Not measured.** Hundreds of nodes that all ask one archive at once could still exceed its 1,024 streams. Later fixes changed [the first window](bug-first-lookups-exceed-archive-streams.md) and [the bypasses](bug-paused-archive-spends-bypasses.md).

**Tests.** `TestSlowArchiveDoesNotMultiplyCallsOrStreams`, `TestLookupsReachAnotherHolderBesideAnArchiveThatNeverAnswers`.
