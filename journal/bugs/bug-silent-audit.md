# The audit was silent while it read a large results file

Found in an [hour of churn](../changing-fleet.md), whose 3 GB of results took ten minutes without any output.

**Cause.** Only the download of blocks reported progress.

**Fix.** Each pass over the file reports its row count, at most every 5 s. It is no faster than before.

**Test.** `TestScansOfTheResultsFileReportProgress`.
