# What the proofs cost the main path

Labels, ancestry, the archive set, references and positions all touch a transfer's path or a node's start. This compares release 3 (`6d35e26`) with `56ad41b`, alternately,
on an idle 32-core AMD EPYC machine without AVX-512 IFMA: `scripts/measure-load.sh BINARY 30 5000 15`. Every run's audit passed.

| | Release 3 | With the proofs |
| --- | --- | --- |
| CPU of one validator for a transfer, µs | 23.5, 19.6, 20.1 | 20.5, 20.1, 20.1 |
| The same, as a share of one `crypto/ed25519` verification timed in that run | 0.324, 0.310, 0.317 | 0.320, 0.335, 0.331 |
| p50, ms | 181, 183, 181 | 182, 171, 172 |
| p99, ms | 269, 272, 272 | 269, 244, 252 |
| Peak memory, MiB | 148, 144, 148 | 150, 152, 152 |

The CPU cost is between nothing and 4%, depending on the row, and memory rises by about 4 MiB. No change was meant to lower the latency, and the cause of the two faster runs is unknown.
The runs end before the first snapshot, and generated load has no references, so neither is covered. Each mechanism's entry has its own costs.
