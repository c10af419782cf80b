# A paused proposer activated a rule version that was given up

Found by the model that made the first fix, which left it open.

**Symptom.** With half of the nodes paused, `rules activate 3` and its withdrawal both failed. Version 3 came into force when the nodes resumed.

**Wrong guess.** [The first fix](bug-withdrawn-rule-version.md) blamed an undecided block. But the block's time was that of the resume, 8 s after the last request.

**Cause.** The requests had waited in the paused proposer's socket, and their lifetime began when it read them.

**Fix.** A proposer takes an activation only after one node has repeated it for 200 ms. Buffered requests arrive together.

**Cost.** An activation takes about 300 ms longer.

**Still open.** A request in an undecided block takes effect with that block. Voiding it would change how released nodes execute the chain. No command claims otherwise: the withdrawal exits with status 1 during the stall, and then says that the version is in force.

**Why no fix exists.** During a stall, a silent node may already have accepted that block, and the next one under the new version. The nodes that the withdrawal reaches cannot tell this from a block that nobody has accepted. If they dropped the block or executed it differently, their chain could contradict that node's answers. A delay between request and effect would leave room for a withdrawal, but is itself a new rule version, whose activation has this limit.

**Tests.** `TestActivationIsProposedOnlyWhileItsRequestIsRepeated`, and the expected failure `TestWithdrawalVoidsARequestInAnUndecidedBlock`.
