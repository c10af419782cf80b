package readiness

import (
	"cmp"
	"time"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/protocol/consensus"
	"rowena.example/snownet/internal/protocol/message"
	"rowena.example/snownet/internal/protocol/peers"
	"rowena.example/snownet/internal/protocol/step"
)

const (
	// MaxStepGap is the longest time between two steps of a running process.
	MaxStepGap = 400 * time.Millisecond
	// After a gap of shortPauseThreshold the node's peers may suspect it, and after PauseThreshold it
	// passes every gate again.
	shortPauseThreshold = MaxStepGap + 200*time.Millisecond
	PauseThreshold      = 1500 * time.Millisecond
	// MaxSyncDelay is how long a write may wait for the disk before the node stops voting.
	MaxSyncDelay = time.Second
	// maxAnswerGap is three idle rounds. A node that gets no answer for longer cannot answer queries either.
	maxAnswerGap = 3 * MaxStepGap
)

// Phase is the gate that the node has to pass next.
type Phase uint8

// A node returns to CheckingDisk after a long pause, and to ConfirmingHeight when it falls far behind.
const (
	CheckingDisk Phase = iota
	FetchingChain
	ConfirmingHeight
	Ready
)

// Gates tracks the node's Phase, and how far the network is ahead of it.
type Gates struct {
	step  *step.Context
	chain *consensus.Chain
	peers *peers.View

	phase                     Phase
	startedAt, lastProgressAt time.Duration
	// hasServed says that the node has been Ready in this epoch.
	hasServed bool
	// votingHeight is the chain that FetchingChain waits for.
	votingHeight uint64
	reports      progressReports
	// keepsReports says that another part tests the reports too.
	keepsReports bool

	// awaitsFreshAnswer says that no peer has answered a query sent since resumedAt, the end of a pause.
	awaitsFreshAnswer bool
	resumedAt         time.Duration
	// lastAnswerAt is when a peer last answered.
	lastAnswerAt time.Duration

	// heightClaims and epochClaims have the peers that report more than the durable state's.
	heightClaims, epochClaims claimList
	recentReports             []recentReport
	// requiredEpoch is from the driver, so no peer retracts it.
	requiredEpoch uint32
	// heightMarks has the reported heights above the durable one, lowest first.
	heightMarks   []heightMark
	trailedUntil  time.Duration
	imports       importState
	relapsesUntil time.Duration

	disk                          diskEvidence
	isDiskUnverified, needsNewKey bool
	unverifiedRosterReason        string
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
		keepsReports: g.keepsReports, epochClaims: g.epochClaims, requiredEpoch: g.requiredEpoch, needsNewKey: g.needsNewKey,
		isDiskUnverified: g.isDiskUnverified, unverifiedRosterReason: g.unverifiedRosterReason,
	}
	g.epochClaims.dropUpTo(uint64(g.step.Epoch))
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

// IsHalted reports whether the engine has stopped taking part for good.
func (g *Gates) IsHalted() bool { return g.chain.GetDivergence() != nil || g.needsNewKey }

// CanVote reports whether the node votes at the heights at which it is a member.
func (g *Gates) CanVote() bool {
	return g.hasPassedDiskGate() && !g.IsFarBehind() && g.chain.GetSyncDelay(g.step.Now) < MaxSyncDelay
}

// AwaitsFreshAnswer reports whether what the node knows of its peers may predate a pause.
func (g *Gates) AwaitsFreshAnswer() bool { return g.awaitsFreshAnswer }

// IsFit reports whether the node can vote and holds every block that its peers have accepted, as far
// as it can tell. Until then its votes would be missing from their rounds, and its proposals stale.
func (g *Gates) IsFit() bool {
	return g.CanVote() && !g.awaitsFreshAnswer && g.chain.GetTip().Height >= g.getNetworkHeight()
}

// ReceivesAnswers reports whether a peer has answered within maxAnswerGap.
func (g *Gates) ReceivesAnswers() bool { return g.step.Now-g.lastAnswerAt <= maxAnswerGap }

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
		g.closeDiskGate(now)
	}
}

// NoteProgress records that the durable height has moved.
func (g *Gates) NoteProgress() {
	g.lastProgressAt, g.reports.hasChanged = g.step.Now, true
	g.pruneHeightClaims()
}

// NoteAnswer records what an answer of this epoch says about its sender's progress and about this node's disk.
func (g *Gates) NoteAnswer(from chain.ValidatorID, askedAt time.Duration, answer *message.Answer) {
	if from != g.step.Self.ID || g.peers.GetSpan().Size == 1 {
		g.lastAnswerAt, g.awaitsFreshAnswer = g.step.Now, g.awaitsFreshAnswer && askedAt < g.resumedAt
	}
	if slot, found := g.peers.GetRoster().FindSlot(from); found {
		if g.phase == CheckingDisk && askedAt >= g.disk.closedAt {
			g.noteWitness(slot, answer.Report)
		}
		if disk := &g.disk; disk.chainHeldAt > 0 && askedAt >= disk.chainHeldAt && answer.GreatestHeight >= disk.greatestHeight {
			disk.hasHeardLocks = true
		}
		if g.NeedsReports() {
			g.reports.addReport(slot, askedAt, answer.Report)
		}
		if g.isActiveMember(slot) {
			g.noteRecentReport(from, askedAt, answer.Report)
		}
	}
	g.NoteHeardSequence(from, askedAt, answer.HeardSequence)
	g.noteHeightClaim(from, askedAt, answer.AcceptedHeight)
}

// Update passes the gates that it can. It reports whether HasQuorumReporting may have a new result.
func (g *Gates) Update() (hasNewReports bool) {
	g.expireEpochClaims()
	g.updateTrailing()
	g.settleDispute()
	g.updateImport()
	if g.phase == CheckingDisk {
		g.updateDiskGate()
	}
	if g.IsFarBehind() {
		g.closeReadGate(g.step.Now)
		return false
	}
	if g.phase == FetchingChain && g.holdsWitnessedChain() {
		if g.isDiskUnverified {
			g.disk.retakenHeight = min(g.disk.greatestHeight, g.chain.GetHorizon())
		}
		g.phase, g.reports.hasChanged, g.isDiskUnverified = ConfirmingHeight, true, false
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
		g.phase, g.reports, g.hasServed = Ready, progressReports{since: g.step.Now}, true
		// No earlier process had accepted more, and none votes above its horizon.
		g.disk.lastVotedHeight = cmp.Or(g.disk.lastVotedHeight, g.chain.GetHorizon())
	}
	return hasNewReports
}
