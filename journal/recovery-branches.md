# `recover` keeps only a proven branch

**Problem.** `recover` continued the disk with the latest epoch, and then the greatest height, unless it saw a conflict. Three files with 447 lines in all looked for one:
used nonces that were unused later, a roster that could not follow, and block times. Each test inferred one chain from the absence of a conflict.

- An abandoned chain with the same nonces and roster passed, and so did an abandoned epoch that was pruned and had run last. Both dropped accepted transfers.
- One block with a clock ten minutes ahead made a single chain look like two, and no flag ended that refusal.
- `up` had a second selection, by epoch and height, between the copies of one node.

| Option | Result |
| --- | --- |
| More kinds of conflict | Two idle forks differ only in their block IDs, so no such list is complete |
| Take the branch with the most disks | After a restore either side can be the larger one, and both have answered clients |
| Always require `--keep` | Safe, but an ordinary recovery could not run unattended |
| Prove each head by parent links | Built first. It needed `--keep` wherever pruning or one damaged block lay between two heads, which failed three existing tests |
| Prove each head by the span hashes, and ask otherwise | Chosen |

**The decision** is one pure function, `selectBranch`. Its input is every head, and for each head the others that its disks prove or refute. Proofs are transitive, so a drained
archive can link two pruned disks. The highest head's disk is asked first, and the others only if it leaves a head unproven. With 2,000 disks and 300 different heads that all give proofs,
the function takes 83 ms (`BenchmarkSelectBranch`). A table of 26 cases and 5,000 seeded random trees check it.

**Cost.** Eight nodes on four shared cores took 3,000 transfers/s. Four disks were wiped, and a fifth node lay below the other validators' pruned history. In three alternating runs,
`recover` took 5.2, 5.4 and 5.1 s before, and 5.0, 5.2 and 5.0 s after. No transfer stayed pending. With the archive node among the wiped ones it took 5.3 s, also without `--keep`.

**Wrong guesses.**

- Only active disks were to count. But if the only disk of a later epoch is drained and an old backup is active, that silently keeps the backup. A proven fork on a drained disk now needs `--keep` too.
- An unproven drained head was to be ignored if it is below the kept head. With every active disk empty, that chooses between two drained disks by length. The bound is the highest active head.
- Blocks above a gap were to be copied whenever their parent matched. Two disks can hold rival ones, and the first would have won. Each run of such blocks is now a head.
- Those runs then made the next recovery refuse, because the quarantined log still had the blocks that the first one had dropped. Blocks of an epoch below the disk's own head are left out.

**Keys.** A stopped node whose host answered used to count as harmless, whatever had become of its disk. An unmounted disk looks like an empty one, and a quorum of them could resume the old epoch.
Now a key counts as gone only if its directory is available under its label, and no earlier instance was replaced without being erased. `--destroyed` is stored by instance ID, so it never covers a later loss.

**Disputed disks.** An earlier attempt began an epoch if the disks that no receipt disputes were no quorum, and forked the chain, because the guards still counted the disputed ones as intact.
They are now left out of the intact keys themselves. So the search for running validators and the refusal beside silent ones both apply.

**The limits.** Four cases had tests that expected a failure, although no protocol can pass them: the running nodes hold the same bytes, and get the same messages, as in a run in which they must make progress.
Their tests now require the report. A gate that waits for a witness of every quorum after each boot was not built, since it stalls a cold start with one site down.

**Found on real processes.**

- `--destroyed` with a reinstalled host could not be repeated: once its instances were on record, the argument meant the current ones, and was refused. It now has no effect.
- Two halves of a fork that end at one height never become `diverged`, since neither is a quorum and neither fetches a block from the other. They stall, and `status` only said that no block was accepted. It now compares their block IDs.
- An audit after a recovery under load can end `unchecked`. P1 and P2 pass, but without `--follow` P3 cannot tell whether 80% of the roster was up while transfers were late.
