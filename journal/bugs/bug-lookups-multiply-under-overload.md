# Look-ups at peers multiplied under overload

Found by `scripts/faults/features.py --rate 19000 --seed 31`: 20 validators on three cores keep 8 MiB of history each, and a resumed trace repeats thousands of pruned transfers. The goodput fell to a quarter for five minutes.

**Cause.** A look-up asked a further peer every 150 ms. Once the archives took longer than that, each asked up to nine, and all but three searched in vain. A cancelled call closes its stream, so TLS handshakes took 20% of the CPU time.
The slow archives also counted as failed, so later look-ups asked the six other peers first.

**Fix.** The wait is three times the longest recent answer, from 150 ms to 1 s. A peer that supplies a use loses its penalty.

**Measured.** From second 61 to 122 of that run, the network accepted 15,700 transfers/s instead of 4,300. That is one run each, and the second had a quieter machine and no TypeScript client.
It still stayed below the offered rate: look-ups share the cores with consensus, and their budget is for each process, not for a machine.

**Test.** `TestSlowAnswersCauseNoFurtherCallsOnceOneHasArrived`.
