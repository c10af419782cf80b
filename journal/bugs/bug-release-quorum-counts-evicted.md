# Evicted nodes counted towards a faulty release's quorum

Suspected by the model that fixed [the same mistake](bug-agreement-check-counts-evicted.md) elsewhere, and reproduced by another.

**Symptom.** Four of eight nodes got a release without a signature check, and were evicted. Two of the other four then got it, and proposed an invalid block. A plain `add` still put its nodes on that release. Conversely, evicted nodes on an old release kept the roster's release from being recorded, so a return to it was no rollback.

**Cause.** `add`, `up --to-release` and the record of established releases counted the directory's nodes.

**Fix.** One function answers for all three. A release has a quorum if a quorum of the roster votes with it, or if no node has another. `add` takes the voters' most common release.

**Cost.** With several releases, these commands ask the nodes for their status once or twice more. A stopped network with several releases establishes none until it runs.

**Tests.** `TestEvictedNodesGiveNoReleaseAQuorum` and `TestEvictedNodesDoNotHideTheReleaseOfTheRoster`.
