# `drain` stopped the spare that the chain needed

Found by a model that tested the [spare](bug-disk-loss-during-roster-change.md) on real processes.

**How it showed.** One of three validators drained, and another was wiped and started 12 s later. `drain` exited 0, and the chain needed `recover`.

**Cause.** `drain` retires a leaver that executes no blocks, as on a full disk. It took a height that stood still for 5 s as proof of that, but a stall looks the same. The simulator does not run the command, so its stories passed.

**Fix.** The leaver must also be behind the chain's head, for 2 s. The delay covers a chain that resumes between two observations.

**Cost.** A drain during a stall waits, and fails at its timeout with the node still running. The drain of a stuck node takes 2 s longer.

**Test.** `TestLeaverIsRetiredOnlyIfTheChainAdvancesWithoutIt`.
