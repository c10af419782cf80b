# `balance` and `replay` fail after a restore of the hosts alone

A model that tested restores saw it on real processes, also on release 2.

**Symptom.** Both commands fail on a serving network until its chain reaches the abandoned height. The error advises `up`. A newly attached directory works.

**Cause.** The operator's directory records the highest answered height to prevent stale reads. `checkCurrent` lowers it only for a later epoch, and a restore keeps the epoch.

**Why the reads still fail.** The restored chain lacks transfers that this directory was told are accepted, so reading it is the stale read that the record forbids. We considered two kinds of evidence:

- Every member serves below the recorded height. That shows that the blocks are lost, but not that the operator intended it. A fork from old disks looks the same, and this refusal may be its only sign.
- The nodes report restored files. A restore of block devices leaves no such mark, and an accidental one leaves the same.

Only the operator knows, so the error now names the restore and the remedy: empty `leases/*.json`. Our first advice was to delete them, but a tester showed that generated loads need release 1's `1.json` to exist. The error has this advice only after a serving node has stayed below the height for 7.5 s.

**Test.** The expected failure `TestReaderAcceptsANetworkThatWasRestoredFromABackup`, for the known issue `reads-fail-after-host-restore`.
