# A node refused the transfer that its waiting ones waited for

Found by two models that tested the API and client histories.

**How it showed.** One of two striding workers filled a node with transfers outside the window. The other's, which carried an age, then got
429 from the idle node without end.

**Cause.** Waiting and overdue transfers had the same limit, so the first kind filled it exactly.

**Fix.** If there is no room, a transfer that opens no gap is judged again without the waiting ones. It cannot become a waiting one, so that
extra room always drains. Waiting transfers also have their own limits of 4,915 for an account and about 5,120 in all.

**Attempts and limits.** A lower limit for waiting transfers is not enough: a transfer can be usable when it arrives, and begin to wait
after the next block.

**Cost.** The hard limit on pending transfers doubles to 16,384. A full node counts its waiting transfers up to four times a second.

**Tests.** `TestWaitingTransfersLeaveRoomForTheirPredecessors`.
