# Behind nginx, a `Pool` hung in a burst, waited for a failed node, or never connected

Found by a model that tested the clients with nginx 1.31. No release had these bugs in this form, since none worked through a plain `proxy_pass`.

| Symptom | Cause | Fix | Slowest transfer afterwards, one run |
| --- | --- | --- | --- |
| With an MTU of 1500, most of a burst of 2,000 had no answer after 21 s | nginx does not resume a blocked request body once it has the response's header. Loopback's large buffers had hidden that | A node reads a body of 16 KiB to 1 MiB before it responds. A `Pool` uses segments even if nginx does not buffer | 0.18 s |
| With one of six nodes paused or cut off behind a round-robin upstream, transfers took up to 23 s | The other segments' answers made the stream look healthy | A segment whose node is silent, unhealthy or gets nothing decided is resent by itself. After four such failures in a row, the stream's own rules apply | 1.13 s paused, 1.23 s cut off, 0.35 s in a rolling restart |
| No connection with `http2 on` | Only a proxy's `100 Continue` revealed it | A node never speaks HTTP/2, so that reveals a proxy too | 0.12 s |

**Cost.** A proxy that streams requests now also gets segments, which adds about 10 ms. The resend of a failed segment is outside the `Pool`'s budget. A finite body shares the node's 32 slots for large uploads. A node of release 4 still loses a burst behind nginx.

**Test.** `TestFiniteStreamIsReadBeforeItsResponseHeader`, `TestSegmentOfAFailedNodeIsResentByItself` and `TestPoolConnectsThroughAProxyThatSpeaksHTTP2`.
