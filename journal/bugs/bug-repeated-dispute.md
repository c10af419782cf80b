# A restored node was suspended again at every start

Found by a model that tried to break the fix for [single peers' claims](bug-one-peer-closes-gates.md), which caused it.

**How it showed.** One of five nodes was restored, abstained for 32 blocks and voted again. Later it restarted with an intact disk while a peer was down, and the chain stalled with four nodes up.

**Cause.** The node kept its key, and with it a vote sequence below the one that its witnesses remembered. Only memory recorded that the lost votes were at decided heights.

**Fix.** When the abstention ends, the node's sequence skips to the remembered one, which the next log record stores. Values above 2^48 are not adopted, so a faulty peer cannot cause an overflow. It costs nothing.

**Test.** `TestOneWitnessKeepsAnOldDiskFromEveryHeightOfItsLostVotes` now restarts the node in a bare quorum.
