# The dashboard served another site's requests over plain HTTP

Found by a model that tested the documented guards, with Chromium.

**Symptom.** A page of another origin got 200 from `/api/transfer` when the dashboard was reached by an `--allow-host` name. It could not read the answer.

**Cause.** The guard read only `Sec-Fetch-Site`, which browsers omit for a plain HTTP address that is not loopback.

**Fix.** Without that header, a request for data is refused if its `Origin` or `Referer` names another host. The page's own files are left out, because a module script names its origin, and a proxy may rewrite `Host`.

A request with none of the three headers looks like one from `curl` or Prometheus. Requiring a header of our own would break those.

**Cost.** None measured.

**Test.** `TestOtherOriginIsRefusedWithoutFetchMetadata`.
