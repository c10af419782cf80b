# A revocation on a stopped network cut off the quorum

A model that tested the fixes of access control found it.

**Symptom.** `credential revoke hosts` exited 0 with two of five hosts on that credential, and the next `up` stalled.

**Cause.** The guard allowed any minority of a stopped network, which suits only a rotation, whose late hosts catch up.

**Fix.** A revocation applies the limit of a fifth to a stopped network too.

**Cost.** Beyond that it needs `--force`.

**Tests.** `TestRevocationOnAStoppedNetworkCutsOffAtMostAFifth`.
