// Package peers owns the liveness of the roster and the roles that follow from it.
package peers

import (
	"slices"
	"time"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/chain/roster"
	"rowena.example/snownet/internal/protocol/consensus"
	"rowena.example/snownet/internal/protocol/liveness"
	"rowena.example/snownet/internal/protocol/proposer"
	"rowena.example/snownet/internal/protocol/relay"
	"rowena.example/snownet/internal/protocol/snow"
	"rowena.example/snownet/internal/protocol/step"
)

// View is not safe for concurrent use.
type View struct {
	step  *step.Context
	chain *consensus.Chain

	peerState
}

// New returns the part in its initial state.
func New(context *step.Context, blocks *consensus.Chain) *View {
	return &View{step: context, chain: blocks}
}

// ListProposers returns whom this node gives its work to: the proposers of this term and, near the
// term's end, those of the next. With nearestOnly it takes, of racing proposers, the one in its own
// site. That one's blocks may all lose, so whatever is repeated goes to every racer.
func (e *View) ListProposers(nearestOnly bool) (slots []roster.Slot) {
	for _, proposers := range [][]roster.Slot{e.peerState.roles.Proposers, e.peerState.nextRoles.Proposers} {
		if nearestOnly && len(proposers) > 1 {
			index := slices.IndexFunc(proposers, func(slot roster.Slot) bool { return e.IsInSite(e.GetID(slot)) })
			proposers = proposers[max(index, 0):][:1]
		}
		slots = append(slots, proposers...)
	}
	slices.Sort(slots)
	return slices.Compact(slots)
}

const (
	// handoverBlocks is how many blocks before a term's end transfers also go to the next term's proposer.
	handoverBlocks = 3
	// StandbyCount is the number of backups that are kept ready to replace the proposer.
	StandbyCount = 2
)

// LiveSpan is a roster.Span with the number of its members that are not suspected.
type LiveSpan struct {
	roster.Span
	LiveCount int
}

// peerState is what the node knows about each roster slot, and what it derives from that.
type peerState struct {
	// roster is the one that the arrays below are indexed by.
	roster *roster.Roster
	table  liveness.Table
	live   []bool
	// heardSequence is the highest vote sequence heard from each member. It exposes an old disk.
	heardSequence []uint64
	// selfSlot is valid if self is not nil.
	self     *roster.Member
	selfSlot roster.Slot

	// refreshPeers rebuilds the fields below when isStale, or when termSum or heightSum differs from
	// its value at the last rebuild. termSum adds the terms of roles and nextRoles, and heightSum the
	// root's height and the height after the tip.
	isStale            bool
	termSum, heightSum uint64
	// population is what rounds draw from, and suspects the rest of the undecided heights' members.
	population, suspects []roster.Slot
	// spans starts at the first undecided height. Open rounds keep it, so it is replaced, never modified.
	spans       []LiveSpan
	hasQuorum   bool
	quorumSince time.Duration
	topology    relay.Topology
	// roles are those of the height after the tip, and nextRoles those of handoverBlocks later.
	roles, nextRoles proposer.Roles

	proposerName, backupName string
	collectorNames           []string
}

func (e *View) GetID(slot roster.Slot) chain.ValidatorID {
	return e.peerState.roster.GetMember(slot).ID
}

func (e *View) IsLive(slot roster.Slot) bool { return e.peerState.live[slot] }

func (e *View) IsMember(height uint64) bool {
	return e.peerState.self != nil && e.peerState.self.IsActive(height)
}

func (e *View) IsInSite(id chain.ValidatorID) bool {
	slot, found := e.peerState.roster.FindSlot(id)
	return found && e.peerState.roster.GetMember(slot).Site == e.step.Self.Site
}

// NotePeer records what every query and answer says about its sender and about who is live.
func (e *View) NotePeer(from chain.ValidatorID, sequence uint64, heartbeats []byte) {
	e.peerState.table.Merge(e.step.Now, heartbeats)
	if slot, found := e.peerState.roster.FindSlot(from); found {
		e.peerState.heardSequence[slot] = max(e.peerState.heardSequence[slot], sequence)
	}
}

// refreshPeers rebuilds what depends on the roster, the suspicions and the term.
func (e *View) Refresh() Changes {
	peers, nextHeight := &e.peerState, e.chain.GetTip().Height+1
	heightSum := e.chain.GetRoot().Height + nextHeight
	termSum := nextHeight/proposer.TermLength + (nextHeight+handoverBlocks)/proposer.TermLength
	// While a roster change is on its way, the members differ from one height to the next.
	rosterMoves := len(peers.spans) > 1 && heightSum != peers.heightSum
	if !peers.isStale && termSum == peers.termSum && !rosterMoves {
		return Changes{}
	}
	isNewTerm := termSum != peers.termSum || peers.spans == nil
	peers.isStale, peers.termSum, peers.heightSum = false, termSum, heightSum
	e.rebuildPopulation()
	e.rebuildTopology()

	previous := peers.roles
	peers.roles = proposer.AssignRoles(e.step.Genesis, peers.roster, nextHeight, e.step.Self, e.IsLive)
	peers.nextRoles = proposer.AssignRoles(e.step.Genesis, peers.roster, nextHeight+handoverBlocks, e.step.Self, e.IsLive)
	peers.nameRoles()
	if isNewTerm {
		e.openRelayStreams()
	}
	isSuspect := func(slot roster.Slot) bool { return !e.IsLive(slot) }
	return Changes{true, !slices.Equal(previous.Proposers, peers.roles.Proposers), slices.ContainsFunc(previous.Proposers, isSuspect), slices.ContainsFunc(previous.Collectors, isSuspect)}
}

// openRelayStreams opens the streams that the node needs if it becomes a proposer or a root, so
// that the first block after the change waits for no handshake.
func (e *View) openRelayStreams() {
	slots := e.peerState.topology.ListRootPeers()
	if rank := e.peerState.nextRoles.Rank; rank >= 0 && rank <= StandbyCount {
		for _, hop := range e.peerState.topology.PlanProposal() {
			slots = append(slots, hop.To)
		}
	}
	for _, slot := range slots {
		e.step.Output.Messages = append(e.step.Output.Messages, step.Message{To: e.GetID(slot)})
	}
}

func (e *View) rebuildPopulation() {
	peers, firstHeight := &e.peerState, e.chain.GetRoot().Height+1
	peers.population, peers.suspects, peers.spans = peers.population[:0], peers.suspects[:0], nil
	for _, span := range peers.roster.ListSpans(firstHeight) {
		peers.spans = append(peers.spans, LiveSpan{Span: span})
	}
	for slot := range roster.Slot(peers.roster.SlotCount()) {
		switch member := peers.roster.GetMember(slot); {
		case member.Until <= firstHeight:
		case !e.IsLive(slot):
			peers.suspects = append(peers.suspects, slot)
		default:
			peers.population = append(peers.population, slot)
			for i := range peers.spans {
				if member.IsActive(peers.spans[i].From) {
					peers.spans[i].LiveCount++
				}
			}
		}
	}
	hadQuorum := peers.hasQuorum
	peers.hasQuorum = peers.spans[0].LiveCount >= snow.GetQuorumSize(e.step.Parameters.Theta, peers.spans[0].Size)
	if peers.hasQuorum && !hadQuorum {
		peers.quorumSince = e.step.Now
	}
	// Without a quorum, rounds ask everyone, to find the peers that come back. The spans still
	// count only the live members, which understates the share drawn from, and so is safe.
	if !peers.hasQuorum || e.step.Parameters.Consensus == chain.Classic {
		peers.population, peers.suspects = append(peers.population, peers.suspects...), peers.suspects[:0]
	}
}

func (e *View) rebuildTopology() {
	peers := &e.peerState
	siteNames, sites := []string{e.step.Self.Site}, [][]relay.Member{nil}
	for slot := range roster.Slot(peers.roster.SlotCount()) {
		member := peers.roster.GetMember(slot)
		if member.Until <= e.chain.GetRoot().Height+1 {
			continue
		}
		index := slices.Index(siteNames, member.Site)
		if index < 0 {
			index, siteNames, sites = len(sites), append(siteNames, member.Site), append(sites, nil)
		}
		sites[index] = append(sites[index], relay.Member{Slot: slot, Live: e.IsLive(slot)})
	}
	peers.topology = relay.Topology{Self: peers.selfSlot, LocalSite: sites[0], RemoteSites: sites[1:]}
}

// draw is a round's sample, with what is needed to weigh it at each height.
type Draw struct {
	Slots []roster.Slot
	spans []LiveSpan
	// horizon is the greatest height whose roster was known when the sample was drawn.
	horizon uint64
}

// getSample returns how the draw bears on height. Its Size is 0 for a height that it does not cover.
func (d *Draw) GetSample(members *roster.Roster, height uint64) (sample snow.Sample) {
	for _, span := range d.spans {
		if span.From <= height && height <= d.horizon {
			sample.LiveShare, sample.RosterSize = float64(span.LiveCount)/float64(span.Size), span.Size
		}
	}
	for _, slot := range d.Slots {
		if height <= d.horizon && members.GetMember(slot).IsActive(height) {
			sample.Size++
		}
	}
	return sample
}

func (e *View) IsLeader(roles *proposer.Roles) bool {
	return roles.Rank == 0 && roles.Proposers[0] == e.peerState.selfSlot
}

// nameRoles caches the names that Status reports, since drivers ask for it often.
func (p *peerState) nameRoles() {
	getFirstName := func(slots []roster.Slot) string {
		if len(slots) == 0 {
			return ""
		}
		return p.roster.GetMember(slots[0]).Name
	}
	p.proposerName, p.backupName, p.collectorNames = getFirstName(p.roles.Proposers), getFirstName(p.roles.Backups), nil
	for _, slot := range p.roles.Collectors {
		p.collectorNames = append(p.collectorNames, p.roster.GetMember(slot).Name)
	}
}

// AdoptRoster resizes the per-slot arrays to the state's roster, and returns the slots that changed hands.
func (e *View) AdoptRoster(isNewEpoch bool) (replaced []roster.Slot) {
	peers, next := &e.peerState, e.chain.GetState().Roster
	if isNewEpoch {
		*peers = peerState{} // An epoch numbers its slots afresh.
	}
	previous := peers.roster
	for slot := range roster.Slot(next.SlotCount()) {
		if int(slot) == len(peers.live) {
			peers.live, peers.heardSequence = append(peers.live, true), append(peers.heardSequence, 0)
		} else if previous.GetMember(slot).From == next.GetMember(slot).From {
			continue
		} else if previous.GetMember(slot).ID != next.GetMember(slot).ID {
			peers.heardSequence[slot] = 0
			replaced = append(replaced, slot)
		}
		peers.table.ResetSlot(e.step.Now, slot)
	}
	peers.roster, peers.self, peers.isStale = next, nil, true
	if slot, found := next.FindSlot(e.step.Self.ID); found {
		peers.self, peers.selfSlot = next.GetMember(slot), slot
	}
	return replaced
}

// UpdateLiveness advances the node's heartbeat if isHealthy, and updates its suspicions.
func (e *View) UpdateLiveness(isHealthy bool, closedQueries uint64, lastClosedAt time.Duration, burstSize int, observesSilence bool) {
	peers := &e.peerState
	if peers.self != nil && isHealthy {
		peers.table.Beat(e.step.Now, peers.selfSlot)
	}
	peers.table.Refresh(e.step.Now, closedQueries, lastClosedAt, burstSize)
	if observesSilence {
		peers.table.SuspectStale(e.step.Now)
	}
	for slot, wasLive := range peers.live {
		if isLive := peers.table.IsLive(roster.Slot(slot)); isLive != wasLive {
			peers.live[slot], peers.isStale = isLive, true
		}
	}
}

// Changes says what a Refresh did.
type Changes struct{ IsRebuilt, HasNewProposers, LostProposer, LostCollector bool }

func (e *View) GetHeardSequence(slot roster.Slot) uint64 { return e.heardSequence[slot] }

func (e *View) GetLastAdvance(slot roster.Slot) time.Duration { return e.table.GetLastAdvance(slot) }

func (e *View) AppendHeartbeats(buffer []byte, maxSize int) []byte {
	return e.table.AppendSegment(buffer, maxSize)
}

func (e *View) GetRoleNames() (proposerName, backupName string, collectorNames []string) {
	return e.proposerName, e.backupName, e.collectorNames
}

// DrawSlots returns count members of the population, drawn uniformly without replacement.
func (e *View) DrawSlots(count int) []roster.Slot {
	population := e.population
	for i := range count {
		j := i + e.step.Random.IntN(len(population)-i)
		population[i], population[j] = population[j], population[i]
	}
	return population[:count]
}

// NewDraw describes a sample of slots, which it keeps.
func (e *View) NewDraw(slots []roster.Slot) Draw { return Draw{slots, e.spans, e.chain.GetHorizon()} }

func (e *View) GetRoster() *roster.Roster { return e.roster }

func (e *View) GetRoles() *proposer.Roles { return &e.roles }

func (e *View) GetNextRoles() *proposer.Roles { return &e.nextRoles }

func (e *View) GetPopulation() []roster.Slot { return e.population }

func (e *View) GetSuspects() []roster.Slot { return e.suspects }

func (e *View) GetTopology() *relay.Topology { return &e.topology }

func (e *View) GetQuorumSince() time.Duration { return e.quorumSince }

func (e *View) GetSelf() *roster.Member { return e.self }

func (e *View) HasQuorum() bool { return e.hasQuorum }

func (e *View) GetSpan() LiveSpan { return e.spans[0] }
