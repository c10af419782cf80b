# `audit` believed in a fault that another operator had ended

Found by a model that tested verdicts and reports.

**Symptom.** One operator ran `down` or `fault partition`, and another `up` or `fault heal`. The first one's audit then failed P4 on a healthy network. After a pause that the other
had resumed, or that a reboot had ended, it exempted every late transfer. The nodes of a removed host counted as gone after their return.

**Cause.** Only an event of the same directory ended a fault.

**Fix.** A node's answer also ends its pause or stop, and its removal if it is in the roster again, and a host that reports no link fault ends a partition that a command began. Up to that evidence the node may be up or down, so the span
neither accuses nor exempts. A later `fault heal` of the first operator still hid the other's, so a heal now records the partitions that the hosts had. The tests' fake nodes used to answer while they were paused or stopped, and no longer do.

**Cost.** One more pass over the results file. A partition that another directory healed is missing evidence for P4, until its `heal` line is added to the log.

**Tests.** `internal/verify/audit/unlogged_repairs_test.go`.
