# `network.from` copied linked data directories as empty ones

Found by a model that tested scenarios.

**Symptom.** With the saved network's data directories behind symbolic links, the copy stalled and `run` failed "The network starts".

**Cause.** `fs.WalkDir` does not descend into links. For a linked `releases`, `fs.SkipDir` also skipped every later entry of the root directory.

**Fix.** The copy follows links at and below `nodes` and `genesis`, and stores their contents, so the saved network stays unchanged. It does not descend into other links, which are the user's.

**Cost.** The copy needs disk space for the linked data.

**Test.** `TestSavedNetworkIsCopiedThroughSymbolicLinks`.
