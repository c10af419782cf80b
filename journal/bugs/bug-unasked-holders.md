# `pruned` although a node that was not asked holds the block

Found by reading, by the models that fixed [archive outages](bug-archive-outage.md) and [evicted holders](bug-evicted-holders.md).

## Without an archive node

**Symptom.** With eight nodes, one of which had a larger retention, a look-up was `pruned` and a block was 410.

**Cause.** A node asked six peers.

**Fix.** If those lack the data, the node fetches the stored ranges of every other member, and asks those whose ranges have heights that no answer has covered.
Look-ups share the ranges for 4 s plus 50 ms for each member, so a look-up usually adds two calls to one member.

**Rejected.** A larger sample only moves the limit. Nodes of release 2 would publish no ranges in gossip.

**Cost.** Without an archive node, one silent member turns `pruned` into 503 until it answers or is evicted. Among 2,000 members, a node with such look-ups calls
each one every 104 s, and the first look-ups may get 503 until it has asked all. That size was not run.

**Limit.** The ranges are not a simultaneous view: a block that a member has backfilled since its cached reply is missed if its source has pruned it meanwhile. Evicted nodes are not asked.

**Tests.** `TestHistoryIsNotGoneWhileAMemberOutsideTheSampleHoldsIt`, `TestLookupsShareOneSummaryOfEachMember`, `TestLookupAsksAnotherMemberIfTheFirstHasPrunedSinceItsSummary`.

## After an eviction under release 2

**Symptom.** An upgraded archive with a gap reported it in `lost_ranges` while its holder, which was evicted before the upgrade, was silent.

**Cause.** Release 2 stores no record of an eviction, and the block that contains it may be in the gap.

**Fix.** Before it reports a loss, an archive looks for departed nodes in the roster's table, which keeps each until a join takes its slot, and in the address book.
It records each as evicted, unless a record or the stored block shows a drain, the departure precedes the gap, or an archive was complete afterwards. For that, nodes now record drains too.

**Cost.** If blocks are really lost, a node that drained under release 2 within the gap keeps look-ups at 503 until the operator repeats `drain NAME`. The archive's warning names it.

**Second fix.** If a join has taken the slot, and the node has been silent for ten minutes, neither source lists it. Its name cannot be recovered, but its possible existence can:
some entry of the table then begins above the gap. Unless an archive was complete since the upgrade, the archive records an eviction of `@unknown`, which only a complete backfill or the operator ends.
On eight processes upgraded from release 2, a look-up in the evicted node's blocks was `pruned` before and 503 after, and `pruned` again after `drain @unknown`.

**Its cost.** A network that lost blocks under release 2, and had a join since, answers 503 for them after the upgrade until that drain. A holder that is started on release 2 prunes its blocks within seconds, so the warning says to start it on this release.

**Tests.** `TestBlocksAreNotLostAfterAnEvictionUnderRelease2`, `TestArchiveWaitsForADepartedMemberUnlessItsDepartureIsExplained`, `TestDrainedNodeCanBeGivenUpWhileAnArchiveWaitsForIt`,
`TestBlocksAreNotLostAfterAnEvictionOfWhichNoRecordRemains`, `TestBlocksAreLostOnceUnknownEvictedNodesAreExcluded`.
