# A node that was left on release 1 blocked `add` and its own upgrade

Seen once by a model that tested upgrades. It repeats if a host is down during `up --to-release`, and its agent then starts its nodes on release 1.

**Symptom.** `add`, `restart --to-release` and `up --to-release` all failed, and advised stopping the whole network.

**Cause.** They refused a release if any running node had another peer protocol.

**Fix.** They ignore such nodes once most running nodes have the release's protocol. A move to a lower protocol is still refused.

**Cost.** None.

**Test.** `TestNodeThatMissedAProtocolChangeBlocksNoCommand`.
