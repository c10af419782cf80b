package consensus

import (
	"time"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/chain/roster"
	"rowena.example/snownet/internal/protocol/message"
	"rowena.example/snownet/internal/protocol/snow"
)

// Contest describes an undecided height of the preferred chain at which the node holds a block.
type Contest struct {
	Parent chain.Hash
	Height uint64
	// ParentInterval is the time between blocks that the parent advertises.
	ParentInterval time.Duration
	snow.Progress
	// ChildCount is the number of held blocks. IsOwned says that the only one is the owned child.
	ChildCount int
	IsOwned    bool
	// IsCounted says that a set names a quorum of lockers. It is set only for Policy.GetShortcutTime.
	IsCounted bool
	// UrgentHeight is the lowest height from Height up that somebody waits for, or 0.
	UrgentHeight uint64
	// ArrivedAt is when the first block came, and LockedAt when this validator last locked one, or 0.
	ArrivedAt, LockedAt time.Duration
}

func (c *Chain) describeContest(parent *Node) (contest Contest, isHeld bool) {
	contest = Contest{Parent: parent.ID, Height: parent.Height + 1, UrgentHeight: c.findUrgentHeight(parent.Height + 1)}
	contest.ParentInterval = time.Duration(parent.GetHeader().IntervalMs) * time.Millisecond
	for _, node := range c.tree.undecided {
		if node.Height != contest.Height || node.Block.Parent != parent.ID {
			continue
		}
		if contest.ChildCount++; contest.ChildCount == 1 {
			contest.ArrivedAt = node.ArrivedAt
		}
		contest.IsOwned, contest.LockedAt = contest.ChildCount == 1 && c.isOwnedChild(parent, node), max(contest.LockedAt, node.lockedAt)
	}
	if contest.ChildCount > 0 {
		contest.Progress = parent.decision.GetProgress()
	}
	return contest, contest.ChildCount > 0 && contest.Height <= c.GetHorizon()
}

// AppendContests appends the contests, lowest first.
func (c *Chain) AppendContests(contests []Contest) []Contest {
	for _, parent := range c.tree.preferred {
		if contest, isHeld := c.describeContest(parent); isHeld {
			contests = append(contests, contest)
		}
	}
	return contests
}

// DescribeNextContest describes the height after the tip, if the node holds no block at it. isKnown also
// says that the durable state has its roster, which it does not for an epoch whose first block is not yet synced.
func (c *Chain) DescribeNextContest() (contest Contest, isKnown bool) {
	tip := c.GetTip()
	contest, _ = c.describeContest(tip)
	contest.Progress = tip.decision.GetProgress()
	return contest, contest.ChildCount == 0 && contest.Height <= c.GetHorizon() && tip.GetHeader().Epoch == c.state.Epoch
}

// ListDecidedWithoutFirstRound returns the decided heights from firstHeight up at which the validator has locked, but drawn no sample.
func (c *Chain) ListDecidedWithoutFirstRound(firstHeight uint64) (contests []*Contest) {
	for height := firstHeight; height <= c.tree.root.Height; height++ {
		if node := c.tree.findDecided(height); node != nil {
			if progress := node.parentDecision.GetProgress(); progress.HasDurableLock && !progress.HasFirstRound {
				contests = append(contests, &Contest{Parent: node.Block.Parent, Height: height, Progress: progress})
			}
		}
	}
	return contests
}

// AddFirstRound makes draw the first round in contest.
func (c *Chain) AddFirstRound(contest *Contest, draw snow.Draw) {
	c.tree.findDecision(contest.Parent, contest.Height).AddFirstRound(draw)
	contest.HasFirstRound, contest.IsFirstRoundOpen = true, true
}

// ReopenFirstRound notes that the sample of the first round in contest has been asked again.
func (c *Chain) ReopenFirstRound(contest *Contest) {
	c.tree.findDecision(contest.Parent, contest.Height).ReopenFirstRound()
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

// Observe records the stances of the member in slot, at the heights at which it is a member or the spare.
func (c *Chain) Observe(slot roster.Slot, branch *message.Branch) {
	member, parentID := c.state.Roster.GetMember(slot), branch.Parent
	for i := range branch.Stances {
		height := branch.FromHeight + uint64(i)
		isVoter := member.IsActive(height) || c.state.Roster.IsSpare(slot, height)
		if decision := c.tree.findDecision(parentID, height); decision != nil && height <= c.GetHorizon() && isVoter {
			decision.Observe(slot, &branch.Stances[i])
			c.isDirty = true
		}
		parentID = branch.Stances[i].Preferred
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

// Opinion is a sampled member's opinion on the children of Parent, which are at Height.
type Opinion struct {
	Slot   roster.Slot
	Height uint64
	Parent chain.Hash
	snow.Opinion
}

// TallyPreferences counts a closed round that heard from the slots in answered.
// opensBallots says that the round was sent to settle a split.
func (c *Chain) TallyPreferences(answered []roster.Slot, opinions []Opinion, opensBallots bool) {
	c.attachBlocks() // A block that has just been verified competes in this round.
	var matching []snow.Opinion
	c.tree.forEachParent(func(parent *Node) {
		isActive := func(slot roster.Slot) bool { return c.state.Roster.GetMember(slot).IsActive(parent.Height + 1) }
		answerCount := 0
		for _, slot := range answered {
			if isActive(slot) {
				answerCount++
			}
		}
		matching = matching[:0]
		for _, opinion := range opinions {
			if opinion.Parent == parent.ID && isActive(opinion.Slot) {
				matching = append(matching, opinion.Opinion)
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

// BuildBranch returns the durable stances from fromHeight up, in scratch. They are valid until c changes.
func (c *Chain) BuildBranch(fromHeight uint64, scratch []snow.Stance) message.Branch {
	branch := message.Branch{FromHeight: fromHeight, Stances: scratch[:0]}
	if first := c.tree.findDecided(fromHeight); first != nil {
		branch.Parent = first.Block.Parent
	} else if c.tree.findPreferredDecision(fromHeight) != nil {
		branch.Parent = c.tree.preferred[fromHeight-c.tree.root.Height-1].ID
	} else {
		return branch
	}
	for height := fromHeight; height <= c.GetTip().Height+1 && len(branch.Stances) < message.MaxBranchHeights; height++ {
		stance := c.tree.findPreferredDecision(height).GetStance()
		if decided := c.tree.findDecided(height); decided != nil {
			stance.Preferred, stance.Accepted = decided.ID, height <= c.state.Height
		}
		if stance.Accepted {
			stance.Lockers, stance.Voters, stance.Rejecters = nil, nil, nil
		}
		if !stance.Preferred.IsZero() || stance.HighestLock.IsSet() || stance.Vote.IsSet() || stance.Rejected.IsSet() {
			branch.Stances = append(branch.Stances, stance)
		}
		// An answer may have moved the preference since the last Advance. The next stance would then be about another block.
		if index := height - c.tree.root.Height; height > c.tree.root.Height && height <= c.GetTip().Height && c.tree.preferred[index].ID != stance.Preferred {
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
