# `check` stored a height that it had found invalid

Found by a model that looped the tests on busy cores.

**How it showed.** `TestEveryCheckCanFail` sometimes could not refund its transfers: no node had reached height 111, which its proxy had invented.
After a `check` of a release with that fault, later commands of the same directory would refuse to read until the chain got there.

**Cause.** A session took a result's height before it compared that with `accepted_height`. The suite then stored it as the directory's minimum height.

**Fix.** The comparison comes first. A transfer with an invalid result stays unsettled, so the suite asks for it again.

**Limit.** A node that overstates both heights alike is still believed.

**Cost.** None.

**Test.** `TestInvalidHeightOfAResultBlocksNoLaterCommand`.
