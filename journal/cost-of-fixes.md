# What the fixes after release 2 cost

`scripts/measure-load.sh BINARY 30 5000 20` on an otherwise idle 32-core AMD EPYC virtual machine, with the two builds alternating, three runs each.
Every audit passed.

| Build | Conflict-free p99, ms | CPU for each transfer and validator, µs | Received, KB/s | Context switches a second | Peak MiB |
| --- | --- | --- | --- | --- | --- |
| 4569525 (release 2) | 265, 259, 255 | 18.6, 16.7, 17.0 | 742 | 527 to 529 | 139 to 141 |
| a41387e | 257, 266, 268 | 21.0, 18.9, 17.9 | 780 to 787 | 681 to 689 | 141 to 144 |

The median CPU time rose by 11%, and the latency by no more than its spread. The rise was not traced to single fixes.
The peak counts the accounts in both builds, but the nodes of a machine used to share those 38 MiB and no longer do.
