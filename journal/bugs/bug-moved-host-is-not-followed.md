# A second directory did not follow a host's new address

Found by a model that tested the operator's commands on real processes.

**Symptom.** One directory ran `up --hosts` for a host with a new address. In another, `status` called that host's nodes unreachable, `up` timed out, and `down` left them running.

**Cause.** The registry had the new address, but a directory took only additions and removals from it.

**Fix.** If a host is silent and the registry has a later address, a directory asks there, and moves the host if that answer has its ID.
A first fix moved it only when the registry changed, and so missed a host whose old address still answered at that moment.
`up` also reads the registry before it records a move. It had registered a placeholder over the new address of a host whose old one another had taken.

**Cost.** One more call in each observation while such a host is silent at both addresses.

**Limit.** An `operator.json` from before the move attaches the old address as a silent host. `host remove` forgets it. The registry keeps no earlier address, and dropping each silent address that it lacks would hide a host that release 4 has added. The test has that as an expected failure.

**Tests.** `TestHostIsTakenBackAtANewAddress` and `TestUpFollowsARegisteredHostWhoseAddressAnotherHasTaken`.
