# `recover` preferred an interrupted epoch to the chain that had resumed

Suspected by a model that read the code, and reproduced by another on real processes.

**Symptom.** `recover --force` on release 2 was killed with the new epoch on one of four disks. The other three resumed and accepted transfers. The next `recover` continued the one disk, and the three became `diverged`.

**Cause.** The latest epoch always won. Release 2 ignores the announcement that stops other releases from resuming.

**Fix.** If no disk has accepted or locked a block after the epoch's first, and a [member](bug-abandoned-epoch-after-key-changes.md) of that epoch's roster has continued the earlier chain, the epoch's disks count as forked. A longer chain on any other node changes nothing, since a recovery may have dropped it on purpose.

**Cost.** The node with the abandoned block needs `restart --resync --force`.

**Test.** `TestEpochOnOneDiskYieldsToTheChainThatItsMembersResumed`.
