package readiness

import (
	"cmp"
	"time"

	"rowena.example/snownet/internal/chain/roster"
	"rowena.example/snownet/internal/protocol/message"
	"rowena.example/snownet/internal/protocol/snow"
)

const (
	// disputeStallTimeout is how long the chain must stall, with canDismissDispute true, before a dispute ends early.
	disputeStallTimeout = 3 * time.Second
	// At most one in faultyDivisor members is assumed to run a faulty release.
	faultyDivisor = 5
)

// memberCensus is what the members' answers to this process say about the votes of earlier ones.
type memberCensus struct {
	// checked is the part of answered that has passed its own disk gate.
	answered, checked snow.Set
	// greatestHeight is the greatest locked or accepted height in a member's first answer.
	greatestHeight uint64
	// startHorizon is the node's own horizon before the first answer.
	startHorizon uint64
	// completedAt is the time since which canDismissDispute is true, or 0.
	completedAt time.Duration
}

func (g *Gates) noteCensusAnswer(slot roster.Slot, report message.Report) {
	census := &g.disk.census
	census.startHorizon = cmp.Or(census.startHorizon, g.chain.GetHorizon())
	if !census.answered.Contains(slot) {
		census.greatestHeight = max(census.greatestHeight, report.GreatestHeight)
	}
	if census.answered.Add(slot); report.IsDiskChecked {
		census.checked.Add(slot)
	}
}

// dismissStalledDispute ends a dispute whose abstention cannot end, because the chain needs this node's votes.
func (g *Gates) dismissStalledDispute() {
	disk := &g.disk
	if !g.canDismissDispute() {
		disk.census.completedAt = 0
		return
	}
	disk.census.completedAt = cmp.Or(disk.census.completedAt, g.step.Now)
	if !g.step.AwaitDeadline(max(disk.census.completedAt, g.lastProgressAt, g.resumedAt) + disputeStallTimeout) {
		return
	}
	for _, listed := range disk.sequenceClaims {
		if slot, found := g.peers.GetRoster().FindSlot(listed.from); found {
			disk.confirmers.Add(slot)
		}
	}
	disk.isDisputed, disk.retakenHeight, disk.lockDeadline = false, disk.census.greatestHeight, g.step.Now+witnessTimeout
	g.adoptDisputedSequences()
	g.chain.MarkDirty()
	g.step.WakeAt(g.step.Now)
}

// canDismissDispute reports whether nothing corroborates the claims of lost votes, and the node has the
// evidence on which a known copy may vote, in case they are true: the chain of a witness from every quorum.
func (g *Gates) canDismissDispute() bool {
	census := &g.disk.census
	if !g.mayRepeatLostVote() || g.hasStartedUnverified || g.phase < ConfirmingHeight || !g.ReceivesAnswers() ||
		len(g.disk.sequenceClaims)*faultyDivisor > g.peers.GetSpan().Size || g.chain.GetTip().Height < census.greatestHeight {
		return false
	}
	// If a whole quorum is in doubt, a member that is far ahead corroborates its restore.
	return g.intersectsEveryQuorum(census.checked) || g.countMembersOutside(census.answered) == 0 && census.greatestHeight <= census.startHorizon
}
