# The documents of release 4 contradicted each other

**Found by** a model that listed that release's promises. Another model compared each of the twelve cases with the present manual and code.

**Cause.** One fact was stated on several pages, and a change updated only one of them. The rewrite of the manual had already removed most of those copies.

| Subject | Verdict |
| --- | --- |
| 1. Resending is "always safe", and an outcome never changes | Remained, and is corrected. A resend never pays twice, but a replaced chain can change its outcome. [The opening key](../receiver-key.md) keeps it from paying another owner |
| 2. Two formulas for a validator's memory | Gone. `deployment.md` has the only one, whose constants are those of `estimateHostMemory` |
| 3. Account changes are missing from that formula | Gone. It counts 40 bytes for each possible opening, as `up` does, and [the key table is in files](../key-table-in-files.md) |
| 4. Three figures for the age of a read | `api.md` now has [the measured ones](../early-and-staggered-rounds.md), and no other page has any. The changelog keeps release 4's |
| 5. The interval between snapshots | Gone. `state-sync.md` has the only statement, which agrees with `ScheduleSnapshots` |
| 6. A conflict's loser enters no block | Gone. Both pages say "usually" |
| 7. `fault wipe` can delete a last copy | Gone. `archives.md` names that exception |
| 8. Where `release remove` runs | Gone. Only its help describes it: on every host, or on one with an agent's `--dir` |
| 9. A column of keys in a balances file | Gone. `public_key` is read, as `payments.md` says, and a key column with another name is refused |
| 10. The upgrade keeps every outcome | Remained, and is corrected: it keeps those that [can be proven](bug-unprovable-release-1-outcomes.md) |
| 11. Only archive nodes hold old history | Remained in the README's limits and in the advice of `archives.md`, which now count history stores too |
| 12. The delay after a proposer's failure | Gone. The README no longer gives that figure, and `performance.md` has the runs with a slow fifth |

**Test.** None, since only text changed. Tests already run the signing vectors of `api.md` and the examples of `rules.md`.
