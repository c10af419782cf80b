package consensus

import (
	"time"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/chain/roster"
	"rowena.example/snownet/internal/protocol/message"
	"rowena.example/snownet/internal/protocol/snow"
)

// ConflictSet describes an undecided height of the preferred chain at which the node holds a block.
type ConflictSet struct {
	Parent chain.Hash
	Height uint64
	// ParentInterval is the time between blocks that the parent advertises.
	ParentInterval time.Duration
	snow.Progress
	// ChildCount is the number of held blocks. IsOwned says that the only one is the owned child.
	ChildCount int
	IsOwned    bool
	// IsUrgentCounted says that sets name a quorum of lockers here and at UrgentHeight. It is set only for Policy.GetShortcutTime.
	IsUrgentCounted bool
	// UrgentHeight is the lowest height from Height up that somebody waits for, or 0.
	UrgentHeight uint64
	// ArrivedAt is when the first block came, and LockedAt when this validator last locked one, or 0.
	ArrivedAt, LockedAt time.Duration
}

func (c *Chain) describeConflictSet(parent *Node) (conflictSet ConflictSet, isHeld bool) {
	conflictSet = ConflictSet{Parent: parent.ID, Height: parent.Height + 1, UrgentHeight: c.findUrgentHeight(parent.Height + 1)}
	conflictSet.ParentInterval = time.Duration(parent.GetHeader().IntervalMs) * time.Millisecond
	for _, node := range c.tree.undecided {
		if node.Height != conflictSet.Height || node.Block.Parent != parent.ID {
			continue
		}
		if conflictSet.ChildCount++; conflictSet.ChildCount == 1 {
			conflictSet.ArrivedAt = node.ArrivedAt
		}
		conflictSet.IsOwned, conflictSet.LockedAt = conflictSet.ChildCount == 1 && c.isOwnedChild(parent, node), max(conflictSet.LockedAt, node.lockedAt)
	}
	if conflictSet.ChildCount > 0 {
		conflictSet.Progress = parent.decision.GetProgress()
	}
	return conflictSet, conflictSet.ChildCount > 0 && conflictSet.Height <= c.GetHorizon()
}

// AppendConflictSets appends the conflict sets, lowest first.
func (c *Chain) AppendConflictSets(conflictSets []ConflictSet) []ConflictSet {
	for _, parent := range c.tree.preferred {
		if conflictSet, isHeld := c.describeConflictSet(parent); isHeld {
			conflictSets = append(conflictSets, conflictSet)
		}
	}
	return conflictSets
}

// DescribeNextConflictSet describes the height after the tip, if the node holds no block at it. isKnown also
// says that the durable state has its roster, which it does not for an epoch whose first block is not yet synced.
func (c *Chain) DescribeNextConflictSet() (conflictSet ConflictSet, isKnown bool) {
	tip := c.GetTip()
	conflictSet, _ = c.describeConflictSet(tip)
	conflictSet.Progress = tip.decision.GetProgress()
	return conflictSet, conflictSet.ChildCount == 0 && conflictSet.Height <= c.GetHorizon() && tip.GetHeader().Epoch == c.state.Epoch
}

// ListDecidedWithoutFirstRound returns the decided heights from firstHeight up at which the validator has locked, but drawn no sample.
func (c *Chain) ListDecidedWithoutFirstRound(firstHeight uint64) (conflictSets []*ConflictSet) {
	for height := firstHeight; height <= c.tree.root.Height; height++ {
		if node := c.tree.findDecided(height); node != nil {
			if progress := node.parentDecision.GetProgress(); progress.HasDurableLock && !progress.HasFirstRound {
				conflictSets = append(conflictSets, &ConflictSet{Parent: node.Block.Parent, Height: height, Progress: progress})
			}
		}
	}
	return conflictSets
}

// AddFirstRound makes draw the first round in conflictSet.
func (c *Chain) AddFirstRound(conflictSet *ConflictSet, draw snow.Draw) {
	c.tree.findDecision(conflictSet.Parent, conflictSet.Height).AddFirstRound(draw)
	conflictSet.HasFirstRound, conflictSet.IsFirstRoundOpen = true, true
}

// ReopenFirstRound notes that the sample of the first round in conflictSet has been asked again.
func (c *Chain) ReopenFirstRound(conflictSet *ConflictSet) {
	c.tree.findDecision(conflictSet.Parent, conflictSet.Height).ReopenFirstRound()
}

// CloseFirstRound notes that the first round among the children of parent has ended.
func (c *Chain) CloseFirstRound(parent chain.Hash, height uint64) {
	if decision := c.tree.findDecision(parent, height); decision != nil {
		decision.CloseFirstRound()
	}
}

// AddLaterRound pools the tallies of the peers in slots at each preferred height up to lastHeight. Unless
// startsTests, it leaves out the heights that have no first round.
func (c *Chain) AddLaterRound(slots []roster.Slot, lastHeight uint64, startsTests bool) {
	for _, parent := range c.tree.preferred {
		if parent.Height >= lastHeight || !startsTests && !parent.decision.GetProgress().HasFirstRound {
			continue
		}
		parent.decision.AddLaterRound(slots)
		for _, node := range c.tree.undecided {
			if node.Height == parent.Height+1 && node.pooledAt == 0 {
				node.pooledAt = c.step.Now
			}
		}
	}
}

// Observe records the vote states of the member in slot, at the heights at which it is a member or the spare.
func (c *Chain) Observe(slot roster.Slot, branch *message.Branch) {
	member, parentID := c.state.Roster.GetMember(slot), branch.Parent
	for i := range branch.VoteStates {
		height := branch.FromHeight + uint64(i)
		isVoter := member.IsActive(height) || c.state.Roster.IsSpare(slot, height)
		if decision := c.tree.findDecision(parentID, height); decision != nil && height <= c.GetHorizon() && isVoter {
			decision.Observe(slot, &branch.VoteStates[i])
			c.isDirty = true
		}
		parentID = branch.VoteStates[i].Preferred
	}
}

// AddBackers records that the validators in backers have durably backed claim.
func (c *Chain) AddBackers(claim message.Claim, backers snow.Set) {
	if decision := c.tree.findDecision(claim.Parent, claim.Height); decision != nil && claim.Height <= c.GetHorizon() {
		decision.AddBackers(claim.Kind, claim.Choice, backers)
		c.isDirty = true
	}
}

// NoteSplit records that no child has a quorum of the votes in the ballot of leader, which has the most.
func (c *Chain) NoteSplit(leader message.Claim) {
	if decision := c.tree.findDecision(leader.Parent, leader.Height); decision != nil {
		decision.NoteSplit(leader.Choice)
		c.isDirty = true
	}
}

// PollResponse is what a sampled member reports on the children of Parent, which are at Height.
type PollResponse struct {
	Slot   roster.Slot
	Height uint64
	Parent chain.Hash
	snow.PollResponse
}

// TallyPreferences counts a closed round that heard from the slots in answered.
// opensBallots says that the round was sent to settle a split.
func (c *Chain) TallyPreferences(answered []roster.Slot, pollResponses []PollResponse, opensBallots bool) {
	c.attachBlocks() // A block that has just been verified competes in this round.
	var matching []snow.PollResponse
	c.tree.forEachParent(func(parent *Node) {
		isActive := func(slot roster.Slot) bool { return c.state.Roster.GetMember(slot).IsActive(parent.Height + 1) }
		answerCount := 0
		for _, slot := range answered {
			if isActive(slot) {
				answerCount++
			}
		}
		matching = matching[:0]
		for _, pollResponse := range pollResponses {
			if pollResponse.Parent == parent.ID && isActive(pollResponse.Slot) {
				matching = append(matching, pollResponse.PollResponse)
			}
		}
		if parent.Height < c.GetHorizon() && parent.decision.TallyPreferences(answerCount, matching, opensBallots) {
			c.step.Counters.NearEvenSplits++
		}
	})
	c.isDirty = true
}

// HasReached reports whether an answer need no longer wait for condition.
func (c *Chain) HasReached(condition message.Condition) bool {
	isDecided, decision := condition.Height <= c.tree.root.Height, c.tree.findPreferredDecision(condition.Height)
	if decision == nil {
		return isDecided || condition.Event == message.NoEvent
	}
	progress := decision.GetProgress()
	hasLock := progress.HasDurableLock || condition.Height <= c.state.Height
	switch condition.Event {
	case message.PreferenceEvent:
		return progress.HasPreference || isDecided
	case message.LockEvent:
		return hasLock
	case message.LockTallyEvent:
		return hasLock && !progress.IsFirstRoundOpen
	default:
		return true
	}
}

// BuildBranch returns the durable vote states from fromHeight up, in scratch. They are valid until c changes.
func (c *Chain) BuildBranch(fromHeight uint64, scratch []snow.VoteState) message.Branch {
	branch := message.Branch{FromHeight: fromHeight, VoteStates: scratch[:0]}
	if first := c.tree.findDecided(fromHeight); first != nil {
		branch.Parent = first.Block.Parent
	} else if c.tree.findPreferredDecision(fromHeight) != nil {
		branch.Parent = c.tree.preferred[fromHeight-c.tree.root.Height-1].ID
	} else {
		return branch
	}
	for height := fromHeight; height <= c.GetTip().Height+1 && len(branch.VoteStates) < message.MaxBranchHeights; height++ {
		voteState := c.tree.findPreferredDecision(height).GetVoteState()
		if decided := c.tree.findDecided(height); decided != nil {
			voteState.Preferred, voteState.Accepted = decided.ID, height <= c.state.Height
		}
		if voteState.Accepted {
			voteState.Lockers, voteState.Voters, voteState.Rejecters = nil, nil, nil
		}
		if !voteState.Preferred.IsZero() || voteState.HighestLock.IsSet() || voteState.Vote.IsSet() || voteState.Rejected.IsSet() {
			branch.VoteStates = append(branch.VoteStates, voteState)
		}
		// An answer may have moved the preference since the last Advance. The next vote state would then be about another block.
		if index := height - c.tree.root.Height; height > c.tree.root.Height && height <= c.GetTip().Height && c.tree.preferred[index].ID != voteState.Preferred {
			break
		}
	}
	return branch
}

// BuildReport returns the durable progress that every answer states.
func (c *Chain) BuildReport(isDiskChecked bool) message.Report {
	greatestHeight := max(c.state.Height, c.log.durable.greatestLockHeight)
	return message.Report{AcceptedHeight: c.state.Height, GreatestHeight: greatestHeight, IsDiskChecked: isDiskChecked}
}
