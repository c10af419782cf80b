package engine

import (
	"time"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/chain/roster"
	"rowena.example/snownet/internal/payments/execution"
	"rowena.example/snownet/internal/payments/ledger"
	"rowena.example/snownet/internal/protocol/mempool"
	"rowena.example/snownet/internal/protocol/proposer"
)

const (
	// maxUndecidedTransfers stops proposals while the preferred chain holds this many transfers, so
	// that an overloaded network pushes back on clients instead of queueing blocks.
	maxUndecidedTransfers = 6 * chain.MaxBlockTransfers
	// A block that is undecided after slowDecisionTime means that the network has no spare capacity.
	slowDecisionTime = 500 * time.Millisecond
	// backlogQuotaStep is the least quota for the backlog, and its growth in one block.
	backlogQuotaStep = 256
)

type proposalState struct {
	// hasWork says that the pool may hold something to propose, and workSince since when.
	hasWork   bool
	workSince time.Duration
	// blockedAt is the last time at which the proposer changed, or no validator could have proposed.
	blockedAt time.Duration
	// backlogQuota is how much of the backlog the next block may take.
	backlogQuota int
	// last is this node's latest block.
	last *treeNode
	// Blocks up to eagerUntil are proposed without waiting for work, to activate a roster change.
	eagerUntil uint64
}

func (e *Engine) noteWork() {
	if !e.proposal.hasWork {
		e.proposal.hasWork, e.proposal.workSince = true, e.now
	}
}

// awaitsRosterChange reports whether a roster change needs more blocks after parent to take effect.
func (e *Engine) awaitsRosterChange(parent *treeNode) bool {
	return parent.height < e.proposal.eagerUntil
}

// isChainFull reports whether the preferred chain has reached a cap on undecided work.
func (e *Engine) isChainFull() bool {
	transferCount := 0
	for _, node := range e.tree.preferred[1:] {
		transferCount += len(node.block.Transfers)
	}
	return e.tree.getTip().height >= e.getHorizon() || transferCount >= maxUndecidedTransfers
}

// proposeBlock proposes if this node's turn has come: a proposer's at the block interval, and a
// backup's once the better ranks have had their time.
func (e *Engine) proposeBlock() {
	p, roles, parent := &e.proposal, &e.peers.roles, e.tree.getTip()
	// A tip with a locked or expected child is the tip only until that child has been fetched.
	lacksChild := parent.decision.GetStance().HighestLock.IsSet() || e.parameters.Proposers == 1 && e.expectsBlock(parent.height+1)
	if !e.peers.hasQuorum || !e.isUpToDate() || e.isChainFull() || lacksChild {
		p.blockedAt = e.now
		return
	}
	if roles.Rank < 0 || !e.canVote() || p.last != nil && p.last.status < attached && e.tree.nodes[p.last.id] != nil {
		return
	}
	followsLeader := false
	if e.isChallenger() {
		parent, followsLeader = e.chooseRivalParent()
	}
	busyAt, idleAt := e.computeProposalTimes(parent, followsLeader)
	isEager := e.awaitsRosterChange(parent)
	if isDue := e.isDue(idleAt) || (p.hasWork || isEager) && e.isDue(busyAt); !isDue {
		return
	}
	snapshotHash, isKnown := e.getExpectedSnapshotHash(parent.height+1, chain.Rules2)
	if !isKnown {
		return
	}
	backlogQuota := e.updateBacklogQuota()
	transfers, backlogCount := e.selectTransfers(parent, backlogQuota)
	changes := e.selectRosterChanges(parent)
	p.hasWork = len(transfers) == chain.MaxBlockTransfers || backlogCount == backlogQuota
	if len(transfers) == 0 && len(changes) == 0 && !isEager && e.now < idleAt {
		return
	}
	e.publishBlock(e.state.Build(parent.result, chain.Header{
		Proposer: e.Self.ID, Position: roles.Position, SnapshotHash: snapshotHash, TimeMs: e.ClockOrigin.Add(e.now).UnixMilli(),
	}, changes, transfers))
	if followsLeader && !e.isLeader(&e.peers.nextRoles) {
		e.transfers.pool = mempool.Pool{} // If this block loses, the leader proposes its transfers.
	}
}

// computeProposalTimes returns when the node may extend parent if it has work, and if it has none.
func (e *Engine) computeProposalTimes(parent *treeNode, followsLeader bool) (busyAt, idleAt time.Duration) {
	p, rank, interval := &e.proposal, e.peers.roles.Rank, e.getBlockInterval()
	busyAt, idleAt = parent.arrivedAt, parent.arrivedAt+proposer.IdleInterval
	switch {
	case rank > 0:
		delay := proposer.GetBackupDelay(rank)
		return max(busyAt, p.workSince, p.blockedAt, e.readiness.lastProgressAt) + interval + delay, max(idleAt, p.blockedAt) + delay
	case e.isChallenger() && !followsLeader:
		busyAt += leaderTimeout
	case e.isChallenger():
		busyAt += interval
	case parent != p.last:
		busyAt += interval / 2 // The parent took about the rest to get here.
	}
	if p.last != nil {
		busyAt = max(busyAt, p.last.arrivedAt+interval)
	}
	return busyAt, idleAt
}

// updateBacklogQuota returns how much of the backlog the next block may take. The quota grows while
// blocks are decided in time and halves when they are not, so the backlog gets the spare capacity.
func (e *Engine) updateBacklogQuota() int {
	p := &e.proposal
	if undecided := e.tree.preferred[1:]; e.transfers.backlog.Len() == 0 || len(undecided) > 0 && e.now-undecided[0].arrivedAt > slowDecisionTime {
		p.backlogQuota /= 2
	} else {
		p.backlogQuota = min(p.backlogQuota+backlogQuotaStep, chain.MaxBlockTransfers)
	}
	return max(p.backlogQuota, backlogQuotaStep)
}

func (e *Engine) publishBlock(block *chain.Block, result *execution.Result) {
	if block == nil || e.tree.nodes[block.ID] != nil || !e.hasRoomFor(block) {
		return
	}
	e.proposal.last = e.holdBlock(block, result)
	e.counters.ProposedBlocks++
	e.relayBlock(block, e.peers.topology.PlanProposal())
	if e.tree.dirty {
		e.wakeAt(e.now)
	}
}

// getRoster returns the roster after parent, an attached block.
func (e *Engine) getRoster(parent *treeNode) *roster.Roster {
	if parent.result == nil {
		return e.state.Roster
	}
	return parent.result.Roster
}

// selectTransfers returns the pooled transfers whose nonces are unused in parent's chain. The last
// backlogCount of them, at most backlogLimit, are from the backlog.
func (e *Engine) selectTransfers(parent *treeNode, backlogLimit int) (selected []chain.Transfer, backlogCount int) {
	t := &e.transfers
	if t.pool.Len()+t.backlog.Len() == 0 {
		return nil, 0
	}
	taken := map[chain.NonceKey]struct{}{}
	markTaken := func(transfers []chain.Transfer) {
		for i := range transfers {
			taken[transfers[i].NonceKey()] = struct{}{}
		}
	}
	isTaken := func(key chain.NonceKey) bool {
		_, found := taken[key]
		return found || e.state.GetNonceState(parent.result, key) != ledger.NonceUnused
	}
	selected = t.pool.Select(chain.MaxBlockTransfers, isTaken)
	if t.backlog.Len() > 0 {
		markTaken(selected)
		backlog := t.backlog.Select(min(backlogLimit, chain.MaxBlockTransfers-len(selected)), isTaken)
		selected, backlogCount = append(selected, backlog...), len(backlog)
	}
	return selected, backlogCount
}
