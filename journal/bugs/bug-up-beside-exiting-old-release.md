# `up` failed beside an exiting node of release 1 or 2

Seen once by a model that tested the operator's tools, after an `up` that was killed while it stopped the archive node.

**Symptom.** `up` failed with "the process is gone". Just after a SIGTERM, that happened in 3 of 40 tries with nodes of releases 1 and 2, and in none of 45 with this release.

**Cause.** `up` did not start a node that it had seen running, unless that reported `draining`. Those releases can still report another health after the signal.

**Fix.** `up` starts such a node once if it exits without an error message, and no operator's stop is recorded. None of 40 tries failed.

**Cost.** A node that SIGKILL ends during `up` is also started once.

**Test.** `TestUpStartsANodeThatExitsWithoutHavingReportedItsStop`.
