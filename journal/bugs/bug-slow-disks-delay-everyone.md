# A fifth with slow disks delayed everyone

Found by a model that ran release 4 at its limits on 600 validators.

**How it showed.** With 29 of 150 machines at 60 IOPS, 5,000 transfers/s took 833/1,744/2,162 ms (p50/p99/slowest), which breaks P3. Every node reported `serving`.

**Cause.** A sampled test needs nearly all of its samples to have locked. A validator with a slow disk or core answered every query, without a lock, so nobody suspected it or counted locks instead.

**Fix.** A validator that locks much later than the median peer sets the degraded flag, hands over the proposer's role, and warns in its status. Late locks in a first round also start the count in the tree.
[The decision](../slow-validators.md) has the measurements.

**Cost.** Beside late peers, validators report their locks to the tree, and those without a client accept up to 450 ms later. No format changes.

**Tests.** `TestSlowDisksKeepTheMedianLatency` and `TestOnlyValidatorsThatAreSlowerThanTheirPeersAreAvoided` in `sim`, and `lock_lag_test.go` in `peers`.
