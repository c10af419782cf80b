// Package readiness owns the gates that a starting node passes: its disk is not an old copy, it holds
// enough blocks to vote, and it has accepted enough to serve reads.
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

const (
	// MaxStepGap is the longest time between two steps of a running process.
	MaxStepGap = 400 * time.Millisecond
	// After a gap of shortPauseThreshold the node's peers may suspect it, and after PauseThreshold it
	// must catch up before it serves reads.
	shortPauseThreshold = MaxStepGap + 200*time.Millisecond
	PauseThreshold      = 1500 * time.Millisecond
	// MaxSyncDelay is how long a write may wait for the disk before the node stops voting.
	MaxSyncDelay = time.Second
	// In a roster of at least minRosterWithSlack, diskWitnessCount peers get the chance to expose an old disk.
	minRosterWithSlack, diskWitnessCount = int(1 / chain.ForgetfulShare), 11
	// maxHeightMarks caps Gates.heightMarks. Past it, newer heights are not marked.
	maxHeightMarks = 64
)

// Phase is the gate that the node has to pass next.
type Phase uint8

// A node returns to ConfirmingHeight after a long pause, or when it falls far behind.
const (
	CheckingDisk Phase = iota
	FetchingChain
	ConfirmingHeight
	Ready
)

// heightMark says when a peer first reported an accepted height.
type heightMark struct {
	height uint64
	at     time.Duration
}

// Gates tracks the node's Phase, and how far the network is ahead of it.
type Gates struct {
	step  *step.Context
	chain *consensus.Chain
	peers *peers.View

	phase                     Phase
	startedAt, lastProgressAt time.Duration
	// witnesses holds the members that have answered, in CheckingDisk.
	witnesses snow.Set
	// votingHeight is the chain that FetchingChain waits for.
	votingHeight uint64
	reports      progressReports
	// keepsReports says that another part tests the reports too.
	keepsReports bool

	// awaitsFreshAnswer says that no peer has answered a query sent since resumedAt, the end of a pause.
	awaitsFreshAnswer bool
	resumedAt         time.Duration

	networkHeight uint64
	networkEpoch  uint32
	// heightMarks has the reported heights above the durable one, lowest first.
	heightMarks []heightMark
	needsNewKey bool
}

// New returns closed Gates. Call Reset before anything else.
func New(context *step.Context, blocks *consensus.Chain, view *peers.View) *Gates {
	return &Gates{step: context, chain: blocks, peers: view}
}

// Reset closes every gate, at the start of the process or of an epoch.
func (g *Gates) Reset() {
	now := g.step.Now
	*g = Gates{
		step: g.step, chain: g.chain, peers: g.peers, startedAt: now, lastProgressAt: now, reports: progressReports{since: now},
		keepsReports: g.keepsReports, networkEpoch: g.networkEpoch, needsNewKey: g.needsNewKey,
	}
}

// GetPhase returns the gate that the node has to pass next.
func (g *Gates) GetPhase() Phase { return g.phase }

// GetStartedAt returns the time of the last Reset.
func (g *Gates) GetStartedAt() time.Duration { return g.startedAt }

// GetLastProgressAt returns when the durable height last moved.
func (g *Gates) GetLastProgressAt() time.Duration { return g.lastProgressAt }

// GetRunningTime returns how long before now the last pause ended, or 0 if one has lasted until now.
func (g *Gates) GetRunningTime(now time.Duration) time.Duration {
	if now-g.step.Now > shortPauseThreshold {
		return 0
	}
	return now - g.resumedAt
}

// GetNetworkHead returns the greatest accepted height and epoch that a peer has reported.
func (g *Gates) GetNetworkHead() (height uint64, epoch uint32) {
	return g.networkHeight, g.networkEpoch
}

// GetLag returns how long before now a peer first reported a height that is not yet durable here.
func (g *Gates) GetLag(now time.Duration) time.Duration {
	if len(g.heightMarks) == 0 {
		return 0
	}
	return now - g.heightMarks[0].at
}

// NeedsNewKey reports whether peers remember votes that the log lacks.
func (g *Gates) NeedsNewKey() bool { return g.needsNewKey }

// IsHalted reports whether the engine has stopped taking part for good.
func (g *Gates) IsHalted() bool { return g.chain.GetDivergence() != nil || g.needsNewKey }

// IsFarBehind reports whether polls alone cannot bring the node up to date.
func (g *Gates) IsFarBehind() bool {
	return g.networkHeight > g.chain.GetHorizon() || g.networkEpoch > g.step.Epoch
}

// CanVote reports whether the node votes at the heights at which it is a member.
func (g *Gates) CanVote() bool {
	return g.phase >= ConfirmingHeight && !g.IsFarBehind() && g.chain.GetSyncDelay(g.step.Now) < MaxSyncDelay
}

// AwaitsFreshAnswer reports whether what the node knows of its peers may predate a pause.
func (g *Gates) AwaitsFreshAnswer() bool { return g.awaitsFreshAnswer }

// IsFit reports whether the node can vote and holds every block that its peers have accepted, as far
// as it can tell. Until then its votes would be missing from their rounds, and its proposals stale.
func (g *Gates) IsFit() bool {
	return g.CanVote() && !g.awaitsFreshAnswer && g.chain.GetTip().Height >= g.networkHeight
}

// closeReadGate makes the node prove again, from new answers, that it has caught up.
func (g *Gates) closeReadGate(now time.Duration) {
	g.phase, g.reports = min(g.phase, ConfirmingHeight), progressReports{since: now}
}

// NoteInput distrusts what the node knew before a gap in its inputs, if the process was paused.
func (g *Gates) NoteInput(now time.Duration) {
	gap := now - g.step.Now
	if gap > shortPauseThreshold {
		g.awaitsFreshAnswer, g.resumedAt = true, now
	}
	if gap > PauseThreshold {
		g.closeReadGate(now)
	}
}

// NoteProgress records that the durable height has moved.
func (g *Gates) NoteProgress() {
	g.lastProgressAt, g.reports.hasChanged = g.step.Now, true
	g.heightMarks = slices.DeleteFunc(g.heightMarks, func(mark heightMark) bool { return mark.height <= g.chain.GetState().Height })
}

// NoteEpoch records the epoch of a peer's packet.
func (g *Gates) NoteEpoch(epoch uint32) { g.networkEpoch = max(g.networkEpoch, epoch) }

// NoteAnswer records what an answer says about its sender's progress and about this node's disk.
func (g *Gates) NoteAnswer(from chain.ValidatorID, askedAt time.Duration, answer *message.Answer) {
	// Peers hear only of synced votes, so an intact disk is never behind them.
	g.needsNewKey = g.needsNewKey || answer.HeardSequence > g.chain.GetSequence()
	if askedAt >= g.resumedAt && (from != g.step.Self.ID || g.peers.GetSpan().Size == 1) {
		g.awaitsFreshAnswer = false
	}
	if answer.AcceptedHeight > g.networkHeight {
		g.networkHeight = answer.AcceptedHeight
		if g.networkHeight > g.chain.GetState().Height && len(g.heightMarks) < maxHeightMarks {
			g.heightMarks = append(g.heightMarks, heightMark{g.networkHeight, g.step.Now})
		}
	}
	if slot, found := g.peers.GetRoster().FindSlot(from); found && g.NeedsReports() {
		g.witnesses.Add(slot)
		g.reports.addReport(slot, askedAt, answer.Report)
	}
}

// Update passes the gates that it can. It reports whether HasQuorumReporting may have a new result.
func (g *Gates) Update() (hasNewReports bool) {
	if g.phase == CheckingDisk && g.hasEnoughWitnesses() {
		g.phase, g.votingHeight = FetchingChain, g.networkHeight
	}
	if g.IsFarBehind() {
		g.closeReadGate(g.step.Now)
		return false
	}
	if g.phase == FetchingChain && g.chain.GetTip().Height >= g.votingHeight {
		g.phase, g.reports.hasChanged = ConfirmingHeight, true
		g.chain.MarkDirty()
		g.step.WakeAt(g.step.Now)
	}
	hasNewReports, g.reports.hasChanged = g.reports.hasChanged, false
	// Any block acknowledged above the durable height T was locked by a quorum of height T+1's
	// roster, so a quorum cannot also state at most T.
	height := g.chain.GetState().Height
	// No header confirms the result of the last version-1 blocks, so a wrong ledger shows only at the next block.
	isResultConfirmed := height == 0 || g.chain.GetState().Rules != chain.Rules1
	if hasNewReports && g.phase == ConfirmingHeight && isResultConfirmed && g.HasQuorumReporting(func(peer message.Report) bool { return peer.GreatestHeight <= height }) {
		g.phase, g.reports = Ready, progressReports{since: g.step.Now}
	}
	return hasNewReports
}

// hasEnoughWitnesses reports whether enough peers have had the chance to expose an old disk. In a
// roster too small for the slack, that is a quorum and every unsuspected member.
func (g *Gates) hasEnoughWitnesses() bool {
	members, size := g.peers.GetRoster(), g.peers.GetSpan().Size
	if size >= minRosterWithSlack {
		return g.witnesses.Count() >= min(size/2+1, diskWitnessCount)
	}
	for slot := range roster.Slot(members.SlotCount()) {
		if g.peers.IsLive(slot) && !g.witnesses.Contains(slot) && members.GetMember(slot).IsActive(g.chain.GetRoot().Height+1) {
			return false
		}
	}
	return g.witnesses.Count() >= snow.GetQuorumSize(g.step.Parameters.Theta, size)
}
