# An MTU of 1,500

**Question.** The measurements on many machines use an MTU of 60,000, where a chunk is two packets and TCP's initial window holds a whole block. What does an ordinary network cost?

**Method.** 24 validators on six pinned cores of a Xeon, in three network namespaces. The kernel had no `netem`, so a small program forwarded packets between three TUN devices, with round trips of 30, 50 and 70 ms,
no loss and no limit on the rate. Traffic within a site used loopback, so only the streams between sites and to the client had the MTU. No run was audited. The sites' trees have two machines each.

Each cell is the p99 in ms of the first half second of a step from idle to 30,000 transfers/s, in three alternating runs. The second step followed a few seconds after the first, on the same network.

| MTU and congestion control | First step | Second step |
| --- | --- | --- |
| 60,000, BBR | 389, 504, 486 | 291, 310, 307 |
| 1,500, BBR | 494, 492, 514 | 312, 329, 341 |
| 1,500, CUBIC | 691, 533, 703 | 602, 526, 556 |
| The same with `tcp_slow_start_after_idle=0` | 726, 601, 580 | 295, 351, 319 |

From the second second on, all had a p99 of 286 to 368. Over 12 s, one run each, 30,000/s took 203/333 (p50/p99) at 60,000, 218/348 with BBR at 1,500, and 199/313 with CUBIC. At 5,000/s all three were within 5 ms of 97/145.
The validators' CPU time did not differ. No datagram was fragmented: the largest has 1,390 bytes.

At 50,000/s the client's two cores, which also ran the forwarder, were the limit. With CUBIC the first half second of two steps had a p99 of 878 and 1,115.

**Decision.** No change of the code. CUBIC's slow start after an idle time costs about 250 ms once, and a sysctl removes that. Padding idle streams to keep their windows open would cost bytes all the time.
Choosing BBR for each socket needs a kernel module that may be missing.

**Not measured.** A site's own trees at this MTU, the cost of 40 times as many packets in a tunnel, and loss.
