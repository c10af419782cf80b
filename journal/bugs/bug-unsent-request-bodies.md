# Requests without their announced body blocked other connections

Suspected by a model that tested the node, and reproduced by another.

**Symptom.** After 4,500 `GET` requests with a `Content-Length` and no body, another client's request took 9.5 s. So it did after chunked requests, `OPTIONS *`, and
`POST` requests that the node refuses before it reads them.

**Cause.** Before it sends a response, net/http reads the rest of the request's body, for up to the read timeout of 10 s. The connection counted as busy meanwhile, so a new one could not replace it.

**Fix.** A connection counts as busy only while a handler runs, and not at all during a request with a body that no handler reads.

**Result.** The other client's request takes 0.2 to 0.9 s. It takes 2.4 to 3.5 s if the 4,500 requests have costly handlers or queue for a slot, as those for the status, blocks,
account pages and large uploads do. 4,500 status requests without a body also delay it by 2.5 s.

**Cost.** At the limit on connections, a new one can also replace a `GET` with a body, or a client that has not read the end of its response for 250 ms.
Uploads over 4 KiB still count as busy for the 2 s in which they queue for a slot.

**Test.** `TestRequestsWithoutTheirAnnouncedBodyMakeWayForAConnection`.

**The remaining delay** is mostly garbage collection, and breaks no promise. In six bursts of 4,500 status requests, the next client connected at once and got 200 after 1.5 to 2.2 s, while the node used 3.1 to 4.4 s of CPU time.
Three of them were counted: each had 53 to 59 garbage collections, with 36 MB of stacks against the 16 MiB that `computeMemoryLimit` allows. With `GOMEMLIMIT=1GiB`, three bursts had 2 to 7 collections and a delay of at most 0.4 s.
With the default limit, a concurrent replay of 200 transfers/s took at most 0.63 s for each, and the API states no latency for reads.
