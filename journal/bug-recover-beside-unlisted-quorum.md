# `recover` started a chain beside validators that it did not know

**Found by** a model that tested backup and restore. A second testing model found the variant with a misdirected agent.

**Symptom.** Five validators joined through `snownet node` while n2 was down, and the other two listed nodes then lost their disks.
The five kept serving. `recover` began an epoch from n2's old disk, and each chain accepted another transfer for one nonce.
The same happened when an agent was restarted with another `--dir` and reported its running nodes as having no files.

**Cause.** Only a running, listed node could name the other members, nothing stored those names, and `recover` looked again after
it had stopped every listed node. It also took an agent's "stopped" as proof.

**Fix.** `recover` now uses four sources, and asks each candidate's API itself:

- `network.json` keeps the unmanaged members of the last roster that any command read.
- The address books on the surviving disks name further peers.
- If the disks are no quorum and none of their nodes was running, up to 16 of them run for 3 s. Live peers find them and bring their rosters up to date.
- Every node without a process on its host is probed.

A running unmanaged validator counts as an intact disk, so a network that still has a quorum is only restarted.

**Rejected.** Listening on the stopped nodes' ports without an engine would need a second implementation of a node's start, and would not work through an older agent.

**What is left.** No record exists if no command read the roster after the joins, every disk that knew of them is lost, and the validators
do not reach a survivor within the 3 s. After an eviction they contact it only by random gossip.

**Cost.** About 4 s and one more reading of the disks when all survivors were stopped. Up to 6 s while unmanaged validators notice the stop.

**Test.** `TestRecoverStartsNoEpochBesideAQuorumThatWasStartedByHand` and `TestRecoverAsksNodesThatTheirHostHasLost` in `internal/verify/e2e`.
