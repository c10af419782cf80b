# A replay of release 4 could not be resumed after the upgrade

Found by a model that tested [the receiver key](../receiver-key.md).

**Symptom.** The resume demanded `to_key`, and then refused the edited trace. A new replay paid the finished rows twice.

**Cause.** The manifest fixes the trace's hash, and the key changes a row's ID.

**Fix.** A resume accepts the trace with `to_key` appended as its last column. A row that the chain has without a key is repeated in that form. The resume does not look the key up itself: release 4's manifest names no chain, so the index may have another owner.

**Cost.** A resume looks up the used nonces of its rows with a key.

**Test.** `TestRelease4ReplayResumesWithAddedReceiverKeys`.
