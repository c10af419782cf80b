# A silent holder hid a busy one

Found by a model, by reading, and reproduced in virtual time.

**Symptom.** Without an archive, a look-up failed after 2 s if one holder refused it once and the next was silent.

**Cause.** Holders outside the sample were asked one at a time, and only the last error was kept. A timeout causes no retry.

**Fix.** They are asked by the loop that asks the sample, which staggers its calls and retries a busy peer. That loop also no longer reports a refusal that a retry has overcome.

**Test.** `TestLookupRetriesABusyHolderBesideASilentOne`: the answer takes 150 ms.
