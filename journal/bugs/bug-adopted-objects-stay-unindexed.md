# A new archive did not index the objects that it had adopted

**Found by** a tester (a model), without any fault. After `restore --hosts` with a history store and a drain of the archive, look-ups of restored transfers got 503 on every node, while `status` was clean.

**Cause.** The successor held those heights as stubs, which only its index makes searchable. The newest unindexed heights wait until they fill a run, which takes up to half an hour on an idle chain.

**Fix.** Heights with a stub are indexed at once. `drain` still does not wait for that index, so look-ups can get 503 while a successor indexes a long history.

**Test.** `TestAdoptedObjectsAreIndexedBeforeTheyFillARun`.
