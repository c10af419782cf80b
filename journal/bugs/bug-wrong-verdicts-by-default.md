# By default, three wrong verdicts got a forgery accepted

Found by a model that reviewed release 4. The README had listed the first part as a limit.

**Symptom.** Above 7,000 transfers/s, a network with default settings accepted a forged signature if three machines vouched for it. Three further defects made that easier or broke a rule of the design:

1. Three validators that were started by hand on one host, without `--machine`, counted as three machines. So did an agent's new nodes if its ID was unreadable.
2. A proposer that had skipped a batch pooled the batch's waiting transfers as verified, and later issued its own verdict on them.
3. The log's record of having backed a block named the build, which includes the processor backend. So one binary could back a block, restart on another processor, and report it invalid.

**Cause.** `budgeted` was the default, and release 4 wrote it into each genesis. An unknown machine was taken for a separate one.

**Fix.** A node takes its mode from its configuration alone, and the default is `all`. So upgraded and restored networks get it without a change of their genesis. A mode that an operator named with `restart --all --verify` stays. One named with release 4's `up` cannot be told from that release's default, and must be named again. A node without a machine publishes none, is asked for no verdict, and runs `all`. Waiting transfers pass through the proposer's inbox. The record names the binary.

**Cost.** The peak rate. In single runs of release 4 on 600 validators, `all` carried about 30,000/s with IFMA and 21,400/s without, where `budgeted` carried 50,000/s. A validator that backed a forgery now needs another binary to report it, not only another processor.

**Tests.** `TestNodeReliesOnVerdictsOnlyIfConfiguredWithAModeAndAMachine`, `TestBudgetedModeLastsUntilARestore`, `TestNodeWithoutAMachinePublishesNone`, `TestProposerVerifiesAWaitingTransferOfASkippedBatchBeforeItPoolsIt` and `TestBackendsOfOneBinaryShareTheirLoggedChecksButNoVerdicts`.
