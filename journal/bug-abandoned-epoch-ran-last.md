# `recover` continues an abandoned epoch that ran last

Found by a model that tested recent fixes, twice on real processes. Release 2 has it too.

**Symptom.** A network is restored from a backup that precedes a recovery, accepts a transfer, and stops. A disk of the abandoned epoch returns, and its node, that epoch's only validator, runs for 4 s. `recover` continues that epoch, and a second transfer with the same nonce is accepted.

**Cause.** [`findEpochConflict`](bug-recover-continues-abandoned-epoch.md) compares the times of the two heads. The restored disks have the older one, so they count as old backups.

**Fix.** None was tried. `recover` could compare the earlier epoch's head with the time at which the later epoch began, if a disk still holds its first blocks.

**Test.** The expected failure `TestRecoveryDetectsAnAbandonedEpochThatRanLast`, for the known issue `abandoned-epoch-ran-last`.
