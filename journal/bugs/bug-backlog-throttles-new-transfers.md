# After a long stall, a Pool's refused backlog held back its new transfers

Found by `soak.py`, at its full stall of five minutes.

## How it showed

In the 7 s after the heal, 10,856 new transfers took over 2 s, and about 1,000 of them 60 to 108 s. From then on they took 0.4 s, beside the same
backlog. A stall of 50 s showed it too: 402 late, up to 17 s.

## Cause

The nodes were full of overdue transfers, and refused further ones, while they kept room for new ones. The Pool applied each such 429 to all its
sends: 200 ms of silence, and then a window that grows from four. New transfers waited 0.9 s in the Pool. Those that turned 1 s old joined the end of
the backlog.

We first blamed saturated cores, since the first failure came on an overloaded machine. Recording the time of each send showed the wait in the client.

## Fix

A 429 for an old transfer limits only old ones. The limit that a stall left on new ones ends when the node reports that it serves. After a stall of 50
s, the slowest new transfer then took 1,247 ms.

## Cost

An overloaded node refuses a few more sends, since each class probes by itself.

## Test

`TestRefusedBacklogDoesNotThrottleNewTransfers` and `TestThrottleOfAStallEndsWithTheStall`.
