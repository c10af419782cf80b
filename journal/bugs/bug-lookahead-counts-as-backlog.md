# Waiting transfers counted as the proposer's backlog

Found by a model that tested the fix for [spread runs](bug-spread-run-one-per-block.md), which caused it.

**Symptom.** Nine accounts at their gap limit each had 2,000 transfers waiting near a slowly growing run. Every other account's transfer that was over 1.5 s old
then took up to 11 s, until the proposer's term ended. On an idle network the healthy proposer was demoted instead.

**Cause.** A proposer refuses overdue transfers once it holds 16,384, and the lookahead of active runs may fill the pool to the same number.

**Fix.** The proposer leaves the transfers that await earlier nonces out of that count. The same case now takes 0.1 s. A lower cap for the lookahead would not
have covered transfers that come to wait after they are admitted.

A twin at entry nodes, shown in a package test: while an account had one free gap, none of its waiting transfers counted as waiting, so they passed for load and other
accounts got 429. A transfer now counts as waiting until it is released.

Two places still count waiting transfers, and were left. A node that holds one polls once a block interval, within its query budget. A racer that holds many does not
defer a small block, which can delay its rivals' transfers by a height.

**Cost.** While its pool holds 16,384 transfers or more, a proposer visits all of them four times a second.

**Tests.** `TestLookaheadIsNoBacklogAtTheProposer` and `TestOneFreeGapDoesNotTurnWaitingTransfersIntoLoad`.
