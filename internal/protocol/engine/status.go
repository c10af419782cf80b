package engine

import (
	"errors"
	"fmt"
	"time"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/payments/execution"
	"rowena.example/snownet/internal/protocol/membership"
	"rowena.example/snownet/internal/protocol/peers"
	"rowena.example/snownet/internal/protocol/proposer"
	"rowena.example/snownet/internal/protocol/readiness"
	"rowena.example/snownet/internal/protocol/snow"
	"rowena.example/snownet/internal/protocol/verification"
)

// Health is a node's verdict on itself.
type Health string

// A node is ready for clients only while it is Serving or Joining.
const (
	Serving    Health = "serving"
	Joining    Health = "joining"
	Lagging    Health = "lagging"
	CatchingUp Health = "catching_up"
	Stalled    Health = "stalled"
	Draining   Health = "draining"
	Diverged   Health = "diverged"
)

// Status is the engine's state as its driver and operators see it.
type Status struct {
	Health Health
	Reason string
	// ServesReads is false until the node has caught up. Reads and submissions are refused meanwhile.
	ServesReads bool
	// IsConfirmed is false during a stall, also if Health names another problem. A recovery may then have replaced the chain.
	IsConfirmed bool
	// IsBusy says that other nodes would answer a client sooner.
	IsBusy bool
	// Slowness names what makes the node much slower than most of its peers, or is empty.
	Slowness string
	// Member reports whether the node is in the roster of the next height.
	Member bool
	// Voting reports whether the node is a member and casts votes.
	Voting bool
	// NeedsSync asks the driver to fetch accepted blocks for ImportAccepted, or a newer snapshot.
	NeedsSync bool
	// NeedsNewKey reports that a quorum remembers votes which the log lacks. The driver must replace
	// the ValidatorID and start a new Engine.
	NeedsNewKey bool
	// DisputedBy is readiness.Gates.GetClaimant.
	DisputedBy string
	// CanExit reports that a BeginDrain or BeginShutdown has finished.
	CanExit bool

	// DurableHeight is the height that clients may hear of. DecidedHeight may be ahead of it.
	DurableHeight, DecidedHeight uint64
	// NetworkHeight is the greatest accepted height that a peer reports and the others do not refute.
	NetworkHeight uint64
	// Lag is how long ago a peer first reported a height that is not yet durable here.
	Lag time.Duration

	// Disagreement is set while the node is stalled at a block that it finds invalid.
	Disagreement *Disagreement

	RosterSize, LiveCount int
	// Proposer, Backup and Collectors are node names, as this node sees the roles now.
	Proposer, Backup string
	Collectors       []string

	// Demotions lists the proposers that this node passes over, oldest first.
	Demotions []peers.Demotion
	// InvalidProposals outlast their demotions.
	InvalidProposals []peers.InvalidProposal
	// Forgeries are the invalid signatures that had enough verdicts. IsOverBudget says that the node relies on verdicts.
	Forgeries    []verification.Forgery
	IsOverBudget bool
	Verify       chain.Verification
	// Bottleneck names the stage that limits an overloaded network, or is empty.
	Bottleneck string

	PendingTransfers, PooledTransfers, UndecidedBlocks, OpenRounds int
	Counters                                                       Counters
}

// Disagreement describes a block that its proposer finds valid, and this node does not.
type Disagreement struct {
	Height            uint64
	BlockID           chain.Hash
	Proposer          string
	Claimed, Computed chain.Hash
	// Cause is set instead of the two results if the block has another fault, such as a signature.
	Cause string
}

const (
	// maxLag is how far a serving node may trail its peers.
	maxLag = 1500 * time.Millisecond
	// A node whose transfers have timed out on maxFailedRoutes in a row, and for minUnackedTime, cannot forward.
	maxFailedRoutes, minUnackedTime = 3, 300 * time.Millisecond
	// While a quorum answers, a node that loses over maxLossShare of its queries has a degraded link or core.
	maxLossShare = 0.5
	// stallTimeout without a new block is a stall: an idle network makes one every second.
	stallTimeout = 4 * time.Second
	// fetchTimeout without progress makes a node that is behind ask for a sync.
	fetchTimeout = time.Second
)

// HasMissedAck reports whether peer has missed or refused the last acknowledgement that this node expected of it.
func (e *Engine) HasMissedAck(peer chain.ValidatorID) bool { return e.peers.HasMissedAck(peer) }

// GetStatus returns the one verdict that the API, the metrics and the commands all report.
func (e *Engine) GetStatus(now time.Duration) Status {
	span, roles, height, isHalted := e.peers.GetSpan(), e.peers.GetRoles(), e.chain.GetState().Height, e.gates.IsHalted()
	networkHeight, _ := e.gates.GetNetworkHead()
	status := Status{
		ServesReads: e.gates.GetPhase() == readiness.Ready && !isHalted && now-e.step.Now <= readiness.PauseThreshold,
		Member:      e.peers.IsMember(height + 1), NeedsNewKey: e.gates.NeedsNewKey(), DisputedBy: e.gates.GetClaimant(),
		CanExit: e.membership.HasFinished(now) && e.forwarder.HasFinished() || isHalted && e.membership.GetMode() == membership.ShuttingDown,

		DurableHeight: height, DecidedHeight: e.chain.GetRoot().Height, NetworkHeight: max(networkHeight, height), Lag: e.gates.GetLag(now),
		RosterSize: span.Size, LiveCount: span.LiveCount, Collectors: e.peers.ListNames(roles.Collectors),
		Demotions: e.peers.ListDemotions(), InvalidProposals: e.peers.ListInvalidProposals(), Bottleneck: e.findBottleneck(now),

		PendingTransfers: e.forwarder.CountPending(), PooledTransfers: e.forwarder.CountPooled(),
		UndecidedBlocks: len(e.chain.ListUndecided()), OpenRounds: e.poller.CountOpenRounds(), Counters: e.step.Counters,
	}
	status.Forgeries, status.IsOverBudget, status.Verify = e.verifier.ListForgeries(), e.verifier.IsOverBudget(), e.step.Parameters.Verify
	status.IsBusy, status.Slowness = e.isBusy(now), e.peers.DescribeSlowness()
	status.Voting = status.Member && e.gates.CanVote() && !isHalted
	if len(roles.Proposers) > 0 {
		status.Proposer = e.peers.GetRoster().GetMember(roles.Proposers[0]).Name
	}
	if len(roles.Backups) > 0 {
		status.Backup = e.peers.GetRoster().GetMember(roles.Backups[0]).Name
	}
	idleTime := now - e.gates.GetLastProgressAt()
	// A stall that ends with the quorum's return is left to the polls: every node would open streams at once.
	isStalled := idleTime > stallTimeout && (!e.peers.HasQuorum() || e.peers.GetQuorumTime() > stallTimeout)
	// So is a pause, at first: a sync would download the blocks that the node is fetching.
	isStuck := (isStalled || status.Lag > fetchTimeout) && min(idleTime, e.gates.GetRunningTime(now)) > fetchTimeout
	status.NeedsSync = !isHalted && (e.gates.IsFarBehind() || e.gates.IsImporting() || isStuck)
	if idleTime > stallTimeout {
		status.Disagreement = e.findDisagreement()
	}
	status.Health, status.Reason = e.judgeHealth(now, &status)
	status.IsConfirmed = idleTime <= stallTimeout && e.peers.HasQuorum()
	return status
}

// isBusy reports whether the node has less spare CPU than most, has a poor link, or has lately trailed its peers' locks or decisions.
func (e *Engine) isBusy(now time.Duration) bool {
	self, slot := e.peers.GetSelf()
	return self != nil && e.peers.IsBusy(slot) || e.peers.HasPoorLink() || e.peers.LocksLate() || e.gates.HasTrailed(now)
}

// judgeHealth returns the most fundamental problem, so that a cause hides its symptoms.
func (e *Engine) judgeHealth(now time.Duration, status *Status) (Health, string) {
	_, networkEpoch := e.gates.GetNetworkHead()
	diskWait := e.gates.DescribeDiskWait()
	switch idleTime, syncDelay := now-e.gates.GetLastProgressAt(), e.chain.GetSyncDelay(now); {
	case e.chain.GetDivergence() != nil:
		return Diverged, e.chain.GetDivergence().Error()
	case status.NeedsNewKey:
		return CatchingUp, "peers remember votes that this disk lacks; rejoining as a new validator"
	case networkEpoch > e.step.Epoch:
		return CatchingUp, fmt.Sprintf("the network was recovered into epoch %d, and this node is in epoch %d", networkEpoch, e.step.Epoch)
	case e.membership.GetMode() == membership.Draining:
		if count := e.forwarder.CountUndelegated(); count > 0 {
			return Draining, fmt.Sprintf("no peer takes over %d transfers that await earlier nonces; add a node, or stop this one to drop them", count)
		}
		return Draining, "leaving the roster"
	case e.membership.GetMode() == membership.ShuttingDown:
		return Draining, "shutting down"
	case syncDelay >= readiness.MaxSyncDelay:
		return Lagging, fmt.Sprintf("a write has waited %s for the disk", syncDelay.Round(time.Second))
	case diskWait != "" && idleTime > stallTimeout:
		return Stalled, diskWait
	case diskWait != "" && !status.ServesReads:
		return CatchingUp, diskWait
	case !status.ServesReads && status.NetworkHeight > status.DurableHeight:
		return CatchingUp, fmt.Sprintf("%d blocks behind its peers", status.NetworkHeight-status.DurableHeight)
	case status.Disagreement != nil && status.Disagreement.Cause != "":
		d := status.Disagreement
		return Stalled, fmt.Sprintf("releases disagree at height %d: %s proposed a block that is invalid here: %s", d.Height, d.Proposer, d.Cause)
	case status.Disagreement != nil:
		d := status.Disagreement
		return Stalled, fmt.Sprintf("releases disagree at height %d: %s proposed result %s, and this node computed %s", d.Height, d.Proposer, d.Claimed, d.Computed)
	case !e.peers.HasQuorum() && (status.ServesReads || idleTime > stallTimeout):
		// LiveCount excludes a peer that answers but cannot vote, since its heartbeat does not advance.
		return Stalled, fmt.Sprintf("%d of %d validators are reachable and ready to vote, and a quorum is %d",
			status.LiveCount, status.RosterSize, snow.GetQuorumSize(e.step.Parameters.Theta, status.RosterSize))
	case !status.ServesReads:
		return CatchingUp, "confirming its height with a quorum"
	case status.Lag > maxLag:
		return Lagging, fmt.Sprintf("%d blocks behind its peers", status.NetworkHeight-status.DurableHeight)
	case idleTime > stallTimeout:
		return Stalled, fmt.Sprintf("no block accepted for %s", idleTime.Round(time.Second))
	case e.gates.MayRelapse(now):
		return Lagging, "it has just had to import blocks that it could not follow"
	case e.forwarder.GetUnackedTime(now) > max(minUnackedTime, maxFailedRoutes*e.peers.GetAnswerTimeout()):
		return Lagging, fmt.Sprintf("no peer has acknowledged its clients' transfers for %s", e.forwarder.GetUnackedTime(now).Round(100*time.Millisecond))
	case e.peers.GetDegradedRoundTrip() > 2*e.step.Timing.DegradedRoundTrip:
		return Lagging, fmt.Sprintf("its link is slow: even its own site takes over %s to answer", e.step.Timing.DegradedRoundTrip)
	case e.peers.GetLossShare() > maxLossShare:
		return Lagging, fmt.Sprintf("%.0f%% of its queries get no answer in time", 100*e.peers.GetLossShare())
	case diskWait != "":
		return Joining, diskWait
	case !status.Member:
		return Joining, "serves clients, and does not count in a quorum yet"
	default:
		return Serving, ""
	}
}

// findBottleneck names the latest stage of a transfer's path that is holding transfers back.
func (e *Engine) findBottleneck(now time.Duration) string {
	tip, refusedAt := e.chain.GetTip(), e.forwarder.GetLastRefusalAt()
	flags := tip.GetHeader().Flags
	switch {
	case now-tip.ArrivedAt > time.Second:
		return ""
	case flags.Has(chain.FlagFull|chain.FlagBacklog) && e.chain.GetDecisionTime() > proposer.GetTargetDecisionTime(e.step.Parameters):
		return "consensus: validators decide blocks slowly, for lack of CPU, disk or network"
	case flags.Has(chain.FlagFull):
		return fmt.Sprintf("block size: blocks are full, at their current limit of at most %d transfers", e.step.Parameters.BlockTransfers)
	case flags.Has(chain.FlagBacklog):
		return "backlog: overdue transfers wait for spare capacity"
	case refusedAt != 0 && now-refusedAt < time.Second:
		return "entry node: it holds its limit of pending transfers"
	default:
		return ""
	}
}

// findDisagreement returns the lowest undecided block that is invalid here, or nil.
func (e *Engine) findDisagreement() *Disagreement {
	node, fault := e.chain.FindRejected()
	if node == nil {
		return e.findUndecodableBlock()
	}
	disagreement := &Disagreement{Height: node.Height, BlockID: node.ID, Proposer: node.Block.Proposer.String()}
	if mismatch, found := errors.AsType[*execution.MismatchError](fault); found {
		disagreement.Claimed, disagreement.Computed = mismatch.Claimed, mismatch.Computed
	} else {
		disagreement.Cause = fault.Error()
	}
	if slot, found := e.peers.GetRoster().FindSlot(node.Block.Proposer); found {
		disagreement.Proposer = e.peers.GetRoster().GetMember(slot).Name
	}
	return disagreement
}
