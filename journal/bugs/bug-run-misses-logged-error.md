# `run` passed a release that logged errors

Found by a model that tested rehearsals on release 4.

**Symptom.** A candidate logged an error, and "No node logs an error" passed if 2,000 further lines followed or the network had over 64 nodes.

**Cause.** The check read only the last 2,000 lines of 64 nodes, and took the rest for clean.

**Fix.** Each host searches the whole logs of all its nodes, and returns the first error and the first difference of each. Churn does so before it deletes a node. A log that was not searched, or that has been rotated, leaves the check without evidence, which is exit status 3.

**Cost.** One more call to each host. An agent of release 4 ignores the search, and returns its whole logs.

**Tests.** `TestLogSearchReturnsFirstMatchesAndReportsARotation`, and two cases of the scenario's table of verdicts.
