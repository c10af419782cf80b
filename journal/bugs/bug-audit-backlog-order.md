# `audit` could not explain the backlog of a long stall

Found by `soak.py` at its full size.

**Symptom.** After a stall of five minutes at 5,000 transfers/s, the audit exited 3 with 31,652 unexplained answers, although the backlog was answered steadily and every transfer that P3 covers was in time.

**Cause.** A transfer of a backlog got 30 s plus the time that it had waited before the fault ended. That presumes that the newest go first. A `Pool` sends each account's backlog in nonce order, so the transfers from the end of the stall wait for all the others.

**Fix.** An answered transfer gets the limit of its fault's oldest transfer, if it was answered at most 2 s after an older one. Pending transfers, and those without older ones, keep their own limit.

Sending the newest first from the `Pool` was rejected: it would reorder an account's payments, and run into the limit on nonce gaps.

**Cost.** The audit keeps one record for each second of a fault in which transfers were sent.

**Test.** `TestBacklogInNonceOrder`. `TestShortFaultDoesNotExcuseLongWait` is unchanged.

## Independent check

A model that had not written the change reviewed it.

- **The old limit was wrong.** It made two demands: a rate of answers, and newest first as their order. The documented order of a `Pool` contradicts the second.
- **The first fix also dropped the demand on the rate.** A network that answered none of the backlog for five minutes after that stall, and then all of it, passed. The old limit caught that.
- **Now** a transfer is excused only if, within its own limit, the fault got as many answers as it has transfers from that one on. So the times of the answers must meet the old limits in some order. The cases `after a silence` and `after too few answers` fail without this.
- **Still excused, by design:** a transfer that waits behind the backlog of another account. The audit does not compare accounts, which would need a record for each.
