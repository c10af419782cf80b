# A racer that could not relay ignored demotion notices

Found in the simulator, by the model that fixed [the relay's roots](bug-relay-roots.md). With all three racers unable to relay, a transfer that entered through them took 5.5 s, in 1 of 60 seeds.

**Cause.** A notice counts as outdated once the tip is past its height. Such a racer's tip is its own chain, which reaches nobody. So it never learned of the new racer, and sent its transfers only to the other sick ones.

**Fix.** A node that cannot relay compares a notice with its decided height. No cost. The same story now misses 2 s in 1 of 200 seeds, at 2.2 s.

**Test.** `TestOwnUnrelayedBlocksDoNotOutdateANotice`.

## The remaining late seeds

A new block encoding changed the simulator's timing, and moved one of the late runs onto a seed of `TestRacersThatAllCannotRelayMakeRoom`. Its trace showed
the cause. A backup demoted a racer only at its own second height in a row, and two backups took turns, at 600 ms a height. A block of any backup of the term
now counts. Before, 4 of 600 seeds missed 2 s, at up to 2,299 ms. Afterwards none of 1,000 did, and the slowest took 1,686 ms. None of 2,000 fresh seeds did either.
