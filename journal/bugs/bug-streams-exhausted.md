# 256 Pools kept every further one out of a network

Found by a model that tested clients and connectors.

**How it showed.** With 256 Pools at two transfers a second each, `transfer` and `replay` got no answer from six serving nodes.

**Cause.** A Pool uses a stream to every node, so none was idle long enough to be replaced.

**Fix.** A new stream that finds no idle one for 0.5 s replaces the oldest that is at least 5 s old. Its Pool resends and reconnects, so the
streams take turns.

**Attempts and limits.** A fallback to batches in the Pool would not help existing clients.

**Cost.** Above 256 streams for a node, busy ones are interrupted, and a new one waits 0.5 s or more.

**Tests.** `TestBusyStreamsTakeTurns`.
