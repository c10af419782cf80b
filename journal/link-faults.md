# Slow links and partial cuts without root

Operators need to rehearse a sick link. `tc netem` and firewall rules need root, do not exist on macOS, and affect every node of a machine.

| Option | Why not |
| --- | --- |
| A proxy process for each node | Changes the node's addresses, and costs a wake-up for each packet even without a fault |
| More bits in each datagram's partition side | Expresses symmetric cuts only, and both ends must be told |
| The selected node filters and shapes both directions of its own traffic | Chosen. One control file changes, a heal has one target, and a healthy node pays one atomic load for each packet. |

Dropping bytes from a TCP stream is impossible above the kernel, and dropping whole blocks with the packet loss rate would be far too kind to a
400 KiB block. So a stream draws a loss for each segment, and stalls as TCP would. The model has no congestion window, and the stalls are constants that were not fitted to a real link.

A stream reserves the emulated rate ten segments at a time. Reserving a whole block at once would drop every datagram for the next three seconds at 1 Mbit/s.

These faults are not partitions in the event log. `audit` would otherwise expect the selected nodes to stall. It counts them among the fifth that is not up.

## The rules in detail, at `f21ef4da`

### Emulation on one machine

`up --site-rtt` makes each node hold what it receives from another site for half the round trip.
Connection set-up is not delayed, so the first block or call on a new stream is two round trips faster
than on a real link.

`fault partition` gives nodes a partition side, which every datagram and frame carries. A node silently
drops traffic from another side, and a call across the cut runs into its timeout.

`fault slow` and the one-way and partial forms of `fault partition` are emulated by the selected node alone, so they need no root and work on any number of hosts.

| Setting | Datagrams | Streams |
| --- | --- | --- |
| `--delay` | Held in each direction | The same |
| `--loss` | Dropped at random in each direction | Each loss of a segment stalls its stream, for 50 ms and then for 200 ms, doubling. The sixth in a row closes it. |
| `--rate` | Queued, and dropped if they would wait over 200 ms | They share the rate with the datagrams |
| A cut | Dropped | Blocks and calls in that direction are dropped |
