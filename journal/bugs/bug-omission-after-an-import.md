# A lagging collector demoted healthy proposers under overload

Found in a run of 600 validators on 150 machines at 150,000 transfers/s, in which two proposers were demoted because they "left acknowledged transfers out of its blocks".

**Cause.** A proposer's promise is void once one of its blocks has the flag for a backlog. A collector read that flag only from the blocks that it held. A saturated one imports accepted
blocks instead, so it saw a tip beyond the promise, without the transfer and apparently with room. The backups check only that the transfer is still missing.

**Fix.** The chain reports its imported blocks too, and the collector reads their flags.

**A wrong guess.** I took the demotions for timeouts, and first raised the allowed lateness under overload. Six simulated seeds did not change by one transfer. Printing each notice then showed a lateness of 0.

**Measured.** `sim load --nodes 204 --rate 1000 --burst-rate 150000 --cost-scale 0.65 --warm-up 1s --fault burst --fault-at 0s --fault-for 7s --duration 8s` demoted a proposer with the seeds 1, 4 and 6 of six.
Those three now demote none, and answer 43,100, 45,700 and 41,800/s instead of 38,700, 45,500 and 41,800.

**Test.** `TestImportedBlockWithABacklogIsNoOmission`.
