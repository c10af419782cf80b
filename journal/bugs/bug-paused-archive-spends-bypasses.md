# Look-ups that only a paused archive could answer delayed the others

Found by a model that tested [the windows of look-ups](bug-lookup-burst-collapses.md), on real processes. The fix was checked only in virtual time.

**Symptom.** Beside a paused only archive and 10 look-ups a second that only it could answer, about 3% of those that live peers could answer took 2.01 s. With fewer of the latter, nine of ten did.

**Cause.** All look-ups shared one budget for asking other peers while an archive is pending. Those that found nothing spent it, and the others then waited for the archive's timeout.

**Fix.** The shared budget is gone. A look-up asks a peer whose last report covers some of its heights that nobody has searched yet. Each other peer is asked four times a second at most.

**Cost.** Beside a slow archive, a look-up also asks the peers that hold more than this node and the earlier ones. Each peer's window still bounds the streams.

**Test.** `TestLookupsThatOnlyAPausedArchiveCanAnswerDoNotDelayOthers`.
