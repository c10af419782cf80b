# A restart during the procedure for a lost operator file dropped TLS

A model that tested the fixes of access control found it.

**Symptom.** After the hosts rebooted with the new `credential.pem`, their nodes served plain HTTP, and `up` kept that.

**Cause.** The start overwrote the node's URL, the only evidence of its TLS.

**Fix.** A host does not start such a node under the first policy of `init`. The owner's `up` then switches TLS on, or off with `--api-tls=false`.

**Cost.** Those nodes stay down until that `up`.

**Tests.** `TestNewCredentialsAfterALostOperatorFileKeepTLS`.
