# `compare` blamed a release for a slower machine

**Found by** CI. `TestCompareFlagsASlowdownOnly` ran one release twice, and `compare` exited with 1 because a node's CPU time had risen from 0.07 to 0.13 cores.

**Cause.** `compare` took CPU time for a property of the release. On a virtual machine, equal work takes more CPU time while the processor's other threads are busy, which the guest cannot always see.
I ran that test's scenario in 14 simultaneous pairs, at load averages from 6 to 72:

| | Lowest | Highest |
| --- | --- | --- |
| A node's cores | 0.085 | 0.120 |
| Their ratio within a pair | 1.00 | 1.03 |
| Their ratio to the cores of `snownet run` itself | 0.55 | 0.70 |

That did not reach the factor of 1.86 of the failure, so its cause is inferred. The third run of the failed test also used 0.12 cores.

**Fix.** Each sample records the CPU time of `snownet run`, which sends and audits the same load in both runs. A rise of the nodes' CPU time is a regression only if it remains one after division by the rise of that control. Otherwise it is inconclusive, with status 3.
It is not a pass, since a release can also give the control more work. A run of an earlier release has no control, and is judged as before.

**Tests.** `TestCompareBlamesNoReleaseForASlowerMachine`. `TestCompareFlagsASlowdownOnly` applies its assertions to simultaneous runs, which share the machine's speed. Two successive runs must agree too, except for an inconclusive rise of CPU time. Two other models found earlier versions less strict, and proposed this rule and these two runs.
