# Suspected bugs that nobody has reproduced

Models that tested the system saw these once, or found them by reading. None has a test. [Known issues](../README.md#known-issues) lists the confirmed bugs.

- By reading: catch-up, snapshots and backfill omit the archive nodes beside two slow holders, and a peer that stops just before a snapshot download costs 2 s or more.
- Seen once: after an interrupt, a scenario's report said that a node had stopped serving, although only the check was cancelled.
- Seen in the [promise check](promise-check.md), on saturated cores: a stream of an archive node's whole chain timed out after 100 s. It is not traced.
- Seen once at a load average of 187: when one node could not receive large packets, most transfers took over 2 s, and up to 16 s. It was not repeated on an idle machine.

## From the fixes since release 4

Most are by reading, and none has a test.

- `recover` can still refuse after a confirmed copy of stored blocks: for a roster that only those name, or for an invalid block beyond the first 32 MiB. With `--keep`, `completeBranch` and `fillRecentGaps` write to a lagging disk before the guard.
- A second quarantine of a log in one start rereads earlier, abandoned branches. `host.OpenLineage` ignores transient errors.
- Damage to the MANIFEST of a large index may hide entries of statements. A sole holder that supplies blocks slowly is preferred to a snapshot.
- After a rollback, an old directory's commands other than `up`, `add` and `host remove` still act on the restored nodes. With agents of release 4, a stale `up` still creates removed nodes.
- A node of release 4 admits a bare index from a plain HTTP client or the Go SDK. The check before a rollback misses a first keyed transfer that arrives during it.
- Resends of a `Pool`'s segments bypass its budget.
- Seen once: `drain` failed with ENOSPC on `record.json`, on a simulated full disk with a block size of 0.
- The drain of an archive at 30,000/s, and answers just above the signature budget, were late in release 4. The simulator shows neither.
- After a block that left a backlog, a failed proposer is detected only after 950 ms. With a slow backup, one simulated run of an unreleased variant took 6.7 s.
- On a saturated machine, `status` can name a slow disk as a slow CPU.
- By reading, `kept-stores` outlasts a refused removal of a store, and `--ordered` may miss a fee that depends on the sender. A viewer has no key, and believes any host's registry.
- By reading, `add` and `restore` can refuse a network that fitted before they counted opened accounts.
- TLS handshakes of the API have no CPU budget, and the check of a request's `position` or cursor at peers has no limit on concurrency. A simultaneous burst of look-ups from over 500 nodes still exceeds an archive's 1,024 streams.
- State sync takes the newest epoch of any sampled summary without a proof, so a wrong encoding of summaries would keep a lagging node from catching up.
- Behind nginx with a paused node, an invalid transfer usually ends with `ErrOutcomeUnknown`. A default `Pool` whose only route is a TCP load balancer believes the one node that it reaches, as with `FixedEndpoints`.
- An upgrade does not stop for a node that the kernel kills for its memory. `drain` does not wait until a new archive node has indexed its store.
- Seen once: a transfer took 4.8 s beside a partitioned minority, probably because a concurrent kill cost the quorum.
- After `--verify shared`, this release's `add` through an agent of release 4 writes that mode into `node.json`, with which a node of release 4 cannot start.
- A hung disk, or a full pipe as standard error, still blocks a command inside a cleanup, such as that of a replay or a timed fault.
- With 256 or more gaps, an overdue first transfer of a range can get 429 until 34 s after the last backlog.
- Seen once: 50,000/s just after `up` on 600 validators took up to 9.6 s ([the twelfth round](small-network-runs.md)).
- `go test -race` ended once with `ThreadSanitizer: CHECK failed` in a `synctest` bubble. See [flaky tests](flaky-tests.md).
- In the simulator, a bootstrap node that had moved, and had heard from only one of 49 moved peers, took over 10 s to claim its name.
- If a node's data directory is or holds a symbolic link, an agent's crash right after its removal still makes a repeated `host remove` [refuse](bugs/bug-interrupted-deletion-looks-unmounted.md) without `--force`.
- The data-loss checker lets a log's block below the snapshot hide the removal of the last real copy. A stricter check has run only 185 seeds, and is not in use.
- The system test's `excuseUnreadHosts` excuses any host that `recover` names, even one whose agent never stopped.
- The simulator's family `verdicts` still changes the build of repaired machines to avoid a known stall.
- `TestLimitsTogetherFitTheMemoryCap` omits single block reads and the reads at peers.
- The system test's `branchPattern` skips a branch that cannot be kept, without checking that the reference chain lacks it.
- A `Pool` believes the faulty nodes behind a proxy that has led only to them for a minute. An import takes a header's unit that is in no list for major units, if `--amount-column` names it.
- A crash of all nodes in the middle of an upgrade from release 4 can leave a stale record of a member. If it stays down until the others are upgraded, transfers with a receiver's key get 503 until its eviction.
- `recover` states only the last kept height for stored blocks of the kept epoch that lie above a gap in the stores. It cannot keep them. With release 4 as its `--release`, a long copy from a store needs about 650 B of memory for each transfer.
- By reading, the Go `Pool` has a fixed timeout of 3 s to connect, and an SDK's position that is over 65,536 blocks old may get 503 for good without an archive node. Seen once: `ledger export` of balances from stalled nodes gave no warning.
- By reading, heartbeat counters wrap every 410 s, so staggered pauses could make a dead node look live in a large roster.
- A node overwrites a `peers` file of another format version. It holds only cached addresses.
- Seen by a tester: after another directory has moved a host, `logs NODE` and `fault kill NODE` dial its old address until a command such as `status` has run.
- A suspect gets no relayed blocks. Whether that prolongs its lag at 2,000 validators is unmeasured; with 24 simulated ones it does not.
- By reading, a stop during the load of a snapshot drops a node's waiting transfers, and a quarantined backfill lets each restart download 64 MiB again.
- A refused `recover` lists only the highest unreadable object, which can understate what `--keep` drops. A rollback of 2,000 validators just after an overload took 366 s and delayed transfers by up to 7.5 s; it is not traced.
- By reading, a store that hangs after its listing can cost `recover` 60 s for each object before the other store is used. A later epoch whose headers are damaged in every copy goes unlisted.
