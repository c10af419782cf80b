# `compare` took two states of a saved network for equal

**Found by** a tester (a model). Between two runs with `from:`, the saved network got more history, another retention and another mode of verification. `compare` still gave a verdict.

**Cause and fix.** Only the genesis identified that network. A run now also records its head and those settings, and a difference gives status 3. A run of release 4 lacks them, and is compared as before.

**Tests.** `TestChangedSavedNetworkIsNotComparable`, and an assertion in `TestPartitionOfTheSavedNetworkIsNoEvidenceOfP4`.
