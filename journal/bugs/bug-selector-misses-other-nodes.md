# `drain --host` and `restart --site` missed another operator's nodes

Found by a model that searched for other uses of a directory's own list, and for `host remove` by the [system test](../system-test.md).

**Symptom.** The selectors matched only the nodes that the directory had listed, and `release push` and `host remove` only its hosts.

**Cause.** These commands made no observation of the whole network.

**Fix.** They first follow the [registry](../host-registry.md), which a dead host delays by up to 1.7 s. `fault`, `logs` and `profile` still contact only the hosts of the listed nodes that match.

**Test.** `TestCommandsOnAHostIncludeThoseOfAnotherOperator`.
