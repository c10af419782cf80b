# Reads outlasted their clients, and their slots

Found by a model, by reading, and reproduced in virtual time.

**Symptom.** A block read whose client had left [retried a busy holder](bug-concurrent-streams-exceed-holder-limit.md) for up to 25 s. It had already given up its slot, so a client that closed each connection at once could start any number of reads.

**Cause.** The node's reads had no context. The slot ended with the request's context, and not with its handler. After that context had ended, the answer was also encoded outside the budget.

**Fix.** A read stops its retries once its caller has ended. A download in progress completes, so that a repeated read finds it in the cache. A slot lasts until the handler returns.

**Cost.** A statement's read of a block retries for the statement's 10 s, instead of 25 s.

**Tests.** `TestReadStopsRetryingABusyHolderOnceItsCallerHasLeft`, `TestReadKeepsItsSlotAfterItsClientHasLeft`.
