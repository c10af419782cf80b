// Package sim runs real engines on simulated machines, disks, clocks and links.
//
// Everything follows from one seed, so a failure replays exactly. A checker with a view of every
// disk tests the promises at each step, and compares every answer with a reference execution.
// Validators share one-core machines, on which messages, bytes, signatures, execution, syncs and
// wake-ups take the times in cost.go. The bulk download of blocks and snapshots takes no time.
//
// A Cluster is not safe for concurrent use, but any number may run side by side.
//
// # Families
//
// A family selects the faults that a seed draws. A third of the seeds have three racing proposers. The validators run
// with chain.VerifyBudgeted, unless SeedOptions.Verify names the product's default.
//
//   - chaos: partitions, loss, reordering, pauses, frozen disks, power losses, restored disks and faulty releases,
//     within the fault model. Then everything heals, every transfer must get its answer, and P3 must hold with a fifth
//     paused.
//   - churn: mostly joins, drains and lost disks. A run in which lost disks cost the quorum may stall, but must not
//     fork.
//   - sickness: up to a fifth of the validators are degraded, some with a role. P3 must hold throughout.
//   - takeovers: one validator after another, mostly the proposer, is paused or restarted under a low load. P3 must hold
//     throughout.
//   - overload: bursts of up to 20 times the load. The backlog must be answered within 30 s, and the p99 must then
//     recover.
//   - heal: one partition of up to 16 s. P3 must hold from the heal on, and the backlog must be answered within 8 s.
//   - verdicts: chaos above the signature budget, while two machines or a minority release accept forgeries.
//   - accounts: chaos while clients open accounts and replace keys.
//   - snapshots: chaos with snapshots that are spaced by the bytes of the blocks.
//   - upgrade: chaos while a chain of format 0 is killed and restarts on format 1.
package sim
