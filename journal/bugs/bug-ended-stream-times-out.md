# A stream ended 60 s after its request, with answers due

Found by a model that tested the API. Release 2 has it too.

**Symptom.** In a stall, a transfer stream whose request had ended was cut at 60 s without its answer, unless the body lacked its final newline.

**Cause.** At the end of a body, net/http clears the read deadline and starts a read that detects a disconnect. `readInput` then set the idle deadline again, and that read's timeout canceled the request.

**Fix.** `readInput` clears the deadline at EOF. No interruption is lost, since the handler's deferred one follows the reader's end. On real processes, the answer arrived after a partition of 65 s.

**Cost.** Such a stream keeps its slot while an answer is due. A disconnect or a heartbeat's write timeout still ends it, and busy streams still take turns at the limit.

**Test.** `TestEndedStreamAwaitsItsAnswerBeyondTheIdleTimeout`, which also covers a client that stops reading.
