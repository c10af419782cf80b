# A few accounts filled an entry node's reserve (narrowed, still open)

Suspected by the model that wrote [the reserve](bug-waiting-overflow-refuses-others.md), and reproduced by another on four nodes.

**Symptom.** Nine accounts at their gap limit each sent one node 2,000 nonces just ahead of an active run. It then held 14,250, and took only 58 of each
batch of 1,000 from accounts without any gap. The suspected trigger, twelve accounts that send 24,000 sparse nonces each over four nodes at once, left at most
7,486 at a node and refused nobody. It shows only in a package test, in which the accounts use up their gaps one after another.

**Cause.** One limit covered the transfers that are sure to proceed, those that are likely to, and the lookahead, which waits for as long as its client likes.

**Fix.** They have three limits: 15,360 for consecutive nonces, 14,336 for accounts with 8,192 gaps to spare, and 12,288 for the rest. The same case now refuses nothing.

**Cost.** Accounts near their gap limit share 2,048 entries fewer. One such account alone gets as many as before. Transfers that open no gap keep 1,024 entries
to themselves instead of 2,048, but those that take the difference never wait.

**Why it is open.** A node cannot know how many gaps an account is about to open through other nodes, and it may not drop a transfer that it has called `pending`.
So enough such accounts fill any room that it gives to nonces out of order. The answer is 429, and consecutive nonces still pass.
[Displacement](bug-full-pool-delays-spread-run.md), which shares a proposer's pool, does not apply: a pooled transfer has a copy at its sender, but an entry node holds the only one.

**Tests.** `TestLookaheadOfManyAccountsLeavesRoomForOtherAccounts`, and `TestAccountsThatUseUpTheirGapsElsewhereLeaveRoomForConsecutiveNonces`, which ends in the expected failure.
