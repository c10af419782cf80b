# A TypeScript call never ended if the process's first connection was closed at once

**Found by** a tester (a model), with a TCP proxy in front of a dead node. Release 4 has it too.

**Symptom.** The call ignored `timeoutMs`, and never tried the next endpoint. A script exited silently with status 13.

**Cause.** undici 6 waits for its HTTP parser to compile before it listens to the first sockets, so it missed the close, and the request stayed queued. It obeys an `AbortSignal` only once a request has a connection.

**Fix.** An attempt ends at its own timeout, whatever undici does, and the next one opens another connection. `close()` no longer waits for the sockets' close events, one of which had already passed.

Another tester (a model) found that the first version ended the process with an unhandled rejection if `request` threw at once, as for an invalid URL.

**Cost.** That first attempt takes its 1.5 s.

**Tests.** "a call and close() end although the first connection closes before undici has its parser", and "an endpoint that is no valid URL leaves no unhandled rejection".
