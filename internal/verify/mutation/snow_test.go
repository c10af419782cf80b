//go:build mutation

package mutation

// ownedBallotBugs are the traps of locking a block without a ballot of votes.
var ownedBallotBugs = []plantedBug{
	{
		"owned: adopting a ballot-0 lock without its block", "protocol/snow/decision.go",
		"choice.isAfter(d.highestLock) && isOpenBallot", "choice.isAfter(d.highestLock)",
		"protocol/engine", "TestScripts/owned_lock_needs_block", "block B parent=base",
	},
	{
		"owned: locking ballot 0 after a vote above it", "protocol/snow/decision.go",
		" && !d.vote.isAfter(d.highestLock) {", " {",
		"protocol/engine", "TestScripts/owned_after_open_vote", "lock 0:A",
	},
	{
		"owned: not taking a late owned child as a known lock", "protocol/snow/decision.go",
		"isOwned && d.firstOpenBallot > 0", "isOwned && !d.vote.IsSet() && d.firstOpenBallot > 0",
		"protocol/engine", "TestScripts/owned_after_open_vote", "prefer=B vote=1:B",
	},
	{
		"owned: honoring the flag at a version-1 height", "protocol/snow/decision.go",
		"isOwned && d.firstOpenBallot > 0", "isOwned",
		"protocol/engine", "TestScripts/owned_not_under_version1", "lock 0:A",
	},
	{
		"owned: not spreading a ballot-0 lock at a version-1 height", "protocol/snow/decision.go",
		"choice.isAfter(d.highestLock) && isOpenBallot", "choice.isAfter(d.highestLock) && choice.Ballot > 0",
		"protocol/engine", "TestScripts/owned_not_under_version1", "highest=0:B",
	},
	{
		"owned: marking a child after a restart", "protocol/propose/proposer.go",
		" && header.SuccessorProcess == p.step.Process", "",
		"protocol/engine", "TestScripts/owned_by_process", "own2 parent=A owned=true",
	},
	{
		"owned: marking a second child after the first was invalid", "protocol/propose/proposer.go",
		" && parent.Height >= p.ownedHeight", "",
		"protocol/propose", "TestProcessMarksOneChildOfAParent", "second child",
	},
	{
		"owned: marking a racing block", "protocol/propose/proposer.go",
		"if !p.isRacing() {", "if true {",
		"protocol/engine", "TestRacingBlockIsNotOwned", "owned=true",
	},
	{
		"owned: voting for a rival while the owned child is verified", "protocol/consensus/advance.go",
		"awaitsOwnedChild && !parent", "awaitsOwnedChild && false && !parent",
		"protocol/engine", "TestScripts/owned_awaits_verification", "vote 1:B",
	},
	{
		"rollback: dropping a lock on a block that is now invalid", "protocol/snow/decision.go",
		"{ d.rejectedChoice = Choice{0, id} }", "{ d.rejectedChoice, d.highestLock = Choice{0, id}, Choice{} }",
		"protocol/engine", "TestScripts/rollback_keeps_lock", "vote 1:B",
	},
	{
		"rollback: obeying a lock that a quorum rejects", "protocol/snow/decision.go",
		"candidate.kind == rejected && candidate.backers.Count() >= quorumSize", "false",
		"protocol/engine", "TestScripts/rollback_keeps_lock", "p1 p2 p3: prefer=B",
	},
}

// evidenceBugs each bias the sampled test.
var evidenceBugs = []plantedBug{
	{
		"adopting a lock from a query", "protocol/poll/answer.go",
		"p.step.Parameters.Evidence == chain.CountedEvidence", "true",
		"protocol/engine", "TestScripts/query_carries_no_lock", "lock 2:B",
	},
	{
		"sending vote states in a query", "protocol/poll/poller.go",
		"p.step.Parameters.Evidence == chain.CountedEvidence", "true",
		"protocol/engine", "TestScripts/query_carries_no_lock", "vote states in queries",
	},
	{
		"pooling the tallies that happen to arrive", "protocol/snow/pooled.go",
		"index := t.findPeer(slot)\n\tif index < 0 ||", "t.addRound([]roster.Slot{slot})\n\tindex := t.findPeer(slot)\n\tif index < 0 ||",
		"protocol/snow", "TestTwoRoundsDecide", "happen to arrive",
	},
	{
		"merging the votes of rival children in the tree", "protocol/aggregate/aggregate.go",
		"return child.id == id }", "return true }",
		"protocol/aggregate", "TestEveryValidatorLocksExactlyWhenAQuorumHasVoted", "Not equal",
	},
	{
		"drawing a second first round", "protocol/snow/decision.go",
		"!d.test.isStarted {", "true {",
		"protocol/snow", "TestValidatorHasOneFirstRound", "Not equal",
	},
	{
		"reporting a new first round after a restart", "protocol/snow/decision.go",
		"if d.isRestored {", "if false {",
		"protocol/snow", "TestPooledErrorRate/the_peers_keep_restarting", "is not less than",
	},
	{
		"weighing a sample against one backer too few", "protocol/snow/tally.go",
		"max(quorumSize-1, 1)", "max(quorumSize-2, 1)",
		"protocol/snow", "TestFactorsHaveAMean", "in a roster of",
	},
}

// staggerBugs each break a rule of early and staggered rounds.
var staggerBugs = []plantedBug{
	{
		"stagger: asking other peers after an early round has expired", "protocol/poll/early.go",
		"slots: early.draw.Slots,", "slots: p.peers.DrawUniform(len(early.draw.Slots)).Slots,",
		"protocol/poll", "TestLateBlockIsAskedOfTheSamePeers", "a second draw",
	},
	{
		"stagger: reading the population size when the block arrives", "protocol/consensus/conflict_set.go",
		"voteState := c.tree.findPreferredDecision(height).GetVoteState()",
		"voteState := c.tree.findPreferredDecision(height).GetVoteState(); voteState.LockTally.PopulationSize = uint16(c.state.Roster.GetSize(height))",
		"protocol/poll", "TestEarlyDrawKeepsItsPopulationSize", "the population of the draw",
	},
	{
		"stagger: drawing early from the roster of an earlier epoch", "protocol/consensus/conflict_set.go",
		" && tip.GetHeader().Epoch == c.state.Epoch", "",
		"protocol/poll", "TestNoEarlyDrawPrecedesTheRosterOfANewEpoch", "from the old roster",
	},
	{
		"stagger: drawing early above the horizon", "protocol/peers/draw.go",
		"if height > d.horizon {", "if false {",
		"protocol/peers", "TestDrawIsEmptyAboveTheHorizon", "above the horizon",
	},
	{
		"stagger: combining a peer's tallies of two heights", "protocol/consensus/conflict_set.go",
		"decision.Observe(slot, &branch.VoteStates[i])",
		"voteState, other := branch.VoteStates[i], branch.VoteStates[(i+1)%len(branch.VoteStates)].LockTally; " +
			"voteState.LockTally.Size += other.Size; voteState.LockTally.BackerCount += other.BackerCount; decision.Observe(slot, &voteState)",
		"protocol/poll", "TestPoolingNeedsTwelveOfTwentyTallies", "decided on eleven draws",
	},
	{
		"stagger: omitting the pooled peers that have not answered", "protocol/snow/pooled.go",
		"factors[i] = hedge(w.absence, factors[i])", "factors[i] = max(hedge(w.absence, factors[i]), 0)",
		"protocol/poll", "TestPoolingNeedsTwelveOfTwentyTallies", "decided on eleven draws",
	},
	{
		"stagger: pooling the validator's own tally", "protocol/peers/turns.go",
		" || v.IsSelf(member.Slot):", ":",
		"protocol/peers", "TestTurnsDivideEachSiteEvenly", "the other samplers",
	},
	{
		"stagger: starting a test with a round of any size", "protocol/consensus/conflict_set.go",
		" || !startsTests && !parent.decision.GetProgress().HasFirstRound", "",
		"protocol/poll", "TestRoundThatStartsNoTest", "whether a test was started",
	},
	{
		"stagger: taking turns by slot", "protocol/peers/turns.go",
		"turn.includes(slices.IndexFunc(v.topology.LocalSite, func(member relay.Member) bool { return v.IsSelf(member.Slot) }))",
		"turn.includes(int(v.selfSlot)) && !slices.Contains([]relay.Member{}, relay.Member{})",
		"protocol/peers", "TestTurnsDivideEachSiteEvenly", "uneven turns",
	},
}
