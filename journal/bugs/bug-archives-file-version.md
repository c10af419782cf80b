# An `archives` file of another version was overwritten

Found by a model that followed other testers' leads.

**Symptom and cause.** A node logged every error of that file as a warning, started, and replaced it, although the docs promise a refusal for other format versions.

**Fix.** Another version stops the start before anything is written. An unreadable file is still replaced, since peers supply its names. It costs nothing.

**Test.** `TestArchiveFileOfAnotherVersionStopsTheStart`.
