# `fault heal` did not end the waits of a narrow link

Found by a model that tested the core.

**Symptom.** One of five nodes had `fault slow --rate 0.1` for 13 s. After the heal another node was killed, and a transfer took 3.6 to 4.6 s. After a partition it took 0.3 s.

**Cause.** Each stream had reserved its next window behind all others, and slept until then. The heal was noticed only between windows, so the node's state sync waited for seconds.

**Fix.** Replacing a link wakes every stream that waits for it.

**Cost.** None.

**Test.** `TestHealEndsTheWaitForANarrowLink`.
