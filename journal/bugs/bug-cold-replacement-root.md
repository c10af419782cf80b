# A failed root of the relay got a healthy proposer demoted

Found by a model that traced a paused fifth at 35,000 transfers/s in the simulator.

**How it showed.** One site lacked a block for 600 to 800 ms. Its backup demoted the proposer, and the slowest transfer took 2.1 s.

**Cause.** The root's replacement had no open stream to the other sites. The handshake outlasted the timeout of the acknowledgement, so healthy roots were replaced too, by further machines without a stream.

**Fix.** The roots of the other trees replace a root first, and all roots keep their streams to each other open. [The measurements](../slow-validators.md) show the gain.

**Cost.** A root keeps about 36 streams open in a network of three sites, instead of 6 to 12.

**Test.** `TestReplacementsOfARootHaveOpenStreamsBetweenTheSites` in `relay`.
