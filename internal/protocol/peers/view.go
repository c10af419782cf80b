// Package peers owns what one validator knows about the others: who is live, how fast they answer,
// and who has which role. All of it but the receipts affects speed only.
package peers

import (
	"slices"
	"time"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/chain/roster"
	"rowena.example/snownet/internal/protocol/consensus"
	"rowena.example/snownet/internal/protocol/liveness"
	"rowena.example/snownet/internal/protocol/message"
	"rowena.example/snownet/internal/protocol/relay"
	"rowena.example/snownet/internal/protocol/snow"
	"rowena.example/snownet/internal/protocol/step"
)

// Span is a roster.Span with the number of its members that are not suspected.
type Span struct {
	roster.Span
	LiveCount int
}

// View is one validator's view of the roster. What its methods return is read-only.
type View struct {
	step  *step.Context
	chain *consensus.Chain
	*Delays
	roundTripLimit roundTripLimit
	ownLink        ownLink
	lockLag        lockLag
	// lossySince is when the own link became lossy, or 0.
	lossySince time.Duration

	// roster is the one that the arrays below are indexed by.
	roster *roster.Roster
	table  liveness.Table
	// A member is live, degraded or suspected.
	live, degraded []bool
	// flaggedCount is the number of members that publish that they are degraded, whether or not they are avoided.
	flaggedCount int
	// suspicionsAdoptedAt is when those last changed.
	suspicionsAdoptedAt time.Duration
	// locations is indexed by slot, and nil until rebuildSites after a change of the roster or the profiles.
	locations []location
	// receipts has the highest vote sequence heard from each member. It exposes an old disk.
	receipts map[chain.ValidatorID]message.Receipt
	// selfSlot is valid if self is not nil.
	self     *roster.Member
	selfSlot roster.Slot
	// isSpareNeeded makes the roster's spare a voter.
	isSpareNeeded bool

	// Refresh rebuilds the fields below if isStale, or if the first undecided height has left the first span.
	isStale bool
	// population is what rounds draw from, localPopulation its part in this site without the node
	// itself, and suspects the rest of the undecided heights' members. bySite is population in site order.
	population, localPopulation, suspects, bySite []roster.Slot
	// loadCounts has the number of members of population with each liveness.Load, as of the table's countedLoadChanges.
	loadCounts         [liveness.FullLoad + 1]int
	countedLoadChanges uint64
	// spans starts at the first undecided height. Draws keep it, so it is replaced, never modified.
	spans              []Span
	hasQuorum          bool
	quorumSince        time.Duration
	topology           relay.Topology
	busy               busyMembers
	streamsRefreshedAt time.Duration

	roles            roleState
	suitability      suitability
	demotions        map[chain.ValidatorID]Demotion
	invalidProposals []InvalidProposal
}

// New returns a View without a roster. Call AdoptRoster before anything else.
func New(context *step.Context, blocks *consensus.Chain) *View {
	return &View{
		step: context, chain: blocks, Delays: newDelays(context), busy: busyMembers{delegateUntil: map[step.MachineID]time.Duration{}},
		receipts: map[chain.ValidatorID]message.Receipt{}, demotions: map[chain.ValidatorID]Demotion{},
	}
}

// AdoptRoster resizes the per-slot arrays to the state's roster, and returns the slots that changed
// hands. A new epoch numbers its slots afresh.
func (v *View) AdoptRoster(isNewEpoch bool) (replaced []roster.Slot) {
	if isNewEpoch {
		*v = *New(v.step, v.chain)
	}
	previous, next := v.roster, v.chain.GetState().Roster
	for slot := range roster.Slot(next.SlotCount()) {
		if int(slot) == len(v.live) {
			v.live, v.degraded = append(v.live, true), append(v.degraded, false)
		} else if previous.GetMember(slot).From == next.GetMember(slot).From {
			continue
		} else if previous.GetMember(slot).ID != next.GetMember(slot).ID {
			delete(v.receipts, previous.GetMember(slot).ID)
			replaced = append(replaced, slot)
		}
		v.table.ResetSlot(v.step.Now, slot)
	}
	v.roster, v.self, v.locations, v.isStale = next, nil, nil, true
	if slot, found := next.FindSlot(v.step.Self.ID); found {
		v.self, v.selfSlot = next.GetMember(slot), slot
	}
	return replaced
}

// GetRoster returns the roster whose slots the View uses.
func (v *View) GetRoster() *roster.Roster { return v.roster }

// GetSelf returns the node's own roster entry and slot, or nil.
func (v *View) GetSelf() (*roster.Member, roster.Slot) { return v.self, v.selfSlot }

// GetID returns the key of the member in slot.
func (v *View) GetID(slot roster.Slot) chain.ValidatorID { return v.roster.GetMember(slot).ID }

// IsSelf reports whether slot is the node's own.
func (v *View) IsSelf(slot roster.Slot) bool { return v.self != nil && slot == v.selfSlot }

// IsMember reports whether the node counts at height.
func (v *View) IsMember(height uint64) bool { return v.self != nil && v.self.IsActive(height) }

// IsLive reports whether the member in slot is neither suspected nor avoided as degraded.
func (v *View) IsLive(slot roster.Slot) bool { return v.live[slot] }

// IsConfirmed reports whether there is recent evidence that the member in slot runs, which IsLive does not need.
func (v *View) IsConfirmed(slot roster.Slot) bool { return v.table.IsConfirmed(v.step.Now, slot) }

// IsLocal reports whether id is a member in the node's own site.
func (v *View) IsLocal(id chain.ValidatorID) bool {
	slot, found := v.roster.FindSlot(id)
	return found && v.roster.GetMember(slot).Site == v.step.Self.Site
}

// GetSpan returns the span of the first undecided height.
func (v *View) GetSpan() Span { return v.spans[0] }

// HasQuorum reports whether a quorum of the first undecided height is not suspected.
func (v *View) HasQuorum() bool { return v.hasQuorum }

// GetQuorumTime returns how long the node has had a quorum without interruption.
func (v *View) GetQuorumTime() time.Duration { return v.step.Now - v.quorumSince }

// GetSilence returns how long the member in slot has been silent while this node had a quorum.
func (v *View) GetSilence(slot roster.Slot) time.Duration {
	return v.step.Now - max(v.table.GetLastAdvance(slot), v.quorumSince)
}

// GetTopology returns the validators that should receive blocks.
func (v *View) GetTopology() *relay.Topology { return &v.topology }

// MergeHeartbeats records what a query or an answer says about who is live.
func (v *View) MergeHeartbeats(heartbeats []byte) { v.table.Merge(v.step.Now, heartbeats) }

// AppendHeartbeats appends a segment of the liveness table, in at most maxSize bytes.
func (v *View) AppendHeartbeats(buffer []byte, maxSize int) []byte {
	return v.table.AppendSegment(buffer, maxSize)
}

// RetractHeartbeat keeps a beat from before a pause from reviving the node before it has caught up.
func (v *View) RetractHeartbeat() {
	if v.self != nil {
		v.table.Retract(v.selfSlot)
	}
}

// KeepSelfLive keeps the node from suspecting itself, without a heartbeat.
func (v *View) KeepSelfLive() {
	if v.self != nil {
		v.table.KeepLive(v.step.Now, v.selfSlot)
	}
}

// UpdateLiveness updates the suspicions. Unless isFit, the node keeps its own heartbeat still, so
// that its peers route around it.
func (v *View) UpdateLiveness(isFit bool) {
	if isNewlyLate := v.updateLockLag(isFit); v.self != nil && (isFit || isNewlyLate) {
		v.table.SetOwnDegraded(v.updateOwnLoss() || v.ownLink.isDegraded || v.lockLag.isPublished)
		v.table.Beat(v.step.Now, v.selfSlot)
	}
	// Rounds follow the blocks, so a heartbeat may need an interval and a round trip, however many queries this node sends.
	extraTimeout := max(v.GetBlockInterval()+v.GetUsualRoundTrip()-liveness.MinTimeout, 0)
	v.table.Refresh(v.step.Now, v.closedQueryCount, v.lastClosedAt-extraTimeout)
	v.adoptSuspicions()
	v.expireDemotions()
	v.expirePenalties()
}

// Refresh rebuilds what depends on the roster, the suspicions and the tip.
func (v *View) Refresh() {
	if v.isStale || len(v.spans) > 1 && v.spans[1].From <= v.chain.GetRoot().Height+1 {
		v.isStale, v.roles.isStale = false, true
		v.rebuildPopulation()
		v.countLoads()
		v.rebuildSites()
	} else if v.busy.hasChanged {
		v.rebuildSites()
	}
	v.refreshRoles()
}

func (v *View) rebuildPopulation() {
	firstHeight := v.chain.GetRoot().Height + 1
	v.population, v.suspects, v.spans = v.population[:0], v.suspects[:0], nil
	for _, span := range v.roster.ListSpans(firstHeight) {
		v.spans = append(v.spans, Span{Span: span})
	}
	for slot := range roster.Slot(v.roster.SlotCount()) {
		switch member := v.roster.GetMember(slot); {
		case member.Until <= firstHeight && !v.IsVoter(slot, firstHeight):
		case !v.live[slot]:
			v.suspects = append(v.suspects, slot)
		default:
			v.population = append(v.population, slot)
			for i := range v.spans {
				if member.IsActive(v.spans[i].From) {
					v.spans[i].LiveCount++
				}
			}
		}
	}
	hadQuorum, voterCount := v.hasQuorum, v.spans[0].LiveCount
	if spare, found := v.FindSpare(firstHeight); found && v.live[spare] {
		voterCount++
	}
	if v.hasQuorum = voterCount >= snow.GetQuorumSize(v.step.Parameters.Theta, v.spans[0].Size); v.hasQuorum && !hadQuorum {
		v.quorumSince = v.step.Now
	}
	// Without a quorum, rounds ask everyone, to find the peers that come back. The spans still
	// count only the live members, which understates the population, and so is safe.
	if !v.hasQuorum {
		v.population, v.suspects = append(v.population, v.suspects...), v.suspects[:0]
	}
}

// location is where a member runs. The node's own site has the number 0.
type location struct {
	siteNumber int
	step.Profile
}

func (v *View) listLocations() []location {
	locations, siteNames := make([]location, v.roster.SlotCount()), []string{v.step.Self.Site}
	for slot := range roster.Slot(len(locations)) {
		site := v.roster.GetMember(slot).Site
		if !slices.Contains(siteNames, site) {
			siteNames = append(siteNames, site)
		}
		locations[slot] = location{slices.Index(siteNames, site), v.GetProfile(slot)}
	}
	return locations
}

func (v *View) rebuildSites() {
	if v.busy.hasChanged = false; v.locations == nil {
		v.locations = v.listLocations()
	}
	siteNumbers, sites, firstHeight := []int{0}, [][]relay.Member{make([]relay.Member, 0, len(v.topology.LocalSite))}, v.chain.GetRoot().Height+1
	for slot := range roster.Slot(v.roster.SlotCount()) {
		if v.roster.GetMember(slot).Until <= firstHeight {
			continue
		}
		located, state := v.locations[slot], v.busy.getState(slot)
		index := slices.Index(siteNumbers, located.siteNumber)
		if index < 0 {
			index, siteNumbers, sites = len(sites), append(siteNumbers, located.siteNumber), append(sites, make([]relay.Member, 0, cap(sites[0])))
		}
		sites[index] = append(sites[index], relay.Member{Slot: slot, Live: v.live[slot], IsDegraded: v.degraded[slot], IsBusy: state.isBusy || located.IsArchive, IsLoaded: state.isLoaded, Machine: uint64(located.Machine)})
	}
	v.topology = relay.Topology{
		Self: v.selfSlot, LocalSite: sites[0], RemoteSites: sites[1:],
		HasFailed: func(slot roster.Slot) bool { return !v.IsResponsive(v.GetID(slot)) }, HasHeavyRole: v.hasHeavyRole,
	}
	if v.hasRemoteSites = len(sites) > 1; v.self == nil {
		v.topology.Self = chain.MaxRosterSize // No member has this slot.
	}
	v.bySite, v.localPopulation = v.bySite[:0], v.localPopulation[:0]
	for index, site := range sites {
		for _, member := range site {
			if member.Live || !v.hasQuorum {
				v.bySite = append(v.bySite, member.Slot)
			}
			if member.Live && index == 0 && !v.IsSelf(member.Slot) {
				v.localPopulation = append(v.localPopulation, member.Slot)
			}
		}
	}
	v.isSiteQuorum = len(v.localPopulation)+1 >= snow.GetQuorumSize(v.step.Parameters.Theta, v.spans[0].Size)
}
