# Two tests of the Go client failed now and then

Found by a model that ran the suites on busy cores.

| Test | Symptom | Cause | Fix |
| --- | --- | --- | --- |
| `TestCallerLearnsWhetherASubmissionCanStillTakeEffect` | "one send got no answer", in 14 of 192 runs | Its fake node sent no `100 Continue`. If the response then arrives first, net/http never sends the request's body. My first guess, unanswered probes, was wrong | The fake sends it, like a node: 0 of 600 |
| Those of `client/early_dial_test.go` | The race detector crashed, in 7 of 12 runs | Go 1.26 gives all timers of a `synctest` bubble one race context, which two threads can use at once | They run on one thread: 0 of 12 |

No assertion changed.
