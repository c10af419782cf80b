// Package readiness owns the gates that a starting node passes before it votes and serves reads.
package readiness

import (
	"slices"
	"time"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/chain/roster"
	"rowena.example/snownet/internal/protocol/consensus"
	"rowena.example/snownet/internal/protocol/message"
	"rowena.example/snownet/internal/protocol/peers"
	"rowena.example/snownet/internal/protocol/snow"
	"rowena.example/snownet/internal/protocol/step"
)

// Gates is not safe for concurrent use.
type Gates struct {
	step  *step.Context
	chain *consensus.Chain
	peers *peers.View

	readiness  readinessState
	isDraining bool
}

// New returns the part in its initial state.
func New(context *step.Context, blocks *consensus.Chain, view *peers.View) *Gates {
	return &Gates{step: context, chain: blocks, peers: view}
}

const (
	// Step's deadlines are at most idleRoundInterval apart, so a longer gap between inputs means that
	// the process was not running. After shortPauseThreshold its peers may suspect it, and after
	// PauseThreshold it must catch up before it serves reads.
	shortPauseThreshold = 600 * time.Millisecond
	PauseThreshold      = 1500 * time.Millisecond
	// MaxSyncDelay is how long a write may wait for the disk before the node stops voting.
	MaxSyncDelay = time.Second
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
	votingHeight    uint64
	holdsChain      bool
	servesReads     bool
	progressReports progressReports

	// awaitsFreshAnswer says that no peer has answered a query sent since resumedAt, the end of a pause.
	awaitsFreshAnswer bool
	resumedAt         time.Duration

	networkHeight uint64
	// heightMarks has the reported heights above the durable one, lowest first.
	heightMarks         []heightMark
	epoch, networkEpoch uint32

	// Either of these halts the engine.
	needsNewKey bool
}

func (r *readinessState) start(now time.Duration) {
	*r = readinessState{
		startedAt: now, lastProgressAt: now, heard: map[roster.Slot]bool{}, progressReports: progressReports{since: now},
		networkEpoch: r.networkEpoch, needsNewKey: r.needsNewKey,
	}
}

// closeReadGate makes the node prove again, from new answers, that it has caught up.
func (r *readinessState) closeReadGate(now time.Duration) {
	r.servesReads, r.progressReports = false, progressReports{since: now}
}

// noteGap distrusts what the node knew before a gap in its inputs, if the process was paused.
func (r *readinessState) noteGap(now, gap time.Duration) {
	if gap > shortPauseThreshold {
		r.awaitsFreshAnswer, r.resumedAt = true, now
	}
	if gap > PauseThreshold {
		r.closeReadGate(now)
	}
}

func (r *readinessState) noteProgress(now time.Duration, durableHeight uint64) {
	r.lastProgressAt, r.progressReports.hasChanged = now, true
	r.heightMarks = slices.DeleteFunc(r.heightMarks, func(mark heightMark) bool { return mark.height <= durableHeight })
}

// IsFarBehind reports whether polls alone cannot bring the node up to date.
func (e *Gates) IsFarBehind() bool {
	return e.readiness.networkHeight > e.chain.GetHorizon() || e.readiness.networkEpoch > e.chain.GetState().Epoch
}

func (e *Gates) CanVote() bool {
	return e.readiness.holdsChain && !e.IsFarBehind() && e.chain.GetSyncDelay(e.step.Now) < MaxSyncDelay
}

// IsUpToDate reports whether the node holds every block that its peers have accepted, as far as it
// can tell. Until then its votes would be missing from their rounds, and its proposals stale.
func (e *Gates) IsUpToDate() bool {
	return !e.readiness.awaitsFreshAnswer && e.chain.GetTip().Height >= e.readiness.networkHeight
}

func (e *Gates) needsReports() bool { return !e.readiness.servesReads || e.isDraining }

// NoteReport records what an answer says about its sender's progress and about this node's disk.
func (e *Gates) NoteReport(from chain.ValidatorID, askedAt time.Duration, a *message.Answer) {
	r := &e.readiness
	// Peers hear only of synced votes, so an intact disk is never behind them.
	r.needsNewKey = r.needsNewKey || a.HeardSequence > e.chain.GetSequence()
	if askedAt >= r.resumedAt && (from != e.step.Self.ID || e.peers.GetSpan().Size == 1) {
		r.awaitsFreshAnswer = false
	}
	if a.AcceptedHeight > r.networkHeight {
		r.networkHeight = a.AcceptedHeight
		if a.AcceptedHeight > e.chain.GetState().Height && len(r.heightMarks) < maxHeightMarks {
			r.heightMarks = append(r.heightMarks, heightMark{a.AcceptedHeight, e.step.Now})
		}
	}
	if slot, found := e.peers.GetRoster().FindSlot(from); found {
		if !r.diskChecked {
			r.heard[slot] = true
		}
		if e.needsReports() {
			r.progressReports.addReport(slot, askedAt, a.Report)
		}
	}
}

func (e *Gates) UpdateReadiness() (hasNewReports bool) {
	r := &e.readiness
	if !r.diskChecked && e.hasHeardEnough() {
		r.diskChecked, r.heard, r.votingHeight = true, nil, r.networkHeight
	}
	if e.IsFarBehind() {
		r.closeReadGate(e.step.Now)
		return false
	}
	if r.diskChecked && !r.holdsChain && e.chain.GetTip().Height >= r.votingHeight {
		r.holdsChain = true
		e.chain.MarkDirty()
		e.step.WakeAt(e.step.Now)
	}
	if !r.progressReports.hasChanged {
		return false
	}
	r.progressReports.hasChanged = false
	// Any block acknowledged above the durable height T was locked by over θ of height T+1's
	// roster, so over θ cannot also state at most T.
	if !r.servesReads && r.holdsChain && e.HasQuorumReporting(func(peer message.Report) bool { return peer.GreatestHeight <= e.chain.GetState().Height }) {
		r.servesReads, r.progressReports = true, progressReports{since: e.step.Now}
	}
	return true
}

// hasHeardEnough reports whether enough peers have had the chance to expose an old disk. That is
// half a sample, or, in a roster too small for the slack, a quorum and every unsuspected member.
func (e *Gates) hasHeardEnough() bool {
	heard, size := e.readiness.heard, e.peers.GetSpan().Size
	if size >= minRosterWithSlack {
		return len(heard) > min(size, e.step.Parameters.SampleSize)/2
	}
	for slot := range roster.Slot(e.peers.GetRoster().SlotCount()) {
		if e.peers.IsLive(slot) && !heard[slot] && e.peers.GetRoster().GetMember(slot).IsActive(e.chain.GetRoot().Height+1) {
			return false
		}
	}
	return len(heard) >= snow.GetQuorumSize(e.step.Parameters.Theta, size)
}

func (e *Gates) ServesReads() bool { return e.readiness.servesReads }

func (e *Gates) IsDiskChecked() bool { return e.readiness.diskChecked }

func (e *Gates) GetStartedAt() time.Duration { return e.readiness.startedAt }

func (e *Gates) GetLastProgressAt() time.Duration { return e.readiness.lastProgressAt }

func (e *Gates) AwaitsFreshAnswer() bool { return e.readiness.awaitsFreshAnswer }

func (e *Gates) NeedsNewKey() bool { return e.readiness.needsNewKey }

func (e *Gates) GetNetworkHeight() uint64 { return e.readiness.networkHeight }

func (e *Gates) GetNetworkEpoch() uint32 { return e.readiness.networkEpoch }

func (e *Gates) GetEpoch() uint32 { return e.readiness.epoch }

func (e *Gates) IsHalted() bool { return e.chain.GetDivergence() != nil || e.readiness.needsNewKey }

func (e *Gates) Start() {
	e.readiness.start(e.step.Now)
	e.readiness.epoch = e.chain.GetState().Epoch
}

func (e *Gates) SetDraining(isDraining bool) { e.isDraining = isDraining }

func (e *Gates) NoteTime(now time.Duration) { e.readiness.noteGap(now, now-e.step.Now) }

func (e *Gates) NoteProgress() { e.readiness.noteProgress(e.step.Now, e.chain.GetState().Height) }

func (e *Gates) NoteEpoch(epoch uint32) {
	e.readiness.networkEpoch = max(e.readiness.networkEpoch, epoch)
}

func (e *Gates) ForgetSlot(slot roster.Slot) { delete(e.readiness.progressReports.reports, slot) }

func (e *Gates) GetLag(now time.Duration) time.Duration {
	if marks := e.readiness.heightMarks; len(marks) > 0 {
		return now - marks[0].at
	}
	return 0
}

func (e *Gates) NoteRound(startedAt time.Duration, draw peers.Draw, answers []consensus.SampledAnswer) {
	if e.needsReports() {
		e.readiness.progressReports.addRound(startedAt, draw, answers)
	}
}
