# A short outage silenced a Pool for good

Found by a model that tested the API and the SDK.

**How it showed.** All six nodes restarted, except the one whose stream ended last. The Pool never answered again.

**Cause.** It deleted a learned node at its first broken connection while any other stream was open, even one that was about to end.

**Fix.** The last 32 failed endpoints are kept, and tried again whenever no node is working. One is forgotten when a serving node no longer
lists it.

**Cost.** Up to 48 connection attempts a second while no node works.

**Tests.** `TestPoolReturnsToLearnedNodesAfterAnOutage`.
