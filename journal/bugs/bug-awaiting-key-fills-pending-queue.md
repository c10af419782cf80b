# Transfers that awaited a key filled a node's pending queue

Found independently by two models that tested release 4, one at its limits and one with a record of clients' requests.

**Symptom.** An account at its gap limit replaced its key, and sent 33,000 gap-opening transfers with the new key before `key_height`. The node then answered 429 to every account until it was restarted. Without any gap, 20,000 accounts that each sent one early transfer delayed unrelated accounts by up to 3.4 s.

**Cause.** A transfer whose key is not in force has the state `NonceBarred`, which hid whether its nonce was waiting. Admission applied the limits on waiting transfers only to `NonceWaiting`. But the count of waiting transfers did include those outside their window, so each one made room for another, up to the queue's hard limit. Those inside their window counted as load, although no block could take them.

**Fix.** A transfer waits if no next block can hold it, whatever the reason. Both kinds share one count and one set of limits, and neither counts as load.

**Cost.** A node now holds at most 4,915 early transfers of one account, and four of each account once about 5,000 wait. Beyond that the client gets 429 until the key is in force. While any is held, the count visits the queue four times a second.

**Tests.** `TestTransfersThatAwaitAKeyHaveTheLimitsOfWaitingOnes` and `TestTransfersThatAwaitAKeyAreNoCongestion`.
