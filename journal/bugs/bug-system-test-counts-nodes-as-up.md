# The system test applied P3 while most of the roster was down

Found by a model that repeated seed 202, for which CI had refused a change. Both errors are the test's.

**Symptom.** CI reported a transfer of 2.16 s, since the first late transfer ended the run. One of 60 repetitions failed with the same 73 commands, 19 node processes and 2 epochs, within a second of the same time. Its transfer had no answer after 30 s.

**Cause.** The action `declare-destroyed` fills the disks of the nodes that it declares destroyed. A full disk is readable, so `recover` kept one of them, in a roster of two. That node served for 0.2 s on the space that it had freed, and then waited for more, as documented.
Unlike every other fault of a disk, this one did not tell the monitor, which counted both validators as up.

The second error showed in seeds 10677 and 10687, and failed 1 of 110 runs of `start-by-hand`. While every node was stopped or catching up, the monitor took the roster's size for 0. One hand-started node of an ended epoch was then 80% of it.

**Fix.** The action reports its faults like the others, and the monitor keeps the last known size. The limit of 2 s and the definition of a node that is up are unchanged.
A late transfer now reports its real latency and the end of the record.

Another model confirmed both errors, and found the first correction too broad: a fault of one data directory exempted every node of its machine. It now exempts that node alone.

**Test.** `TestLateTransferReportsItsLatencyAndTheRecord`. `TestEachCheckCanFail` still fails P3.
