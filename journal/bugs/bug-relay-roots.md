# A paused or slow fifth that held the relay's roots delayed everybody

Found by a model that tested large networks: 2 to 4 s with the oldest fifth of 2,000 validators paused, and up to 2.9 s with slow, lossy links on the oldest fifth of about 100.

**Causes.** Both roots of a site were its lowest slots, and a replacement was the next slot, so the relay walked through the failed fifth one timeout at a time. Those timeouts made healthy senders conclude that they could not relay. A slow root still acknowledges, so it was never replaced for long. A transfer that detoured through a sick backup waited for that backup's timeouts.

**Fix.** The second root is in the middle of its site. Replacements stride over three eighths of the range, are the same for all senders, and have open streams. A timeout counts against the sender only if nobody acknowledged the block. A slow root's assignment is duplicated, as is that of a notice or a takeover's first block. Detoured transfers are copied to the proposer once it acknowledges again.

**Failed attempts.** The stride alone cured the pause, but left 10 of 40 seeds with slow links late. Moving the second root left 13 of 40 late once the fault was aimed at the new roots. Copying every detoured transfer to the proposer at once broke the rule that a resend takes another route.

**Cost.** Up to two more copies of a block for each slow root, and a few more open streams between sites. Releases may disagree on the roots, which costs only copies.

**Tests.** `TestPausedRelayRootsKeepP3`, `TestSlowAndLossyRelayRootsKeepP3`, `TestFaultsOfAllRelayRootsKeepP3`, `TestDetouredTransferIsCopiedOnceTheProposerAcknowledgesAgain`.

## A borderline proposer

Fixed since by [the one failure detector](../failure-detector.md) and [degraded links](../degraded-links.md): the slowest of 200 seeds took 1.5 s, and the run on 20 real validators 1.6 s. The rest of this section is from before.

With 90 to 100 ms of delay each way and 10 to 15% loss on that fifth, the proposer passes its probes for seconds. It doubles the block interval and the timeouts that follow it. A transfer that loses a packet and then meets the late demotion takes up to 2.3 s, in 2 to 8% of the simulator's seeds, against 8 of 12 before. The `sickness` family shows such a miss, by up to 0.2 s, about once in 4,000 seeds, before and after these changes: a proposer with a lossy link or a slow core. A shorter probe timeout would risk demoting healthy proposers on busy cores, and we did not try it. `TestP3WithAProposerThatBarelyPassesItsProbes` was the expected failure.

On real processes, 102 validators with the slow, lossy fifth stayed under 1.5 s in 42 faults. But 20 validators at 2,000 transfers/s, whose proposer, backup and two others got delay and then 20% loss 13 times each, still missed 2 s in two of three runs: 4 of 276,360 transfers each time, the slowest at 2.14 s, against 2.2 to 2.4 s before. `TestSuccessiveDegradedFifthsKeepP3` does not reproduce them.

We traced those later. All follow the 20% loss: every stream of the proposer stalls on retransmissions, and its blocks queue up. Its demotion takes 0.6 to 1 s. It then often hands over to the backup with the same fault, which costs that time again. About one such fault in 25 makes transfers late, by up to 1 s. Two attempts failed, and were not kept:

| | Late seeds in the simulator | Late faults of 50, on real processes | Slowest |
| --- | --- | --- | --- |
| Unchanged | 12 of 240 | 2 | 2.56 s |
| After a missing acknowledgement, each datagram is sent twice for 2 s, and detours are copied to the proposer | 5 of 480 | 0, but 4 of 26 in two other runs | 2.99 s |
| Also, a backup that loses over 18% of its queries lets the next two go first | Not run | 4 | 2.66 s |

The first repairs lost datagrams, but not stalled streams. In the second, the backup's estimate of its own loss probably rises too late for the handover; we did not measure that.
