# Where the time goes

**Question.** Every validator now verifies every signature, and that mode has never run on the [full network](full-network-runs.md). At 5,000/s, at 30,000/s and at the first rate that fails, are its machines
busy, waiting, or held up by a few? One machine cannot run 2,000 validators, and has neither stolen time nor tunnels. The answer sets the order of the work on speed.
