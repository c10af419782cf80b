# The SDKs never reached some live endpoints

**Found by** a tester (a model), on real processes. The two in Python came with the change from httpx to httpcore, and were never released.

| Symptom | Cause | Fix | Test |
| --- | --- | --- | --- |
| Python failed every call to a name whose first address was silent | That address took the whole attempt's time | Each address gets a share of it | `test_silent_first_address_of_a_name_is_skipped` |
| nginx refused every Python call to `http://[::1]:18080` | httpcore's `Host` header lacks the brackets | The client sets that header | `test_host_header_has_the_brackets_of_an_ipv6_address` |
| TypeScript never connected if that took 3 s | The connection's timeout stayed at 1.5 s while the attempts' doubled | It follows the attempt's | "a connection that takes longer than the first attempt succeeds" |
| After that fix, Node.js exited up to 40 s after `close()` | undici ends only connected sockets | `close()` ends the others | "close() ends a socket that is still connecting" |

**Cost.** TypeScript no longer resumes a TLS session on a new connection, since undici ties that cache to a fixed timeout.
