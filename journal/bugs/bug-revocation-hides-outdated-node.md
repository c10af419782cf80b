# A revocation exited 0 beside a node that lacked it

A model that tested release 4's access control found it.

**Symptom.** A node that was started by hand still served a revoked token, and the command did not name it.

**Cause.** Any failed host, even a revoked one, suppressed the report of all lagging nodes.

**Fix.** Only the nodes of a failed host are left to that host's error.

**Cost.** None.

**Tests.** `TestRevocationNamesANodeStartedByHandBesideARevokedHost`.
