# `audit` could not explain the backlog of a long stall

Found by `soak.py` at its full size.

**Symptom.** After a stall of five minutes at 5,000 transfers/s, the audit exited 3 with 31,652 unexplained answers, although the backlog was answered steadily and every transfer that P3 covers was in time.

**Cause.** A transfer of a backlog got 30 s plus the time that it had waited before the fault ended. That presumes that the newest go first. A `Pool` sends each account's backlog in nonce order, so the transfers from the end of the stall wait for all the others.

**Fix.** An answered transfer gets the limit of its fault's oldest transfer, if it was answered at most 2 s after an older one. Pending transfers, and those without older ones, keep their own limit.

Sending the newest first from the `Pool` was rejected: it would reorder an account's payments, and run into the limit on nonce gaps.

**Cost.** The audit keeps one record for each second of a fault in which transfers were sent.

**Test.** `TestBacklogInNonceOrder`. `TestShortFaultDoesNotExcuseLongWait` is unchanged.
