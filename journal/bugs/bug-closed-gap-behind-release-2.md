# Behind a proposer of release 2, a closed gap released one transfer a block

Suspected by a model that tested mixed networks, and reproduced by another on five nodes.

**Symptom.** 200 consecutive nonces of an account at its gap limit waited at four upgraded nodes, and then a gap closed. They went one to a block until the term of release 2's proposer ended, which took 6 s.
With release 2 on every node they took 0.2 s.

| 200 nonces over four nodes | All on release 2 | Upgraded nodes, proposer on release 2 |
| --- | --- | --- |
| No gaps, or one free gap | 0.1 s | 0.1 s |
| At the gap limit | One a block | One a block |
| At the gap limit, and a gap closes | 0.2 s | One a block; 0.2 s with the fix |

**Cause.** Release 2 selects only nonces that are usable by themselves, so the run must arrive while the gap is free. An upgraded collector releases
[one transfer for each free gap](bug-closed-gap-passes-for-backlog.md), and the lookahead that makes up for that [does not go to release 2](bug-lookahead-fills-release-2-proposer.md).

**Fix.** Towards a proposer of release 2, a collector also releases the usable transfers beyond the free gaps. All collectors together send at most 4,096 such transfers until the proposers change,
a quarter of what release 2 takes as backlog. A collector with waiting transfers probes the proposer's release before a gap closes.

**Cost.** One probe a second from each such collector. Beyond the 4,096, and for transfers that only their entry node still holds, the run advances one a block until an upgraded node proposes.

**Test.** `TestClosedGapReleasesASpreadRunToAProposerOfRelease2`.
