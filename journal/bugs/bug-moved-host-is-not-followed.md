# A second directory did not follow a host's new address

Found by a model that tested the operator's commands on real processes.

**Symptom.** One directory ran `up --hosts` for a host with a new address. In another, `status` called that host's nodes unreachable, `up` timed out, and `down` left them running.

**Cause.** The registry had the new address, but a directory took only additions and removals from it.

**Fix.** A directory that learns of a newer registered address moves the host there, unless the host answers at its recorded address, or another host answers at the new one.

**Limit.** An `operator.json` from before the move attaches the old address as a silent host. `host remove` forgets it.

**Test.** `TestHostIsTakenBackAtANewAddress`.
