# `attach` listed a removed dead host again

Found by a model's seeded test of the credentials.

**Symptom.** An operator file from before `host remove` listed the host, so `down` failed on it.

**Cause.** A silent host gives no ID, by which the [registry](../host-registry.md) removes it.

**Fix.** `attach` drops a silent address that the registry has only as removed. Beside a silent host that costs one more observation.

**Test.** `TestAttachOfAnEarlierOperatorFileOmitsARemovedDeadHost`.
