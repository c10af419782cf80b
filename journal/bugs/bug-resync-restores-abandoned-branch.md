# A resync restored the abandoned branch from a quarantined log

Found by a model that tested the operator's commands. The [restoration of logged blocks](../logged-blocks.md) had caused it.

**Symptom.** A disk missed a recovery, and returned with a damaged log. `restart --resync --force` exited 0, but the node stayed `diverged` however often it was repeated.

**Cause.** Every start with an empty log executed the logs in quarantine into the history. A resync empties the log, so the dropped blocks returned.

**Fix.** A start restores from the quarantine only if it has itself just moved a log there.

**Cost.** If that process is killed before it has finished, the next one does not go on. The blocks stay in quarantine, where `recover`, `discard` and the check before a deletion count them.

**Test.** `TestStartAfterAResyncRestoresNoEarlierQuarantinedLog`.
