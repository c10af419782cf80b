# `recover` started a chain beside validators that it did not know

**Found by** a model that tested backup and restore. A second testing model found the variant with a misdirected agent.

**Symptom.** Five validators joined through `snownet node` while n2 was down, and the other two listed nodes then lost their disks.
The five kept serving. `recover` began an epoch from n2's old disk, and each chain accepted another transfer for one nonce.
The same happened when an agent was restarted with another `--dir` and reported its running nodes as having no files.

**Cause.** Only a running, listed node could name the other members, nothing stored those names, and `recover` looked again after
it had stopped every listed node. It also took an agent's "stopped" as proof.

**Fix.** `recover` now uses four sources, and asks each candidate's API itself:

- `network.json` keeps the unmanaged members of the last roster that any command read.
- The address books on the surviving disks name further peers. So does a sample of 32 members that each node keeps beside its marks, where a wipe leaves it.
- If the disks are no quorum and none of their nodes was running, up to 16 of them run for 6 s. Live peers find them and bring their rosters up to date.
- Every node without a process on its host is probed.

A running unmanaged validator counts as an intact disk, so a network that still has a quorum is only restarted.

**Failed attempt.** The first version had no sample beside the marks, and ran the survivors for 3 s. It passed only because the reproduction called `status`.
Without that call it still forked: the five had evicted n2, and rarely contacted it.

**Rejected.** Listening on the stopped nodes' ports without an engine would need a second implementation of a node's start, and would not work through an older agent.

**What is left.** No record exists if no command read the roster after the joins, and every machine that knew of them is lost, marks included. If those validators
also do not call a survivor within the 6 s, nothing tells this case from a real loss. `TestRecoverStartsNoEpochBesideASilentQuorumOfWhichNoRecordIsLeft` is its expected failure.

**Why no check can close it.** Take a second history in which those validators never joined, and the same machines were lost. Every file that `recover` can read and every answer that it gets can be the same in both.
It must start an epoch in the second, which is its purpose, so it starts one in the first. Only a registry that every join must reach and that is never lost would separate them, and the network has no such member list.

**Cost.** About 7 s and one more reading of the disks when all survivors were stopped. Up to 6 s while unmanaged validators notice the stop.

**Test.** `TestRecoverStartsNoEpochBesideAQuorumThatWasStartedByHand` and `TestRecoverAsksNodesThatTheirHostHasLost` in `internal/verify/e2e`.
