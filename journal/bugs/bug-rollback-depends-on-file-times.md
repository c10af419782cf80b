# A rollback to the first release needed `--force` in a second directory

Found by the [system test](../system-test.md), in seed 632.

**Symptom.** After a stopped network was started on a faulty release, another directory took the return to the first release for an upgrade, and refused it.

**Cause.** A directory without a history of releases trusted the first release's name only if its file was older than that of the running release.

**Fix.** The network's settings record the first release's SHA-256. A network that release 4 has created keeps the earlier rule.

**Cost.** One more field in the settings.

**Test.** `TestFirstReleaseIsARollbackEvenIfItWasAddedLast`.
