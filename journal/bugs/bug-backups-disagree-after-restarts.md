# Backups disagreed on their order after restarts

Found by a model that repeated faults of the proposer in the [system test](../system-test.md): 5 of 296 runs missed P3, by up to 0.49 s.

**Symptom.** After several takeovers within a minute, each backup waited for another. They then demoted each other, and proposed up to four rivals.

**Cause.** The order depended on each process's list of demotions, which a restart empties.

**Fix.** Each header's `AvoidedRanks` and `NextAvoidedRanks` state its proposer's demotions, in a roster of any size. A validator's own demotion counts for the order only until a later block is decided and `FenceTime` has passed.
Racing proposers keep their own lists, since any one of them suffices.

**Cost.** No format changes. A proposer that was restarted, or runs release 4, states no earlier demotion, so a demoted validator can be a backup again sooner. Validators of release 4 obey the bits, and still add their own lists.

**Tests.** `TestValidatorsAgreeOnTheBackupAfterARestart` on 5, 40 and 66 validators, and the simulator's family `takeovers`.
