# One slow call made a replay move its backlog between generators

Found by a model in the records of 600 validators at 75,000 and 150,000 transfers/s.

**How it showed.** The network idled through much of the first 14 s, and the replay warned that about 500,000 transfers were moved away from a generator.

**Cause.** A call of over 500 ms moved all of that generator's rows to the others. Signing and sending those made their calls as slow.

**Fix.** The timeout grows by 40 µs for each row that is due or queued.

**Cost.** The rows of a generator that has really failed move that much later: about 0.15 s at 30,000 transfers/s.

**Test.** `TestSlowCallMovesNoBacklog` in `replay`.
