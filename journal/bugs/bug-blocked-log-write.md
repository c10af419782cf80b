# A blocked log write froze the health verdict

Found by models that tested storage and other projects' public bug reports.

**Symptom.** With a full pipe on standard error, or the log file on a frozen disk, a node stayed `serving` without any peer and ignored SIGTERM.

**Cause.** The goroutine that computes the verdict wrote log lines itself, and the shutdown waited for it without a limit.

**Fix.** Lines go through a bounded queue. A caller waits at most 20 ms, and not at all behind an unfinished write. The command exits 10 s after the signal even if a disk call is still blocked.

**Attempts and alternatives.** A queue without that short wait would lose the last lines before a crash.

**Cost.** Lines beyond 1 MiB are dropped while the destination is blocked, and a later line gives their number. The kernel may still hold a process whose thread is in an uninterruptible call.

**Tests.** `TestBlockedLogBlocksNoCallerAndReportsDroppedLines`, `TestNodeExitsAlthoughItsDiskHangs`.
`TestNodeExitsAfterSIGTERMDuringABlockedRead` was [added later](../regression-tests.md).
