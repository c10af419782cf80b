# Connections that sent one byte kept new nodes from syncing

Found by a model that tested clients and guards.

**Symptom.** With 2,500 such connections at each peer port, `add` failed: no peer answered within 5 s.

**Cause.** A connection that had sent anything kept its slot for 1 s. So only 256 a second left the kernel's accept queue, in which real peers waited too.

**Fix.** While more than four in five handshakes fail, every grace period is 50 ms. The busiest address still loses its connections first.

**Attempts and alternatives.** Ending the grace period of an address that holds half of the table would hit real bursts, since one host runs hundreds of validators. Testing for a complete TLS hello would fail against a replayed one.

**Cost.** During such a flood, a peer at the flooding address has 50 ms for its handshake.

**Tests.** `TestGracePeriodIsShortOnlyWhileHandshakesFail`.
