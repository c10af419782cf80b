# Journal

One entry for each design decision: the problem, the options with their measurements, and what failed. The figures are those of
their day; [docs/performance.md](../docs/performance.md) has the current ones. Many entries end with a mechanism's rules and
thresholds in more detail than the manual gives, as they were at the commit that the heading names.

Each file in [bugs/](bugs) records one bug: who found it, how it showed, its cause, the fix with its cost, and its test.
[cost-of-fixes](cost-of-fixes.md) measures them together, and [weakened-tests](weakened-tests.md) reviews the checks that had been loosened.
[regression-tests](regression-tests.md) checks that the tests fail without their fixes.
[open-leads](open-leads.md) lists suspected bugs that nobody has reproduced, and [open-finds](open-finds.md) has scripts that reproduce earlier bugs on real processes.

| Area | Entry | Decides |
| --- | --- | --- |
| Protocol | [consensus-rule](consensus-rule.md) | Votes and locks instead of the textbook rule; the thresholds and the error bound |
| | [pooled-evidence](pooled-evidence.md) | One step for an owned block, on the peers' pooled samples |
| | [overload](overload.md), [sick-proposers](sick-proposers.md) | Acknowledged routes, one queue order, admission and pacing; promises, probes and a fence, against short terms |
| | [membership](membership.md) | The roster as chain state |
| | [failure-detection](failure-detection.md) | Heartbeat counters in the polls |
| | [transfer-path](transfer-path.md) | Collectors, the relay tree and transfer IDs |
| | [failover](failover.md) | What happens in the second after a fifth of the validators stop |
| | [takeovers-in-small-rosters](takeovers-in-small-rosters.md) | Four causes of late transfers after repeated faults of the proposer |
| | [racing-proposers](racing-proposers.md) | Rival blocks at every height |
| | [early-and-staggered-rounds](early-and-staggered-rounds.md), [their proof](early-and-staggered-rounds-proof.md) | Fewer and earlier queries, and shorter blocks |
| | [failure-detector](failure-detector.md), [role-placement](role-placement.md), [degraded-links](degraded-links.md) | When a proposer is replaced, who gets a role, and who is routed around |
| | [batches-and-windows](batches-and-windows.md) | Whole batches at the proposer; limits from time; overload |
| | [rolling-restarts](rolling-restarts.md), [remaining-stalls](remaining-stalls.md) | Restarts that pass stragglers; the stalls that stay, and why |
| | [relay-by-machine](relay-by-machine.md) | Chunks, machine IDs, load and the trace of hops |
| | [signature-verdicts](signature-verdicts.md) | Dividing the signatures, against carrying coordinates |
| Large networks | [full-network-runs](full-network-runs.md), [large-network-costs](large-network-costs.md), [busy-nodes](busy-nodes.md), [takeover-at-the-peak](takeover-at-the-peak.md), [sudden-load](sudden-load.md), [ordinary-mtu](ordinary-mtu.md), [verification-switch](verification-switch.md), [large-history-runs](large-history-runs.md) | Slow machines, the costs that grow with the roster, and the long runs |
| | [where-the-time-goes](where-the-time-goes.md) | The full network's time by stage and by activity, and what stands in the way |
| | [shared-checks](shared-checks.md), [slow-validators](slow-validators.md), [faults-at-the-peak](faults-at-the-peak.md), [lookup-proofs](lookup-proofs.md), [route-budgets](route-budgets.md) | One signature check on each machine; avoiding slow validators; takeovers and restarts near the capacity; budgets for look-ups |
| | [overload-control](overload-control.md), [key-table-in-files](key-table-in-files.md) | Why overload lost goodput; the memory of account changes |
| Teams | [access](access.md), [opening-accounts](opening-accounts.md), [receiver-key](receiver-key.md), [pool-behind-a-proxy](pool-behind-a-proxy.md), [python-and-typescript-packages](python-and-typescript-packages.md), [pool-rules](pool-rules.md), [release-gate](release-gate.md), [divergence-trace](divergence-trace.md) | Roles, keys, SDKs and the comparison of releases |
| Lost data | [chain-format](chain-format.md), [version-floor](version-floor.md) | One change of the chain's format; one migration instead of mixed releases |
| | [provable-ancestry](provable-ancestry.md) | Which stored blocks a node may serve |
| | [recovery-branches](recovery-branches.md), [epoch-numbers](epoch-numbers.md) | Which chain a recovery continues |
| | [labeled-directories](labeled-directories.md), [archive-set](archive-set.md) | Which disk is which, and who keeps old blocks |
| | [client-positions](client-positions.md), [payment-identity](payment-identity.md) | How a client learns of a lost answer; references and resumable replays |
| | [replay-start](replay-start.md), [statement-cursors](statement-cursors.md), [nonce-store-checksums](nonce-store-checksums.md) | What a client keeps, and how it names its chain |
| | [store-markers](store-markers.md) | How a history store is proven, and who may mark one |
| | [fault-model-limits](fault-model-limits.md) | Which losses have no fix, and why |
| | [backup](backup.md) | What a backup holds, and how new nodes get it |
| | [cost-of-proofs](cost-of-proofs.md) | What these mechanisms cost together |
| | [input-without-effect](input-without-effect.md), [verdicts-without-evidence](verdicts-without-evidence.md) | Refusing ignored input; exit status 3 |
| Validator | [injected-environment](injected-environment.md) | Real nodes in virtual time; the storage packages |
| | [ledger](ledger.md) | Unordered nonces and their caps |
| | [nonce-window](nonce-window.md) | Guaranteed and borrowed gaps, in place of expiry |
| | [rule-versions](rule-versions.md) | Results in the header, speculative execution, snapshot commitments and activation |
| | [stored-outcomes](stored-outcomes.md) | Proving and correcting the results that release 1 stored |
| | [paged-state](paged-state.md), [shared-keys](shared-keys.md), [ledger-execution](ledger-execution.md), [reserved-heap](reserved-heap.md) | The memory and the time of a large state |
| | [history-tiering](history-tiering.md), [block-written-twice](block-written-twice.md) | Object stores, the index and statements; the writes of one block |
| | [storage](storage.md), [storage-formats](storage-formats.md) | The log, the history index and recovery; the cost of each write |
| | [old-disks](old-disks.md) | The high-water mark, the salvage of damaged history, and when data counts as pruned |
| | [state-sync](state-sync.md) | Snapshots, catching up and backfill |
| | [peer-transport](peer-transport.md) | Datagrams, streams and address gossip |
| | [peer-ports](peer-ports.md), [link-faults](link-faults.md) | Resent datagrams, idle connections and silent peers; slow links without root |
| | [safe-recovery](safe-recovery.md) | When a new epoch may start, and which release verifies it |
| | [engine-parts](engine-parts.md), [node-driver](node-driver.md) | How the engine is divided, and how a process drives it |
| Speed | [roofline](roofline.md), [baseline](baseline.md) | The hardware limits, and the first measurement |
| | [poll-timing](poll-timing.md) | One burst of rounds for each block |
| | [signature-verification](signature-verification.md) | Vectorized batch verification |
| | [small-machines](small-machines.md) | The proposer's and the relay's load on one core |
| | [commit-cost](commit-cost.md) | The log's writes, wake-ups, memory and peers' downloads on a shared core |
| | [small-network-runs](small-network-runs.md) | 600 validators on 150 machines, from 5,000 to 150,000 transfers/s |
| | [earlier-performance](earlier-performance.md) | The figures before large blocks |
| | [cpu](cpu.md) | What each change to a validator's CPU time gained |
| Tools | [launcher](launcher.md) | Processes, ports and agents, from one host to 1,000 |
| | [logged-blocks](logged-blocks.md), [name-claim](name-claim.md) | Blocks that only a log holds; a second process with a node's name |
| | [host-identity](host-identity.md) | Telling processes, directories, releases and hosts apart; secrets; full disks |
| | [host-registry](host-registry.md), [access-on-purpose](access-on-purpose.md) | One list of hosts and one access policy for all operators |
| | [concurrent-commands](concurrent-commands.md) | The inventory, reservations, overlapping faults and the event log |
| | [changing-fleet](changing-fleet.md) | Finding every validator, removing hosts, and timeouts that follow progress |
| | [client-failover](client-failover.md), [load-generation](load-generation.md) | The transfer stream, failover and open-loop load |
| | [client-timeout](client-timeout.md), [api-answers](api-answers.md) | When the SDK resends; what an answer promises, and fair shares of the API |
| | [account-leases](account-leases.md), [own-payments](own-payments.md) | Concurrent loads; imports, ordered replay, reconciliation and `explain` |
| | [rehearsals](rehearsals.md), [release-verdicts](release-verdicts.md), [dashboard](dashboard.md) | Scenarios, verdicts and the live page |
| Checking | [simulator](simulator.md), [history-checker](history-checker.md), [missing-evidence](missing-evidence.md) | The deterministic simulator, the audit, and why it has a third verdict |
| | [simulator-cost-model](simulator-cost-model.md) | Simulated machines with a CPU, and their calibration |
| | [safety-review](safety-review.md), [promise-check](promise-check.md) | Findings from reading the code, and from checking each promise from outside |
| | [system-test](system-test.md) | Nodes, agents, commands and clients in one process, under seeded faults |
| | [operator-structure](operator-structure.md) | Observe, plan, apply; typed causes; one way to a disk |
| | [check-of-account-changes](check-of-account-changes.md) | An outside check of account changes, the packages and the quarantine's backfill |
| | [check-of-the-batched-path](check-of-the-batched-path.md) | An outside check of batches, verdicts, paged snapshots and history stores |
| | [random-data-loss](random-data-loss.md) | Random backups, recoveries and disk faults, checked against a tree of all blocks |
| | [system-test-batches](system-test-batches.md), [tester-passes](tester-passes.md) | Every batch of seeds, and every pass of testers, since release 4 |
| | [flaky-tests](flaky-tests.md) | Finding the tests that depend on timing |
| | [fault-runs](fault-runs.md), [membership-runs](membership-runs.md), [scale-runs](scale-runs.md), [dense-runs](dense-runs.md), [one-machine-runs](one-machine-runs.md) | Every run on real processes, failures included |
| | [command-times](command-times.md), [version-comparison](version-comparison.md) | The time of every command and API call; the first version and release 3 beside this code |
