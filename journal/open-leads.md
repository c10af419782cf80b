# Suspected bugs that nobody has reproduced

Models that tested the system saw these once, or found them by reading. None has a test. [Known issues](../README.md#known-issues) lists the confirmed bugs.

- `computeMemoryLimit` allows a fixed 16 MiB for goroutine stacks. [160 concurrent batches of repeats](bugs/bug-lookup-waiters-poll-for-evictions.md) take four to six times the CPU time of 80, probably in garbage collection. It also slows [a burst of connections](bugs/bug-unsent-request-bodies.md). Counting the stacks is untried.
- By reading: catch-up, snapshots and backfill omit the archive nodes beside two slow holders, and a peer that stops just before a snapshot download costs 2 s or more.
- By reading: a block read whose client has left [keeps retrying](bugs/bug-concurrent-streams-exceed-holder-limit.md) a busy holder for up to 25 s, and may delay other reads.
- By reading: `discard` cannot see the log of a node that was started by hand. And `up` stops at a drained node's logged blocks that no snapshot leads to, so it copies that node's lower blocks only after those are discarded.
- Seen once: after an interrupt, a scenario's report said that a node had stopped serving, although only the check was cancelled.
- Seen in the [promise check](promise-check.md), on saturated cores: a stream of an archive node's whole chain timed out after 100 s. It is not traced.
- Seen once at a load average of 187: when one node could not receive large packets, most transfers took over 2 s, and up to 16 s. It was not repeated on an idle machine.
- Seen once, in system seed 632: after a stopped network was restarted on a faulty release, a second directory's rollback needed `--force`. By reading, `classifyReleaseChange` forgets the first release unless it was added strictly before the quorum's.
- Seen once, in system seed 43908: a resync failed while its host was down, so its announcement was not withdrawn. For its 3 minutes the node counted as down, and a `restart` beside another fault timed out. `withdrawAnnouncement` forgets the entry after a failure.
- Seen once, in system seed 43934: one directory drained a node whose host was cut off. It ran again after the heal, and the other directory's `up` kept it. The first then refused a rolling restart, and advised another `drain`.
- Seen once, in system seed 21 with `-actions remove-host -episodes 2`: overlapping removals left only draining nodes. Each `drain` was then refused for the quorum, and `add` found no running node to join.
- Seen once, in system seed 45405: `down` succeeded while another directory's `churn` started the first node of a spare host, and that node kept running. The host had no `stopped-at`; by reading, `RecordStopTask` writes none before a host has the genesis.
- Seen once, in `TestRecoverKeepsTheBranchThatTheOperatorNames`: `recover --keep` asked for `--destroyed` because the rival epoch was the shorter one. By reading, `markDisputedDisks` compares the vote sequences of different epochs, so the refusal depends on their lengths. The test now makes the rival longer.
