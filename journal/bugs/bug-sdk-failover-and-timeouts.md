# The packages never passed silent endpoints, exceeded their timeout, or retried at once

Found by two models, of which one tested the SDKs and one tried other projects' public reports.

| Symptom | Cause | Fix |
| --- | --- | --- |
| With two paused endpoints first and a timeout of 3 s, every call failed | The first endpoint changed only after a success | It also advances after a failed attempt. One that the call's deadline cut short does not count, or a good endpoint would be passed each time |
| A Python read took 21 s with a timeout of 5 s | httpx applies a timeout to each read | The package uses httpcore, on which httpx is built, with streams that share one deadline. Checking between chunks would not have covered a slow header |
| TypeScript sent 1,218 requests in 4 s | A `Retry-After` date became `NaN` | Only a whole number counts |
| By reading: refused connections raised the attempt's timeout to 40 s within 1.25 s | It doubled in every round | It doubles only if an attempt timed out and no node holds the transfer |
| By reading: a follower reconnected without a delay, and its first page had 8 s whatever the timeout | | It waits 250 ms between streams, and the first page has a read's timeout |

**Cost.** The Python package depends on `httpcore` instead of `httpx`. The timeout still does not bound the look-up of a host name.

**Test.** `TestRepeatedCallGetsPastSilentEndpoints`, `TestRetriesAreDelayed`, and the faults "endless header" and "endless body" in `sdk/faults_test.go`. The last two rows have no test of their own.
