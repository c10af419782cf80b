# Slow acknowledgements made a leaving node copy its transfers to many peers

Suspected by a model that read the fix for [silent peers](bug-silent-peer-ends-delegation.md), and reproduced in a package test only.

**Cause.** Another peer got a batch after every 300 ms without an acknowledgement, and one that came after the batch's deadline was ignored. With a delay
of 2 s, the node sent copies for all 10 s of a drain and then logged the transfers as dropped. Each copy takes a peer's room for waiting transfers.

**Fix.** The delay doubles until the first acknowledgement, and is then twice the slowest one. It stays between 300 ms and a quarter of the timeout, so a shutdown
behaves as before. An acknowledgement counts for the whole timeout.

**Cost.** A drain bypasses the third silent peer in a row later.

**Test.** `TestSlowAcknowledgementsCauseFewCopies`.
