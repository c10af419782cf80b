# `host remove` gave up a silent host that held a quorum

**Found by** a model tester, on real processes.

**Symptom.** An unforced `host remove` of a rebooting host reported 0 nodes, although another operator had put five of eight validators
there. A rollback then gave two chains once the host returned.

**Cause.** The quorum check counted only the nodes that the directory listed on the host.

**Fix.** Without a serving quorum, `plan.CheckSilentHostsAreRemovable` assumes that each silent unlisted member of the last roster is
on the silent host. It also refuses a host that only the registry has named while no node can give a roster.

**Cost.** Such a removal needs the host, `up`, `recover` or `--force` first.

**Test.** `TestRemoveHostsRefusesASilentHostThatMayHoldUnlistedValidators`.
