# A new customer got an account whose key somebody else held

Found by a model that tested rehearsals on real processes.

**Symptom.** After `account set-key` on an unnamed account, an import gave it to Bob, and the key's holder spent his money.

**Cause.** An import avoided only the keys that the genesis names.

**Fix.** It also avoids the accounts whose keys the chain has replaced. If no serving node can list them, it adds no customer.

**Cost.** An import with a new customer needs its network to be running, if that exists.

**Test.** `TestRollbackIsFollowedByTheLostDays`.
