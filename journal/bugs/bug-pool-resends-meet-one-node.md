# Behind a round-robin nginx, one cut-off node made transfers late

Found by a model that tested the clients with nginx.

**How it showed.** With one of five nodes partitioned, at 300 transfers/s, 8 of 15 partitions had transfers that took 2.0 to 3.3 s and 5 to 10 sends.

**Cause.** A failed segment's transfers were resent in one request, after 250 ms. That is about the period of a round robin over five nodes, so the same node could get them each time.

**Fix.** Once two segments with a transfer have failed, each further resend goes into two consecutive segments, which a round robin gives to different nodes. Both count as sends,
so no refusal of one can be taken for that of the transfer. The next pair follows only when both have failed.

**Result.** In 15 partitions with the same script, no transfer took over 2 s, and the slowest took 1.19 s. The previous code, on the same cores, had 66 late transfers in 5 partitions, up to 3.02 s. In 5 pauses the slowest now took 0.92 s.

**Cost.** One more send for each such resend, only while the transfer is under 2 s old and the network is not late as a whole.

**Test.** `TestResendsThroughAProxyAvoidAPausedNode`.
