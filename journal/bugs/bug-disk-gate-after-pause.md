# Closing the disk gate after a pause delayed transfers, and ended the pacing of a catch-up

Found by a model that tested that change.

## How it showed

One of five validators was cut from two others, which were paused for 2 s. After their resumption, transfers took 2.1 to 2.4 s, where they had taken
0.3 s. A resumed node also fetched all its missing blocks at once.

## Cause

The gate waited its full 2 s for a member whose heartbeat arrived through others. The pacing began only in the phase in which a pause used to leave a
node.

## Fix

A node that has already served waits 0.8 s for such a member. The pacing begins in any phase but the last.

## Cost

After a restore with memory, a sole witness has 0.8 s to object, and not 2 s.

## Test

`TestResumedNodesKeepP3AlthoughALiveMemberCannotAnswerThem` and `TestResumedNodePacesItsFetches`.
