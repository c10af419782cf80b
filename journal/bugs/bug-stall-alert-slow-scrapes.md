# `SnownetChainStalled` fired on a healthy network with slow scrapes

Suspected by a model that read [the previous fix](bug-playbook-and-stall-alert.md), and reproduced with `promtool` by the model that fixed it.

**Symptom.** With scrapes a minute apart, the alert fired in 20 of 30 evaluations of a growing chain.

**Cause.** The present height and the one 15 s earlier came from the same scrape.

**Fix.** The comparison counts only if the newest scrapes of its two sides are over 4 s apart, and half of the nodes were scraped in the last 15 s.
An unchanged height over 5 minutes fires at any shorter interval.

**Cost.** With scrapes over 15 s apart, the alert fires only intermittently, or not at all, in the first 5 minutes of a stall.

**Test.** The case `scrapes a minute apart` in `deploy/alerts_test.yml`.
