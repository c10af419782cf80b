# One host's registry decided which hosts the owner controlled

A model that tested the fixes of access control found it.

**Symptom.** With its own `registry.json`, a stolen host removed the others so that `revoke --force` reached none, registered a second agent, or undid its own removal.

**Cause.** A directory believed every host's unsigned copy.

**Fix.** It takes a host's entry only from two copies, unless only one host that answers has any. Signed entries were rejected, because each rotation would void them.

**Cost.** Two stolen hosts together are still believed, and so is one while all others are silent. A change that has reached only one host counts after its command is repeated.

**Tests.** `TestForgedRegistriesChangeNoHostOrName`. [Signed entries](bug-registry-is-unsigned.md) have since replaced this fix.
