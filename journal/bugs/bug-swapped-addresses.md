# `up` created the nodes of hosts that had exchanged addresses again, empty

Found by a model that tested the operator's tools.

**Symptom.** Two of three hosts rebooted with each other's address. A plain `up` gave four of six nodes new keys on the wrong host, and the chain
stalled with all disks intact. The next `up --hosts` sent DNS queries for the placeholder name `ID.invalid`.

**Cause.** Only `up --hosts` compared host IDs. Every other call trusted the address, so `host remove --force` also deleted whichever host had it. The
placeholder for an unknown address was dialed like any other.

**Fix.** Every `up` looks for moves first, and `down` does when it meets one. Calls carry the expected host ID, and an agent with another ID refuses
them and returns its own. If that ID is another listed host's, the call fails. The client fails a call to a placeholder without resolving it.

**Rejected.** Refusing every unexpected ID would lock out a reinstalled host, and directories in which release 2 left an outdated ID. The client
repeats such a call without the header.

**Cost.** One more query of all hosts in `up`, which a dead host delays by 5 s. The optional header `Snownet-Host`; older agents ignore it, so with
them only `up` is protected. Uploads and downloads of files are not checked.

**Tests.** `TestUpAndDownFollowHostsThatSwapAddresses`, `TestForcedRemovalKeepsTheHostThatTookTheAddress`, `TestPlaceholderAddressIsNeverDialed` in
`internal/operator/cluster`.
