package engine

import (
	"slices"
	"time"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/chain/roster"
	"rowena.example/snownet/internal/protocol/liveness"
	"rowena.example/snownet/internal/protocol/proposer"
	"rowena.example/snownet/internal/protocol/relay"
	"rowena.example/snownet/internal/protocol/snow"
)

const (
	// handoverBlocks is how many blocks before a term's end transfers also go to the next term's proposer.
	handoverBlocks = 3
	// standbyCount is the number of backups that are kept ready to replace the proposer.
	standbyCount = 2
)

// liveSpan is a roster.Span with the number of its members that are not suspected.
type liveSpan struct {
	roster.Span
	liveCount int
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
	spans       []liveSpan
	hasQuorum   bool
	quorumSince time.Duration
	burstRounds int
	topology    relay.Topology
	// roles are those of the height after the tip, and nextRoles those of handoverBlocks later.
	roles, nextRoles proposer.Roles

	proposerName, backupName string
	collectorNames           []string
}

func (e *Engine) getID(slot roster.Slot) chain.ValidatorID { return e.peers.roster.GetMember(slot).ID }

func (e *Engine) isLive(slot roster.Slot) bool { return e.peers.live[slot] }

func (e *Engine) isMember(height uint64) bool {
	return e.peers.self != nil && e.peers.self.IsActive(height)
}

func (e *Engine) isInSite(id chain.ValidatorID) bool {
	slot, found := e.peers.roster.FindSlot(id)
	return found && e.peers.roster.GetMember(slot).Site == e.Self.Site
}

// adoptRoster resizes the per-slot arrays to the state's roster, and resets the slots that changed hands.
func (e *Engine) adoptRoster() {
	peers, next := &e.peers, e.state.Roster
	if peers.roster == next {
		return
	}
	previous := peers.roster
	if previous == nil || e.readiness.epoch != e.state.Epoch {
		// An epoch numbers its slots afresh, which voids everything indexed by slot.
		*peers, previous, e.poller.open = peerState{}, nil, nil
		e.readiness.start(e.now)
		e.readiness.epoch = e.state.Epoch
	}
	for slot := range roster.Slot(next.SlotCount()) {
		if int(slot) == len(peers.live) {
			peers.live, peers.heardSequence = append(peers.live, true), append(peers.heardSequence, 0)
		} else if previous.GetMember(slot).From == next.GetMember(slot).From {
			continue
		} else if previous.GetMember(slot).ID != next.GetMember(slot).ID {
			peers.heardSequence[slot] = 0
			delete(e.readiness.census.reports, slot)
		}
		peers.table.ResetSlot(e.now, slot)
	}
	peers.roster, peers.self, peers.isStale = next, nil, true
	if slot, found := next.FindSlot(e.Self.ID); found {
		peers.self, peers.selfSlot = next.GetMember(slot), slot
	}
	e.refreshPeers()
}

// notePeer records what every query and answer says about its sender and about who is live.
func (e *Engine) notePeer(from chain.ValidatorID, sequence uint64, heartbeats []byte) {
	e.peers.table.Merge(e.now, heartbeats)
	if slot, found := e.peers.roster.FindSlot(from); found {
		e.peers.heardSequence[slot] = max(e.peers.heardSequence[slot], sequence)
	}
}

// updateLiveness advances the node's heartbeat and updates its suspicions. A node that cannot
// vote, is behind or is about to stop keeps its heartbeat still, so that its peers route around it.
func (e *Engine) updateLiveness() {
	peers := &e.peers
	if peers.self != nil && e.canVote() && e.membership.mode != shuttingDown && e.isUpToDate() {
		peers.table.Beat(e.now, peers.selfSlot)
	}
	peers.table.Refresh(e.now, e.poller.closedQueries, e.poller.lastClosedAt, e.getBurstSize())
	if e.observesSilence() {
		peers.table.SuspectStale(e.now)
	}
	for slot, wasLive := range peers.live {
		if isLive := peers.table.IsLive(roster.Slot(slot)); isLive != wasLive {
			peers.live[slot], peers.isStale = isLive, true
		}
	}
}

// refreshPeers rebuilds what depends on the roster, the suspicions and the term.
func (e *Engine) refreshPeers() {
	peers, nextHeight := &e.peers, e.tree.getTip().height+1
	heightSum := e.tree.root.height + nextHeight
	termSum := nextHeight/proposer.TermLength + (nextHeight+handoverBlocks)/proposer.TermLength
	// While a roster change is on its way, the members differ from one height to the next.
	rosterMoves := len(peers.spans) > 1 && heightSum != peers.heightSum
	if !peers.isStale && termSum == peers.termSum && !rosterMoves {
		return
	}
	isNewTerm := termSum != peers.termSum || peers.spans == nil
	peers.isStale, peers.termSum, peers.heightSum = false, termSum, heightSum
	e.rebuildPopulation()
	e.rebuildTopology()
	peers.burstRounds = e.computeBurstRounds()

	previous := peers.roles
	peers.roles = proposer.AssignRoles(e.Genesis, peers.roster, nextHeight, e.Self, e.isLive)
	peers.nextRoles = proposer.AssignRoles(e.Genesis, peers.roster, nextHeight+handoverBlocks, e.Self, e.isLive)
	peers.nameRoles()
	if isNewTerm {
		e.openRelayStreams()
	}
	if !slices.Equal(previous.Proposers, peers.roles.Proposers) {
		e.proposal.blockedAt = e.now // The new proposer gets its full time before a backup steps in.
	}
	isSuspect := func(slot roster.Slot) bool { return !e.isLive(slot) }
	if slices.ContainsFunc(previous.Proposers, isSuspect) {
		e.handOverPool()
	}
	if slices.ContainsFunc(previous.Collectors, isSuspect) {
		e.transfers.rerouteBefore = e.now
	}
}

// openRelayStreams opens the streams that the node needs if it becomes a proposer or a root, so
// that the first block after the change waits for no handshake.
func (e *Engine) openRelayStreams() {
	slots := e.peers.topology.ListRootPeers()
	if rank := e.peers.nextRoles.Rank; rank >= 0 && rank <= standbyCount {
		for _, hop := range e.peers.topology.PlanProposal() {
			slots = append(slots, hop.To)
		}
	}
	for _, slot := range slots {
		e.output.Messages = append(e.output.Messages, Message{To: e.getID(slot)})
	}
}

func (e *Engine) rebuildPopulation() {
	peers, firstHeight := &e.peers, e.tree.root.height+1
	peers.population, peers.suspects, peers.spans = peers.population[:0], peers.suspects[:0], nil
	for _, span := range peers.roster.ListSpans(firstHeight) {
		peers.spans = append(peers.spans, liveSpan{Span: span})
	}
	for slot := range roster.Slot(peers.roster.SlotCount()) {
		switch member := peers.roster.GetMember(slot); {
		case member.Until <= firstHeight:
		case !e.isLive(slot):
			peers.suspects = append(peers.suspects, slot)
		default:
			peers.population = append(peers.population, slot)
			for i := range peers.spans {
				if member.IsActive(peers.spans[i].From) {
					peers.spans[i].liveCount++
				}
			}
		}
	}
	hadQuorum := peers.hasQuorum
	peers.hasQuorum = peers.spans[0].liveCount >= snow.GetQuorumSize(e.parameters.Theta, peers.spans[0].Size)
	if peers.hasQuorum && !hadQuorum {
		peers.quorumSince = e.now
	}
	// Without a quorum, rounds ask everyone, to find the peers that come back. The spans still
	// count only the live members, which understates the share drawn from, and so is safe.
	if !peers.hasQuorum || e.parameters.Consensus == chain.Classic {
		peers.population, peers.suspects = append(peers.population, peers.suspects...), peers.suspects[:0]
	}
}

func (e *Engine) rebuildTopology() {
	peers := &e.peers
	siteNames, sites := []string{e.Self.Site}, [][]relay.Member{nil}
	for slot := range roster.Slot(peers.roster.SlotCount()) {
		member := peers.roster.GetMember(slot)
		if member.Until <= e.tree.root.height+1 {
			continue
		}
		index := slices.Index(siteNames, member.Site)
		if index < 0 {
			index, siteNames, sites = len(sites), append(siteNames, member.Site), append(sites, nil)
		}
		sites[index] = append(sites[index], relay.Member{Slot: slot, Live: e.isLive(slot)})
	}
	peers.topology = relay.Topology{Self: peers.selfSlot, LocalSite: sites[0], RemoteSites: sites[1:]}
}
