# Transfers that a node could not check counted as invalid

Seen by a model in `api_invalid_transfers` after a pause, and reproduced in virtual time.

**Symptom.** Valid transfers that a node refused with 503 raised that counter, shrank their connection's turns, and delayed it by 1 ms each.

**Cause.** Every error of a check but a full pool counted as invalid.

**Fix.** Only an error that calls the request invalid counts.

**Test.** `TestTransferThatTheNodeCannotCheckIsNotInvalid`.
