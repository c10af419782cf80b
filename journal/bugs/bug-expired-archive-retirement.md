# An old `known_archives` registered a drained archive again (partly open)

Found by reading, by a model that tested the fix for [forgotten archives](bug-forgotten-archive.md).

**Symptom.** After 128 later retirements, a reload of a control file that still named a drained archive registered it again. Nodes then wait for that archive before they answer `pruned`. No data is lost.

**Cause.** The registry keeps 128 retirements, and `known_archives` registers each name that has no record.

**Fix.** A node keeps the record of each name in its own `known_archives`. It sends peers only the latest 128, so that they do not rewrite their files for a record that they drop at once.

**Cost.** At most one more record for each name in the control file.

**Second fix.** A node also stores 4,096 older retirements that it does not send. If a peer still has such a name registered, it sends that retirement again, for up to 32 names. This adds an optional field to the `archives` file.

**Still open.** Once every node that stored a retirement has been replaced, a node that was absent from the drain until 128 retirements later, or that has a new disk and an old control file, can learn of the retirement from no peer.
Keeping all retirements would let every summary and look-up reply grow without a bound.
Dropping each registration that is older than the oldest kept retirement was rejected too: it would also forget an archive node in a long outage, and so could lose blocks. `retired_archives` removes the name again.

**Tests.** `TestRetirementIsKeptWhileTheControlFileNamesTheArchive`, `TestNodeThatMissedEveryRetirementRegistersNoDrainedArchive`, and the expected failure `TestDrainedArchiveStaysRetiredAfterEveryWitnessHasLeft`.
