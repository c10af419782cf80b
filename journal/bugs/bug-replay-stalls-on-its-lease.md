# `replay` stopped sending for a second while it rewrote its lease

Found by `scripts/faults/soak.py`, which failed P3 with 476 late transfers, 54 s after its heal.

**Symptom.** The nodes accepted a block every 250 ms throughout, but `sent_unix_ms` had a hole of 1.1 s. The transfers that were due first in that hole became overdue on their way, joined a backlog of 860,000, and took up to 69 s. An earlier run had such a hole too, which we wrongly put down to a busy disk.

**Cause.** The lease lists the unanswered transfers, and is rewritten once it has twice as many. That was the moment of the hole. The goroutine that plans the rows sorted 860,000 of them, synced the height record and wrote 27 MB, which took longer than its lookahead of 1 s.

**Fix.** That goroutine only collects the rows. Another sorts them, records the height and writes the new files. The first then appends what it has planned meanwhile, and renames them.

Rewriting less often would only have moved the hole.

**Cost.** None measured.

**Test.** `TestRowsAreSentAndStayListedWhileTheLeaseIsRewritten` holds up the rewrite with the directory's lock.
