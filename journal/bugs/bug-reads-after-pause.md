# After a pause, most routes answered from the old state

Found by three models that tested consensus, the API and client histories.

**How it showed.** Requests that waited out a 4 s SIGSTOP got `pending` for an accepted transfer, 404 for its block, and 200 from `/readyz`,
`/v1/roster` and `/v1/network`.

**Cause.** Only ledger reads asked the engine. The other routes used the last health verdict, and ran before the supervisor replaced it. The
engine's clock also stood still while the machine was suspended.

**Fix.** A verdict carries the boot time from just before its evidence was read, and expires after 1.5 s. Every use of the health passes
that check: reads, submissions, heartbeats, the status and the metrics. The engine runs on the boot clock.

**Attempts and limits.** A stamp taken when the verdict is published would be wrong if the pause fell between the read and the publication.
No machine was suspended to test the change of clock.

**Cost.** One more system call for each request and two for each engine step. A supervisor that gets no CPU for 1.5 s now also ends the
waiting requests.

**Tests.** `TestNoRouteSkipsTheGateAfterAPause`, which takes its routes from the OpenAPI document.
