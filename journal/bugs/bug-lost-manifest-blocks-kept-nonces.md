# A lost manifest made `replay --keep-nonces` fail permanently

**Found by** a model that reviewed the record of unfinished replays.

**Symptom.** A renumbered replay ended with pending rows, and its manifest or trace was lost. `--keep-nonces` was then refused for its senders, whatever the operator did.

**Cause.** Only a complete resume removed the agents' record of that replay.

**Fix.** The record has each sender's range of nonces. Once the chain has used all of them, no row can be paid any more, and the search of the chain finds those that were. `--keep-nonces` then removes the record. Until then its refusal names a range, which any later transfers use up. The command closes no nonce itself, since that would cancel the rows of a replay that somebody can still resume.

**Cost.** About 3 bytes for each sender in `unfinished-replays.json`, and one look-up for each nonce up to the first unused one. The first version wrote JSON arrays, and a tester (a model) found that a record of 3,000,000 rows then slowed later replays 2.7 times.

**Tests.** `TestKeepNoncesWorksAfterALostReplaysNoncesAreClosed` and `TestKeepNoncesIsRefusedUntilEveryNonceOfALostReplayIsUsed`.
