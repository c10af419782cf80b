# A stored repeat got 503 behind repeats that waited for a silent archive node

Suspected by a model that tested the node, and reproduced by another on five nodes.

**Symptom.** With the archive node paused, a stream or batch carried 200 repeats of pruned transfers and then a repeat of a recent one. That one got `unavailable` after 4 s. Alone, it got `accepted` at once.

**Cause.** A request had one queue of look-ups. Its 16 workers all waited for the archive node, and the queued look-ups timed out without a search of the local history.
[The earlier fix](bug-lookups-behind-silent-archive.md) had separated only the slots that requests share.

**Fix.** A request has two queues. Every look-up searches the local history first, and moves to the second queue only if it needs peers. Its timeout restarts there.
On a stream, the recent repeat now takes 0.01 s behind 200 pruned ones and 0.2 s behind 5,000.

**Cost.** A repeat that needs peers searches the local history twice, because that can change while it is queued. 5,000 of them took 0.38 s instead of 0.29 s, in single runs.
A batch still has one response, so it gets 503 after 4 s, with the stored outcome in its `results`.

**Test.** `TestLookupsAtASilentPeerDoNotDelayALocalOneOfTheSameRequest`. The tests' `distantBackend` now calls `BeginPeerLookup`, as the node does.
