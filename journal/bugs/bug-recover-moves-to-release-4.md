# `recover` and `up` ran release 4 on a chain that it cannot read

**Found by** testers (models). After a transfer with a receiver's key, `recover --release` with release 4 exited with 0, and every node quarantined that block. `up` started a stopped node of release 4, which never caught up.

**Cause.** Only the commands with `--to-release`, and those that create nodes, asked the hosts which releases can read their blocks.

**Fix.** `plan.CheckReadsChain` now also precedes the choice of a release for a recovery, and every start that a command requests. One such node makes `up` refuse, and the error names it.
A second tester got past that with `restart` of a stopped node that had a host of its own. If the node's release may be affected, the command now asks every host.

**Tests.** `TestStoppedNodeOnItsOwnHostStartsNoReleaseThatCannotReadTheChain`, and `TestUpAndRecoverRefuseRelease4AfterATransferWithAReceiverKey`, whose first half was an expected failure.
