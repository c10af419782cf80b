# Thousands of concurrent TypeScript payouts failed on an idle network

Found by two models independently.

**Symptom.** Of 12,000 `payOnce` calls in one `Promise.all`, about 7,000 failed, and the first result came after 70 s.

**Cause.** Each call opened a connection, and its 1.5 s included the process's own queues. Each timeout replaced a connection by another. Each call also read the first nonce, wrote a header and opened the store to sync it.

**Fix.** A client has 256 attempts in progress, whose timers start after the wait. The limit is on attempts, since calls that wait for a nonce could otherwise exclude the call that has it. Concurrent calls share the first nonce's read and the sync. All 12,000 were then accepted in 8.5 s on three cores (one run).

**Cost.** One client sends at most 256 requests in a round trip.

**Test.** "a burst of calls has a bounded number of requests in progress" and "concurrent calls on a new store read the first nonce once".
