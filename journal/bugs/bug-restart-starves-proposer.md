# A rolling restart started nodes beside the proposer

Found by a model that measured the small network: `restart --all` at 30,000 and 35,000 transfers/s delayed transfers by 4.9 to 6.8 s.

**Cause.** A start takes all the spare CPU time of its machine for 2 to 4 s. In the traced run, the one episode over 2 s began 1.2 s after a node started on the proposer's machine.
A batch of 7.5% of the nodes also saturated 30% of the machines, which is more than the fifth that may be slow. And the default was halved only under `--verify budgeted`.

**Fix.** From 4,096 pending transfers on, a batch covers at most 15% of the hosts, but may have ten nodes. The proposer's host goes last, and the proposer first on it.

**Cost.** With four validators on each machine, such a rollout has twice as many batches.

**Tests.** `TestNoNodeStartsBesideTheProposerUnderAHighLoad`, `TestDefaultBatchIsAShareOfTheHostsUnderAHighLoad`. [The measurements](../faults-at-the-peak.md).
