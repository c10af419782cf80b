# An interrupted `add` is not finished after a rollback

Found by the [system test](../system-test.md), in seed 741123: "n5 does not run". It is open, as `add-across-rollback-leaves-node`.

`add` was killed during a rollout, whose release it had chosen for its nodes. After the rollback, the repeated `add` took over only nodes of the release that it chose itself, so it created two others.
The first two never ran, and stayed in the state `creating`. `drain` gives them up.

Taking them over as they are would start the abandoned release. A fix must change their release on their hosts first, or give them up, and is not built.

**Test.** `TestRepeatedAddLeavesNoNodeOfAnAbandonedRollout`, as an expected failure. Seed 741123 can still fail.
