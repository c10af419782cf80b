// Package propose builds blocks, with a single and a racing policy.
package propose

import (
	"time"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/payments/execution"
	"rowena.example/snownet/internal/protocol/consensus"
	"rowena.example/snownet/internal/protocol/fetch"
	"rowena.example/snownet/internal/protocol/forward"
	"rowena.example/snownet/internal/protocol/membership"
	"rowena.example/snownet/internal/protocol/peers"
	"rowena.example/snownet/internal/protocol/poll"
	"rowena.example/snownet/internal/protocol/proposer"
	"rowena.example/snownet/internal/protocol/readiness"
	"rowena.example/snownet/internal/protocol/step"
)

// Proposer is not safe for concurrent use.
type Proposer struct {
	step       *step.Context
	chain      *consensus.Chain
	peers      *peers.View
	gates      *readiness.Gates
	fetcher    *fetch.Fetcher
	poller     *poll.Poller
	forwarder  *forward.Forwarder
	membership *membership.Requests

	proposal proposalState
}

// New returns the part in its initial state.
func New(context *step.Context, blocks *consensus.Chain, view *peers.View, gates *readiness.Gates, fetcher *fetch.Fetcher, poller *poll.Poller, forwarder *forward.Forwarder, requests *membership.Requests) *Proposer {
	return &Proposer{step: context, chain: blocks, peers: view, gates: gates, fetcher: fetcher, poller: poller, forwarder: forwarder, membership: requests}
}

type proposalState struct {
	// blockedAt is the last time at which the proposer changed, or no validator could have proposed.
	blockedAt time.Duration
	// backlogQuota is how much of the backlog the next block may take.
	backlogQuota int
	// last is this node's latest block.
	last *consensus.Node
}

// ProposeBlock proposes if this node's turn has come: a proposer's at the block interval, and a
// backup's once the better ranks have had their time.
func (e *Proposer) ProposeBlock() {
	p, roles, parent := &e.proposal, e.peers.GetRoles(), e.chain.GetTip()
	// A tip with a locked or expected child is the tip only until that child has been fetched.
	lacksChild := parent.HasLockedChild() || e.step.Parameters.Proposers == 1 && e.fetcher.ExpectsBlock(parent.Height+1)
	if !e.peers.HasQuorum() || !e.gates.IsUpToDate() || e.chain.IsChainFull() || lacksChild {
		p.blockedAt = e.step.Now
		return
	}
	if roles.Rank < 0 || !e.gates.CanVote() || p.last != nil && p.last.IsUnchecked() && e.chain.FindNode(p.last.ID) != nil {
		return
	}
	followsLeader := false
	if e.isChallenger() {
		parent, followsLeader = e.chooseRivalParent()
	}
	busyAt, idleAt := e.computeProposalTimes(parent, followsLeader)
	isEager := e.chain.AwaitsRosterChange(parent)
	if isDue := e.step.AwaitDeadline(idleAt) || (e.forwarder.HasWork() || isEager) && e.step.AwaitDeadline(busyAt); !isDue {
		return
	}
	snapshotHash, isKnown := e.chain.GetExpectedSnapshotHash(parent.Height+1, chain.Rules2)
	if !isKnown {
		return
	}
	backlogQuota := e.updateBacklogQuota()
	transfers, backlogCount := e.forwarder.SelectTransfers(parent, backlogQuota)
	changes := e.membership.SelectRosterChanges(parent)
	e.forwarder.SetHasWork(len(transfers) == chain.MaxBlockTransfers || backlogCount == backlogQuota)
	if len(transfers) == 0 && len(changes) == 0 && !isEager && e.step.Now < idleAt {
		return
	}
	e.publishBlock(e.chain.GetState().Build(parent.Result, chain.Header{
		Proposer: e.step.Self.ID, Position: roles.Position, SnapshotHash: snapshotHash, TimeMs: e.step.ClockOrigin.Add(e.step.Now).UnixMilli(),
	}, changes, transfers))
	if followsLeader && !e.peers.IsLeader(e.peers.GetNextRoles()) {
		e.forwarder.ClearPool() // If this block loses, the leader proposes its transfers.
	}
}

// computeProposalTimes returns when the node may extend parent if it has work, and if it has none.
func (e *Proposer) computeProposalTimes(parent *consensus.Node, followsLeader bool) (busyAt, idleAt time.Duration) {
	p, rank, interval := &e.proposal, e.peers.GetRoles().Rank, e.poller.GetBlockInterval()
	busyAt, idleAt = parent.ArrivedAt, parent.ArrivedAt+proposer.IdleInterval
	switch {
	case rank > 0:
		delay := proposer.GetBackupDelay(rank)
		return max(busyAt, e.forwarder.GetWorkSince(), p.blockedAt, e.gates.GetLastProgressAt()) + interval + delay, max(idleAt, p.blockedAt) + delay
	case e.isChallenger() && !followsLeader:
		busyAt += leaderTimeout
	case e.isChallenger():
		busyAt += interval
	case parent != p.last:
		busyAt += interval / 2 // The parent took about the rest to get here.
	}
	if p.last != nil {
		busyAt = max(busyAt, p.last.ArrivedAt+interval)
	}
	return busyAt, idleAt
}

// updateBacklogQuota returns how much of the backlog the next block may take. The quota grows while
// blocks are decided in time and halves when they are not, so the backlog gets the spare capacity.
func (e *Proposer) updateBacklogQuota() int {
	p := &e.proposal
	if undecided := e.chain.ListPreferred()[1:]; e.forwarder.CountBacklog() == 0 || len(undecided) > 0 && e.step.Now-undecided[0].ArrivedAt > consensus.SlowDecisionTime {
		p.backlogQuota /= 2
	} else {
		p.backlogQuota = min(p.backlogQuota+consensus.BacklogQuotaStep, chain.MaxBlockTransfers)
	}
	return max(p.backlogQuota, consensus.BacklogQuotaStep)
}

func (e *Proposer) publishBlock(block *chain.Block, result *execution.Result) {
	if block == nil || e.chain.FindNode(block.ID) != nil {
		return
	}
	node := e.fetcher.HoldBlock(block, result)
	if node == nil {
		return
	}
	e.proposal.last = node
	e.step.Counters.ProposedBlocks++
	e.fetcher.RelayBlock(block, e.peers.GetTopology().PlanProposal())
	if e.chain.IsDirty() {
		e.step.WakeAt(e.step.Now)
	}
}

// RestartTimeout gives a new proposer its full time before a backup steps in.
func (e *Proposer) RestartTimeout() { e.proposal.blockedAt = e.step.Now }
