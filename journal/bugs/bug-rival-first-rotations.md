# Two directories' first rotations blocked each other for good

A model that tested release 4's operator tools found it.

**Symptom.** Two operators each began the rotation of an upgrade from release 3. Every `credential` command then failed, and the shared credential stayed valid.

**Cause.** The legacy authority signs nothing, so each merge ignored the rival's policy, and hosts refused an equal version.

**Fix.** Under a legacy authority, a host's unsigned policy counts as a rival rotation, but gives no grant. A directory does not begin beside one without `--force`, and an existing tie gets a higher version.

**Cost.** None.

**Tests.** `TestRivalFirstRotationsEnd`.
