# The classic rule forked, and drains stalled it

Found by a model that tested consensus and membership. The stall was shown by a model that followed up its leads.

**How it showed.** With `--consensus classic`:

- All five nodes were killed just after one had answered `accepted`. The other four restarted and accepted the rival.
- Four nodes accepted both rivals under partitions alone.
- An unforced `drain` left two of three running, and the chain stopped.

**Cause.** A preference finalizes a block under this rule, and preferences were never logged. A round that missed α still moved the preference, however few had answered. And the rule needs 75% of the roster, while all checks assumed θ.

**The attempt.** We logged each preference as a vote and counted only durable ones, and let a failed round move the preference only if α of the sample had stated one. Of 1,500 `chaos` seeds with 3 to 12 validators, one still forked:
seed 992, with four validators and three proposers, 630 ms after the start and before any fault. Without a lock, nothing keeps a validator with a preference on which a peer is finalizing. Another 201 seeds stalled;
we did not separate those that merely lacked 75% of their keys. Never moving without α [stalls on an even split](../consensus-rule.md#the-classic-rule-stalled-on-an-even-split), and adding locks gives the default rule.

**Fix.** Real nodes no longer run the rule. `up`, `generate` and scenarios refuse it for a new network, and a genesis that names it runs the locking rule, whose quorum is the one that the checks use. `snownet sim measure --consensus classic` keeps the baseline.

**Cost.** The rule cannot be measured on real processes. A classic network is exposed until its last node is upgraded. One of five validators, at 100 transfers/s, was rolled to this release, back and forward again: all 6,000 transfers were answered, and the audit passed.

**Tests.** `TestNewNetworkRefusesTheClassicRule` in `cluster`, and `TestGenesisOfTheClassicRuleRunsTheLockingRule` in `chain`.
