# No alert fired for a short outage of every node

Found by a model that tested verdicts and reports, with a real Prometheus.

**Symptom.** All nodes were killed for 31 s, and `SnownetChainStalled` stayed silent.

**Cause.** It compared heights, and no node reported one. `SnownetNetworkDown` waits 30 s from the first failed scrape.

**Fix.** It also fires if a height was reported in the last 50 s, and none is now.

**Cost.** It fires for an outage of all nodes that spans a single scrape, a deliberate `down` included.

**Test.** The case `every node is down for 30 s` in `deploy/alerts_test.yml`.
