# A release that was too old stopped the rollout of its successor

Found by a model that ran three copies of the tests on the same cores.

## How it showed

`TestFeeExampleRollsOutUnderLoad` failed once: a node that lacked the new rule version reported an invalid block, and the rollout stopped.

## Cause

A block under an unknown rule version counted against its proposer like any other that the node rejects.

## Fix

It no longer does. That error arises only if the node's own schedule has put the version in force, so a proposer cannot use it to escape a demotion.

## Cost

None.

## Test

`TestReleaseThatIsTooOldAccusesNoProposer`.
