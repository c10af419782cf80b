# A resume from the trace without keys reported paid rows as rejected

A tester, which is a model, found it.

**How it showed.** A replay was finished from a copy of its trace with `to_key` appended. A later `--resume MANIFEST` read the original trace, exited 0, and wrote 20 of 40 paid rows as `nonce_conflict`.

**Cause.** A key changes a row's ID but not its nonce. The manifest still named the trace without keys, so the resume signed rivals of the paid rows.

**Fix.** Before its first send, a resume with added keys records that file's path and SHA-256 in the manifest. Later resumes read that file and refuse any other.

**Cost.** The manifest gains the optional field `keyed_trace_sha256`. The copy with keys must be kept, and cannot gain further keys.

**What is left.** A new `--keep-nonces` replay has no such manifest. Without keys after one with keys, it reports the paid rows as lost and exits 1.

**Test.** `TestResumeKeepsTheTraceWithAddedReceiverKeys`.
