# A `Pool` never reported an invalid transfer or a revoked token behind nginx

Found by a model that tested the clients with nginx.

**How it showed.** A default `Pool` whose only route was nginx resent a transfer to an unknown account forever, and did the same with every transfer after
`credential revoke`. Without nginx, one dead node was enough to hide a revoked token.

**Cause.** The `Pool` learns the nodes' own addresses, which a firewall or its CA may keep it from using. They still counted in the majority that must call a
transfer invalid. `ErrAccessDenied` needed a denial from every endpoint, which an unreachable one never gives.

**Fix.** A learned node counts only once it has responded, or during its first dial after the `Pool`'s first search. `ErrAccessDenied` needs denials from more than
half of the counted nodes, and no other response from the rest.

That alone would let one faulty node behind a proxy decide. So a proxy's refusal of a token counts only once it has come 16 times in a row. Its refusal of a transfer must come from most of the nodes that answered
its last 16 to 64 requests. This also applies with `FixedEndpoints`, where one refusal used to be enough. An `*Error` still needs every send to be refused.

**Rejected.** 16 refusals of a transfer, which was the first fix. A second tester got them from two nodes of release 4 while the other three answered 503, and 500 forgeries a second delayed valid transfers by 3.6 s. A majority of the listed nodes: a proxy may lead to few of them.

**Cost.** Behind a proxy, an invalid transfer takes one send for each node of that majority instead of 1, and the first `ErrAccessDenied` takes 16 connections, which is several seconds. If a node behind it is paused
or stalled, one of those sends is usually abandoned, and the error is then `ErrOutcomeUnknown`. A `Pool` that has only ever reached one node, as through a TCP load balancer, believes that node.

**Tests.** `TestPoolWhoseOnlyRouteIsAProxyReportsRefusals` and `TestOnlyAMajorityFailsATransferWhileNodesAreDown` fail without the fix. `TestMinorityBehindAProxyFailsNoTransfer`, `…ThatTheOthersDefer`, `TestInvalidTransferBehindAProxyIsSentOnlyToAMajority`
and `TestUntrustedNodesBehindAStoppedProxyAreNoDenial` keep it from reporting too much. With real nodes and nginx, both errors now arrive.
