# A Pool sometimes kept two streams through one proxy

Found by a model that repeated the newest tests under `-race`.

**How it showed.** `TestInvalidTransferBehindAProxyIsSentOnlyToAMajority` failed in 25 of 150 runs: the transfer was sent six times, not three.

**Cause.** While no node works, as at its start, a Pool dials an endpoint again in case that is a load balancer. It kept both streams if different nodes had answered their first requests. Each then counted as a node, and needed its own majority.

**Fix.** A healthy stream in segments already reaches every node behind its proxy, so the Pool closes a second one.

**Cost.** None.

**Test.** The same one, which now also requires one stream. It passes 400 of 400 runs.
