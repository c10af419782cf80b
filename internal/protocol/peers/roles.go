package peers

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/chain/roster"
	"rowena.example/snownet/internal/protocol/proposer"
	"rowena.example/snownet/internal/protocol/snow"
	"rowena.example/snownet/internal/protocol/step"
)

const (
	// handoverBlocks is how many blocks before a term's end the next term's candidates get ready.
	handoverBlocks = 12
	// StandbyCount is the number of backups that keep ready to replace a proposer.
	StandbyCount = 2
)

// Fault is why a proposer was demoted.
type Fault string

// The faults, as an operator reads them.
const (
	Silent       Fault = "proposed no block in time"
	Omitting     Fault = "left acknowledged transfers out of its blocks"
	Unresponsive Fault = "did not acknowledge its backups in time"
	Invalid      Fault = "proposed an invalid block"
)

// Demotion records that a proposer was found at fault at Height.
type Demotion struct {
	Name   string
	Fault  Fault
	Height uint64
	At     time.Duration
	// isFencing says that the proposer loses the rest of its term.
	isFencing bool
	// isSuperseded says that the headers state whether the proposer still ranks last.
	isSuperseded bool
}

type roleState struct {
	// The roles were assigned for these values, unless isStale.
	isStale            bool
	term, nextTerm     uint64
	incumbent          chain.ValidatorID
	hasIncumbentFailed bool
	avoidedRanks       uint32
	rosterFrom         uint64
	// current is for the height after the tip, and next for handoverBlocks later.
	current, next proposer.Roles
}

// GetRoles returns the roles for the height after the tip.
func (v *View) GetRoles() *proposer.Roles { return &v.roles.current }

// GetNextRoles returns the roles of the next term if that is about to begin, and otherwise nil.
func (v *View) GetNextRoles() *proposer.Roles {
	if v.roles.nextTerm == v.roles.term {
		return nil
	}
	return &v.roles.next
}

// GetBlockInterval returns the least time between blocks, as the tip advertises it.
func (v *View) GetBlockInterval() time.Duration {
	return max(v.step.Timing.MinBlockInterval, cmp.Or(time.Duration(v.chain.GetTip().GetHeader().IntervalMs)*time.Millisecond, proposer.BlockInterval))
}

// GetMinBlockInterval returns the time between the heights of a network that has spare capacity.
func (v *View) GetMinBlockInterval() time.Duration {
	if v.step.Parameters.Proposers > 1 {
		return proposer.RacingInterval
	}
	return v.step.Timing.MinBlockInterval
}

func (v *View) refreshRoles() {
	r, tip := &v.roles, v.chain.GetTip()
	height, incumbent := tip.Height+1, tip.GetHeader().Successor
	// Once the height of an invalid block is decided, the chain says whether its proposer was replaced.
	isInvalid := v.demotions[incumbent].Fault == Invalid && v.demotions[incumbent].Height > v.chain.GetRoot().Height
	slot, isMember := v.roster.FindSlot(incumbent)
	// A notice moves the routes at once, so the backlog reaches the backup while that waits for the fence. The fenced proposer itself may still hand over.
	hasFailed := isMember && (isInvalid || !v.IsSelf(slot) && (v.IsFenced(incumbent) || !v.live[slot] && v.isNextBlockLate()))
	avoidedRanks := tip.GetHeader().AvoidedRanks
	termLength := proposer.GetTermLength(v.step.Parameters)
	term, nextTerm, rosterFrom := height/termLength, (height+min(handoverBlocks, termLength-1))/termLength, v.roster.ListSpans(height)[0].From
	if !r.isStale && term == r.term && nextTerm == r.nextTerm && incumbent == r.incumbent && hasFailed == r.hasIncumbentFailed && avoidedRanks == r.avoidedRanks && rosterFrom == r.rosterFrom {
		return
	}
	isNewTerm := r.current.Proposers == nil || nextTerm != r.nextTerm || term != r.term
	if r.current.Proposers == nil || term != r.term {
		v.findUnsuitable()
	}
	previousRank, placement := r.current.Rank, proposer.Placement{GetMachine: v.GetMachine, IsUnsuitable: v.isUnsuitableCollector, AvoidedRanks: avoidedRanks, HasIncumbentFailed: hasFailed}
	*r = roleState{term: term, nextTerm: nextTerm, incumbent: incumbent, hasIncumbentFailed: hasFailed, avoidedRanks: avoidedRanks, rosterFrom: rosterFrom}
	r.current = proposer.AssignRoles(v.step.Genesis, v.roster, height, v.step.Self, incumbent, v.getStanding, placement)
	if nextTerm != term {
		placement.AvoidedRanks = tip.GetHeader().NextAvoidedRanks
		r.next = proposer.AssignRoles(v.step.Genesis, v.roster, nextTerm*termLength, v.step.Self, 0, v.getStanding, placement)
	}
	if isNewTerm || r.current.Rank != previousRank && IsOnStandby(&r.current) {
		v.openRelayStreams()
	}
}

// isNextBlockLate keeps a proposer in its role while its blocks arrive. Its heartbeat is among the first to be late under
// load, and each validator that suspected it would send all its transfers elsewhere.
func (v *View) isNextBlockLate() bool {
	tip := v.chain.GetTip()
	return tip.Block == nil || v.step.Now > tip.ArrivedAt+v.GetBlockInterval()+v.GetAckTimeout(false)+v.step.Timing.MaxLateness
}

// IsOnStandby reports whether roles make the node a proposer or one of the first backups.
func IsOnStandby(roles *proposer.Roles) bool {
	return roles != nil && roles.Rank >= 0 && roles.Rank <= StandbyCount
}

// Backups that disagree on their order wait for each other, and then demote each other. Their lists of demotions differ
// after any restart or lost notice. So the order follows from the tip's header, the suspicions, and only those
// demotions that are too recent for that header. Racers need no common order.
func (v *View) getStanding(slot roster.Slot) proposer.Standing {
	if !v.live[slot] {
		return proposer.Suspected
	}
	if demotion, isDemoted := v.demotions[v.GetID(slot)]; isDemoted && !demotion.isSuperseded {
		return proposer.Demoted
	}
	return proposer.Fit
}

func (v *View) isUnsuitableCollector(slot roster.Slot) bool {
	_, isDemoted := v.demotions[v.GetID(slot)]
	return isDemoted || v.isUnsuitable(slot)
}

// openRelayStreams opens the streams that the node needs if it becomes a proposer or a root, so
// that the first block after the change waits for no handshake.
func (v *View) openRelayStreams() {
	slots := v.topology.ListRootPeers()
	if IsOnStandby(v.GetRoles()) || IsOnStandby(v.GetNextRoles()) {
		slots = append(slots, v.topology.ListProposalPeers()...)
	}
	if roles := v.GetRoles(); roles.Rank == 0 && len(roles.Proposers) == 1 {
		slots = append(slots, roles.Backups[:min(len(roles.Backups), StandbyCount)]...) // A handover goes straight to one of them.
	}
	for _, slot := range slots {
		v.step.Output.Messages = append(v.step.Output.Messages, step.Message{To: v.GetID(slot)})
	}
}

// Demote ranks id last, because of a fault at height.
func (v *View) Demote(id chain.ValidatorID, fault Fault, height uint64) {
	slot, isMember := v.roster.FindSlot(id)
	previous, isDemoted := v.demotions[id]
	if !isMember || isDemoted && height <= previous.Height {
		return
	}
	isFencing := fault == Silent || fault != Invalid && !v.step.Parameters.ShortTerms
	if !isDemoted {
		v.step.Counters.Demotions++
	} else if fault == Silent {
		fault = previous.Fault // A fenced proposer's blocks are dropped, so it also looks silent.
	}
	v.demotions[id], v.roles.isStale = Demotion{Name: v.roster.GetMember(slot).Name, Fault: fault, Height: height, At: v.step.Now, isFencing: isFencing}, true
}

// FindDemotion returns the demotion of id, if it is in force.
func (v *View) FindDemotion(id chain.ValidatorID) (Demotion, bool) {
	demotion, found := v.demotions[id]
	return demotion, found
}

// IsFenced reports whether a notice has just demoted id.
func (v *View) IsFenced(id chain.ValidatorID) bool {
	demotion := v.demotions[id]
	return demotion.isFencing && v.step.Now-demotion.At < v.step.Timing.FenceTime
}

// EndFence returns its role to id, which IsFenced.
func (v *View) EndFence(id chain.ValidatorID) {
	demotion := v.demotions[id]
	demotion.isFencing = false
	v.demotions[id] = demotion
}

// RefusesBlocksFrom reports whether the node takes no blocks from id itself, so that those of a fenced proposer cannot race
// the backup's. That is no more than a delay, and so is safe. But a validator that has locked its own block votes for no
// rival, so the fence holds only while the other live members are a quorum.
func (v *View) RefusesBlocksFrom(id chain.ValidatorID) bool {
	if !v.IsFenced(id) {
		return false
	}
	span := v.GetSpan()
	voterCount := span.LiveCount
	for demotedID := range v.demotions {
		if slot, isMember := v.roster.FindSlot(demotedID); isMember && v.IsFenced(demotedID) && v.live[slot] && v.roster.GetMember(slot).IsActive(span.From) {
			voterCount--
		}
	}
	return voterCount >= snow.GetQuorumSize(v.step.Parameters.Theta, span.Size)
}

// ListDemotions returns the demotions in force, oldest first.
func (v *View) ListDemotions() []Demotion {
	return slices.SortedFunc(maps.Values(v.demotions), func(a, b Demotion) int { return cmp.Or(cmp.Compare(a.At, b.At), cmp.Compare(a.Name, b.Name)) })
}

func (v *View) expireDemotions() {
	for id, demotion := range v.demotions {
		// Within FenceTime, the tip may be a block that was proposed before the notice.
		isOld := v.step.Now-demotion.At >= v.step.Timing.FenceTime && v.chain.GetRoot().Height > demotion.Height
		if isOld && !demotion.isSuperseded && v.step.Parameters.Proposers == 1 {
			demotion.isSuperseded = true
			v.demotions[id], v.roles.isStale = demotion, true
		}
	}
	maps.DeleteFunc(v.demotions, func(_ chain.ValidatorID, demotion Demotion) bool {
		age := v.step.Now - demotion.At
		isExpired := age > v.step.Timing.DemotionTime || demotion.Fault == Silent && age > v.step.Timing.SilentDemotionTime
		v.roles.isStale = v.roles.isStale || isExpired
		return isExpired
	})
}

// ListNames returns the node names of slots.
func (v *View) ListNames(slots []roster.Slot) (names []string) {
	for _, slot := range slots {
		names = append(names, v.roster.GetMember(slot).Name)
	}
	return names
}
