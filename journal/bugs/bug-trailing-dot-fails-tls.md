# A host name with a trailing dot failed TLS in Python and Node.js

A model that tested release 4's access control found it.

**Symptom.** With `pay.test.` in the hosts file, httpx and `fetch` got the TLS alert `decode error` from the node's own URL. curl and Go worked.

**Cause.** Those two send the dot in the server name, which RFC 6066 forbids and Go's TLS server refuses.

**Fix.** A node's HTTPS URL and its certificate omit the dot. Peer addresses and plain URLs keep it.

**Cost.** A client's resolver may try its search domains for that name. A URL that a user writes with the dot still fails in those two.

**Test.** `TestHostNameOfATLSURLHasNoTrailingDot`. On real processes, all three clients then got 200.
