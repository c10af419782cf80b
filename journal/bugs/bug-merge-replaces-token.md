# A merge replaced a valid token

A model that tested the fixes of access control found it.

**Symptom.** Two directories issued one name, one of them offline. After its `sync`, the other's token got 401.

**Cause.** Grants were compared by name only.

**Fix.** Both grants count, `credential list` shows both, and one revocation ends both.

**Cost.** None.

**Tests.** `TestTwoGrantsOfOneNameAreValidAndRevokedTogether`.
