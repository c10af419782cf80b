# `SnownetChainStalled` could miss a pause of 30 s

Found by a model that tested the verdicts and clients.

**Symptom.** With scrapes 15 s apart and three of four nodes paused, up to 3 of 16 Prometheus servers never fired.

**Cause.** Scrapes of paused nodes hang for 10 s, so the condition could hold for less than one evaluation interval.

**Fix.** A subquery evaluates it for each of the last 20 s.

**Cost.** The rule takes more CPU time, and the alert resolves up to 20 s later.

**Test.** The case `a pause from 15 to 45 s` in `deploy/alerts_test.yml`.
