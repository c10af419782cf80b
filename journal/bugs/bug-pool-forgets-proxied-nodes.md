# A `Pool` behind a proxy let a faulty minority call a transfer invalid

**Found by** a model that reviewed [the count of a proxy's nodes](bug-pool-counts-unreachable-nodes.md).

**Symptom.** Two of five nodes were down, two refused a valid transfer, and the fifth answered 503. The `Pool` returned `bad_signature`.

**Cause.** It took the majority among the nodes that had answered its last 64 requests, so stopped nodes soon left the count.

**Fix.** The count is the greatest that any 64 requests have shown. It is a number and not a set of names, so replaced nodes do not add up. A proxy may also be reduced for good. If it leads to at most half of that count, the remaining nodes decide, but only unanimously, and after they have all been serving for a minute. A stalled minority never decides.

**Limit.** A proxy that has led only to faulty nodes for a minute, while those reach a quorum elsewhere, looks like one that was reduced to correct nodes. A new `Pool` believes them too.

**Cost.** After such a reduction, invalid transfers wait for up to a minute.

**Tests.** `TestMinorityBehindAProxyFailsNoTransferWhileOthersAreDown` and `TestNodesThatRemainBehindAProxyFailATransferAfterAMinute`.
