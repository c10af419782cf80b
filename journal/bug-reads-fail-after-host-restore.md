# `balance` and `replay` fail after a restore of the hosts alone

A model that tested restores saw it on real processes, also on release 2.

**Symptom.** Both commands fail on a serving network until its chain reaches the abandoned height. The error advises `up`. A newly attached directory works.

**Cause.** The operator's directory records the highest answered height to prevent stale reads. `checkCurrent` lowers it only for a later epoch, and a restore keeps the epoch.

**Fix.** None was tried. A fix must tell a restored network from a stale node, which `TestStaleNodeIsNeitherReadNorAskedForANonce` forbids reading. Height and epoch are the same in both cases, so it needs further evidence, which the test's fake node must then supply.

**Test.** The expected failure `TestReaderAcceptsANetworkThatWasRestoredFromABackup`, for the known issue `reads-fail-after-host-restore`.
