# `recover` began an epoch beside a member and the spare

Found by a model, which suspected it after [a similar rule](bug-disk-loss-during-roster-change.md#two-more-attempts-that-failed) had failed in the same way.

**How it showed.** On real processes, n2 of three was drained and cut off, so its drain did not end. n1's host stopped, and a fourth node was added and stopped. A copy of n1's host was wiped and asked to join,
so n0 and the spare n2 accepted a transfer. Both then fell silent, and n1's own host returned. `recover` began an epoch without `--destroyed`, and n1 accepted the rival of that transfer.

**Cause.** One silent member of two is no quorum, and the check of the plan knew nothing of the spare. Without the fourth node, an earlier check refused, because two of three listed nodes were silent.

**Fix.** For a roster of two, the check also counts each other listed node as a possible spare. The same steps now end in a refusal that names n0 and n2.

A tester then forked the chain with a drain that had ended while the spare's host was silent. So a drained node on a silent host counts too. Another tester got the same fork after `host remove` of that host, so a removed node also counts.

A third forked it from a newly attached directory, which listed no spare, and beside a spare whose host was reinstalled. So the chain now decides: if it has a spare, one member whose key was not read counts as a quorum.

**Cost.** If one of two members is silent, and any other node is silent or was removed, `recover` needs `--destroyed` for one of them. After a roster has shrunk from three to two, or with `--release` 4, which does not report a spare, an unread member of two always needs it.

**Tests.** `TestNoEpochStartsBesideOneOfTwoMembersAndItsPossibleSpare` and `TestNoEpochStartsBesideOneOfTwoMembersAndAnUnlistedSpare`.
