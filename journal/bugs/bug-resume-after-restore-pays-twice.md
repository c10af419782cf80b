# A resume after a restore paid rows that `--keep-nonces` had paid

Found by a model that tested rehearsals on real processes.

**Symptom.** A renumbered replay was rolled back, and its day was replayed with `--keep-nonces`. Resuming the old manifest then paid all 100 rows again, with status 0.

**Cause.** Only transfers above the manifest's start height counted as later than it, and the restored chain was lower. The record of unfinished replays was compared by height too.

**Fix.** The manifest has a position. On a chain without it, a transfer counts as earlier only if the manifest's nonce and balance include it. See [replay-start.md](../replay-start.md).

**Cost.** Manifests have version 2, which release 4 refuses. A resume on a replaced chain looks up the nonces of the rows that may be on it.

**Test.** `TestResumeOnAReplacedChainRefusesRowsThatKeptNoncesHavePaid`, `TestResumeOnAReplacedChainRefusesWhileKeptNoncesMayBePending`.
