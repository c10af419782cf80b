# A Pool waited 3 s on a load balancer's dead backend

Found by a model that tested the API and the SDK.

**How it showed.** The balancer closed one connection, or passed it to a paused node. 26 of 140 transfers took over 2 s.

**Cause.** net/http reports a closed connection only once the request body's `Read` returns, and that waited for a transfer. Further
connections were opened only to an endpoint that had a stream.

**Fix.** Until the response begins, the body yields a blank line every 100 ms. While no node works, an endpoint that is still connecting
gets a further connection every 250 ms. The slowest transfer now takes 0.25 s.

**Attempts and limits.** [client-timeout.md](../client-timeout.md) reports about 20 late transfers after the cut of a site. The previous
release's code no longer has any in that model, at three rates and six phases; the slowest takes 1.8 s. Its test now allows none.

**Cost.** Up to 16 extra connections a second while no node works.

**Tests.** `TestPoolSoonPassesALoadBalancersFailedBackend`.
