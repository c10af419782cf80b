# Reserving a validator's heap

**Problem.** On 150 one-core virtual machines, a step from idle to 50,000 transfers/s collapsed in its first second, and page faults took 12% of each machine.
The first touch of a page there goes to the hypervisor, and costs about ten times what it does on the development machine. An idle validator has 25 MiB, a loaded one about 100,
so four validators take 60,000 faults just when the load arrives. The runtime also returns heap whenever its goal falls, and faults it in again.

| Option | Verdict |
| --- | --- |
| A higher `GOGC`, or a ballast | Still grows under load. By the runtime's source, the collection that it forces every two minutes finds an idle heap nearly empty, and the scavenger then returns the rest. Not built |
| `GOGC=off` with the memory limit, and the heap touched at the start | Chosen. Every collection sees a full heap, so only the top 5% is ever returned |
| The same for every validator | 2,000 validators on one machine would take 320 GB. So the host passes each node's share of its memory, and small networks, as in tests, reserve nothing |

Four validators on three cores of an Intel Xeon, 1,000,000 accounts, a step from idle to 20,000 transfers/s. One run each, without the archive node:

| | Faults in the first 4 s | Faults/s after 12 s | Collections in 20 s | CPU | Private memory |
| --- | --- | --- | --- | --- | --- |
| Growing heap | 12,000 to 12,500 | 22 to 245 | 13 to 14 | 20% | 25 MiB idle, 88 loaded |
| Reserved | 580 to 630 | 24 to 158 | 3 to 4 | 20% | 165 MiB |
| Reserved, with huge pages (chosen) | 630 to 1,020 | 8 to 31 | 3 to 4 | 19% | 165 MiB |

The latency did not change on this machine, where a fault is cheap. On the 150 machines, the next build held the step to 50,000/s with a p99 of 671 ms, but it had many other changes too.

At first the heap was touched before the node served. On those machines that delayed a start by up to 0.9 s, and by 2.1 to 2.5 s when four validators of a core started together.
It now happens in the background, for a third of the time.
