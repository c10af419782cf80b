package engine

import (
	"slices"
	"time"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/chain/roster"
	"rowena.example/snownet/internal/protocol/snow"
)

const (
	// Step's deadlines are at most idleRoundInterval apart, so a longer gap between inputs means that
	// the process was not running. After shortPauseThreshold its peers may suspect it, and after
	// pauseThreshold it must catch up before it serves reads.
	shortPauseThreshold = idleRoundInterval + 200*time.Millisecond
	pauseThreshold      = 1500 * time.Millisecond
	// maxSyncDelay is how long a write may wait for the disk before the node stops voting.
	maxSyncDelay = time.Second
	// minRosterWithSlack is the least roster in which a validator may forget its votes.
	minRosterWithSlack = int(1 / chain.ForgetfulShare)
	// maxHeightMarks caps readinessState.heightMarks. Past it, newer heights are not marked.
	maxHeightMarks = 64
)

// heightMark says when a peer first reported an accepted height.
type heightMark struct {
	height uint64
	at     time.Duration
}

// readinessState holds the three gates that a starting node passes: its disk is not an old copy,
// it holds enough blocks to vote, and it has accepted enough to serve reads.
type readinessState struct {
	startedAt, lastProgressAt time.Duration

	// heard holds the members that have answered, until diskChecked.
	heard       map[roster.Slot]bool
	diskChecked bool
	// The node votes once it holds a chain up to votingHeight, which is set with diskChecked.
	votingHeight uint64
	holdsChain   bool
	servesReads  bool
	census       census

	// awaitsNews says that no peer has answered a query sent since resumedAt, the end of a pause.
	awaitsNews bool
	resumedAt  time.Duration

	networkHeight uint64
	// heightMarks has the reported heights above the durable one, lowest first.
	heightMarks         []heightMark
	epoch, networkEpoch uint32

	// Either of these halts the engine.
	needsNewKey bool
	divergence  error
}

func (r *readinessState) start(now time.Duration) {
	*r = readinessState{
		startedAt: now, lastProgressAt: now, heard: map[roster.Slot]bool{}, census: census{since: now},
		networkEpoch: r.networkEpoch, needsNewKey: r.needsNewKey, divergence: r.divergence,
	}
}

// closeReadGate makes the node prove again, from new answers, that it has caught up.
func (r *readinessState) closeReadGate(now time.Duration) {
	r.servesReads, r.census = false, census{since: now}
}

// noteGap distrusts what the node knew before a gap in its inputs, if the process was paused.
func (r *readinessState) noteGap(now, gap time.Duration) {
	if gap > shortPauseThreshold {
		r.awaitsNews, r.resumedAt = true, now
	}
	if gap > pauseThreshold {
		r.closeReadGate(now)
	}
}

func (r *readinessState) noteProgress(now time.Duration, durableHeight uint64) {
	r.lastProgressAt, r.census.hasNews = now, true
	r.heightMarks = slices.DeleteFunc(r.heightMarks, func(mark heightMark) bool { return mark.height <= durableHeight })
}

func (e *Engine) diverge(cause error) {
	if e.readiness.divergence == nil {
		e.readiness.divergence = cause
	}
}

// isHalted reports whether the engine has stopped taking part for good.
func (e *Engine) isHalted() bool { return e.readiness.divergence != nil || e.readiness.needsNewKey }

// isFarBehind reports whether polls alone cannot bring the node up to date.
func (e *Engine) isFarBehind() bool {
	return e.readiness.networkHeight > e.getHorizon() || e.readiness.networkEpoch > e.state.Epoch
}

func (e *Engine) canVote() bool {
	return e.readiness.holdsChain && !e.isFarBehind() && e.getSyncDelay(e.now) < maxSyncDelay
}

// isUpToDate reports whether the node holds every block that its peers have accepted, as far as it
// can tell. Until then its votes would be missing from their rounds, and its proposals stale.
func (e *Engine) isUpToDate() bool {
	return !e.readiness.awaitsNews && e.tree.getTip().height >= e.readiness.networkHeight
}

func (e *Engine) needsCensus() bool { return !e.readiness.servesReads || e.membership.mode == draining }

// noteReport records what an answer says about its sender's progress and about this node's disk.
func (e *Engine) noteReport(from chain.ValidatorID, askedAt time.Duration, a *answer) {
	r := &e.readiness
	// Peers hear only of synced votes, so an intact disk is never behind them.
	r.needsNewKey = r.needsNewKey || a.heardSequence > e.log.published.sequence
	if askedAt >= r.resumedAt && (from != e.Self.ID || e.peers.spans[0].Size == 1) {
		r.awaitsNews = false
	}
	if a.acceptedHeight > r.networkHeight {
		r.networkHeight = a.acceptedHeight
		if a.acceptedHeight > e.state.Height && len(r.heightMarks) < maxHeightMarks {
			r.heightMarks = append(r.heightMarks, heightMark{a.acceptedHeight, e.now})
		}
	}
	if slot, found := e.peers.roster.FindSlot(from); found {
		if !r.diskChecked {
			r.heard[slot] = true
		}
		if e.needsCensus() {
			r.census.addReport(slot, askedAt, a.report)
		}
	}
}

func (e *Engine) updateReadiness() {
	r := &e.readiness
	if !r.diskChecked && e.hasHeardEnough() {
		r.diskChecked, r.heard, r.votingHeight = true, nil, r.networkHeight
	}
	if e.isFarBehind() {
		r.closeReadGate(e.now)
		return
	}
	if r.diskChecked && !r.holdsChain && e.tree.getTip().height >= r.votingHeight {
		r.holdsChain, e.tree.dirty = true, true
		e.wakeAt(e.now)
	}
	if !r.census.hasNews {
		return
	}
	r.census.hasNews = false
	// Any block acknowledged above the durable height T was locked by over θ of height T+1's
	// roster, so over θ cannot also state at most T.
	if !r.servesReads && r.holdsChain && e.hasQuorumReporting(func(peer report) bool { return peer.greatestHeight <= e.state.Height }) {
		r.servesReads, r.census = true, census{since: e.now}
	}
	e.updateDeparture()
}

// hasHeardEnough reports whether enough peers have had the chance to expose an old disk. That is
// half a sample, or, in a roster too small for the slack, a quorum and every unsuspected member.
func (e *Engine) hasHeardEnough() bool {
	heard, size := e.readiness.heard, e.peers.spans[0].Size
	if size >= minRosterWithSlack {
		return len(heard) > min(size, e.parameters.SampleSize)/2
	}
	for slot := range roster.Slot(e.peers.roster.SlotCount()) {
		if e.isLive(slot) && !heard[slot] && e.peers.roster.GetMember(slot).IsActive(e.tree.root.height+1) {
			return false
		}
	}
	return len(heard) >= snow.GetQuorumSize(e.parameters.Theta, size)
}
