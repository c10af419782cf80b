package engine

import (
	"errors"
	"fmt"
	"time"

	"rowena.example/snownet/internal/chain/roster"
	"rowena.example/snownet/internal/payments/execution"
	"rowena.example/snownet/internal/protocol/snow"
)

const (
	// maxLag is how far a serving node may trail its peers.
	maxLag = 1500 * time.Millisecond
	// stallTimeout without a new block is a stall: an idle network makes one every second.
	stallTimeout = 4 * time.Second
)

// GetStatus returns the one verdict that the API, the metrics and the commands all report.
func (e *Engine) GetStatus(now time.Duration) Status {
	r, peers := &e.readiness, &e.peers
	status := Status{
		ServesReads: r.servesReads && !e.isHalted() && now-e.now <= pauseThreshold,
		Member:      e.isMember(e.state.Height + 1),
		NeedsNewKey: r.needsNewKey, CanExit: e.canExit(now),

		DurableHeight: e.state.Height, DecidedHeight: e.tree.root.height, NetworkHeight: max(r.networkHeight, e.state.Height),
		RosterSize: peers.spans[0].Size, LiveCount: peers.spans[0].liveCount,

		PendingTransfers: e.transfers.pending.Len(), PooledTransfers: e.transfers.pool.Len() + e.transfers.backlog.Len(),
		UndecidedBlocks: len(e.tree.undecided), OpenRounds: len(e.poller.open), Counters: e.counters,
	}
	status.Voting = status.Member && e.canVote() && !e.isHalted()
	if len(r.heightMarks) > 0 {
		status.Lag = now - r.heightMarks[0].at
	}
	idleTime := now - r.lastProgressAt
	status.NeedsSync = !e.isHalted() && (e.isFarBehind() || idleTime > stallTimeout || status.Lag > time.Second && idleTime > time.Second)
	status.Proposer, status.Backup, status.Collectors = peers.proposerName, peers.backupName, peers.collectorNames
	if idleTime > stallTimeout {
		status.Disagreement = e.findDisagreement()
	}
	status.Health, status.Reason = e.judgeHealth(now, &status)
	return status
}

// judgeHealth returns the most fundamental problem, so that a cause hides its symptoms.
func (e *Engine) judgeHealth(now time.Duration, status *Status) (Health, string) {
	r := &e.readiness
	switch idleTime, syncDelay := now-r.lastProgressAt, e.getSyncDelay(now); {
	case r.divergence != nil:
		return Diverged, r.divergence.Error()
	case r.needsNewKey:
		return CatchingUp, "peers remember votes that this disk lacks; rejoining as a new validator"
	case r.networkEpoch > e.state.Epoch:
		return CatchingUp, fmt.Sprintf("the network was recovered into epoch %d, and this node is in epoch %d", r.networkEpoch, e.state.Epoch)
	case e.membership.mode == draining:
		return Draining, "leaving the roster"
	case e.membership.mode == shuttingDown:
		return Draining, "shutting down"
	case syncDelay >= maxSyncDelay:
		return Lagging, fmt.Sprintf("a write has waited %s for the disk", syncDelay.Round(time.Second))
	case !status.ServesReads && status.NetworkHeight > status.DurableHeight:
		return CatchingUp, fmt.Sprintf("%d blocks behind its peers", status.NetworkHeight-status.DurableHeight)
	case status.Disagreement != nil:
		d := status.Disagreement
		return Stalled, fmt.Sprintf("releases disagree at height %d: %s proposed result %s, and this node computed %s", d.Height, d.Proposer, d.Claimed, d.Computed)
	case !e.peers.hasQuorum && (status.ServesReads || idleTime > stallTimeout):
		return Stalled, fmt.Sprintf("%d of %d validators are reachable, and a quorum is %d",
			status.LiveCount, status.RosterSize, snow.GetQuorumSize(e.parameters.Theta, status.RosterSize))
	case !status.ServesReads:
		return CatchingUp, "confirming its height with a quorum"
	case status.Lag > maxLag:
		return Lagging, fmt.Sprintf("%d blocks behind its peers", status.NetworkHeight-status.DurableHeight)
	case idleTime > stallTimeout:
		return Stalled, fmt.Sprintf("no block accepted for %s", idleTime.Round(time.Second))
	default:
		return Serving, ""
	}
}

// findDisagreement returns the lowest undecided block whose result this node does not reproduce, or nil.
func (e *Engine) findDisagreement() *Disagreement {
	for _, node := range e.tree.rejected {
		if mismatch, found := errors.AsType[*execution.MismatchError](node.fault); found && mismatch.Height == node.height {
			disagreement := &Disagreement{node.height, node.id, node.block.Proposer.String(), mismatch.Claimed, mismatch.Computed}
			if slot, found := e.peers.roster.FindSlot(node.block.Proposer); found {
				disagreement.Proposer = e.peers.roster.GetMember(slot).Name
			}
			return disagreement
		}
	}
	return nil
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
