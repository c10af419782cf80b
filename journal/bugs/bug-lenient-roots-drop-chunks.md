# Validators without a signature check dropped a correct proposer's blocks

Found by a model that ran five such validators with forgeries at 30,000 transfers/s: the slowest transfer took 2.3 to 6.9 s. The simulator showed the cause on 108 validators.

**Cause.** A lenient backup accuses the proposer of omitting a forgery, and the validators of its build obey. As roots of the relay, they then acknowledge the proposer's chunks and drop them.
A chunk has one root, so with a fifth of them lenient, most large blocks reached nobody for a second.

**Fix.** A proposer that is accused with a transfer routes its blocks around the accuser's build, unless that is its own or the commonest. So a faulty minority's proposer cannot use this to pass its fence.

**Cost.** The proposer uses other roots for 3.2 s. A machine that checks wrongly on the commonest build can still drop its chunks.

**Test.** `TestFalseNoticeToLenientRelayRootsDelaysNoTransfer`: 0.4 s, against 1.1 to 1.3 s without the fix. [The measurements](../faults-at-the-peak.md).
