package engine

import (
	"math"
	"time"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/protocol/liveness"
	"rowena.example/snownet/internal/protocol/mempool"
)

const (
	// A transfer that is not in a preferred block after resendTimeout is sent by another route. The
	// timeout grows by a quarter with each resend, up to three times its value, and doubles under
	// heavy load.
	resendTimeout = 400 * time.Millisecond
	// A transfer older than backlogAge has missed its promised time. Proposers take it only after
	// the newer ones, so that the backlog of a stall does not make those miss theirs too.
	backlogAge = 2 * time.Second
	// backlogResendTimeout is a little less than the time for which a proposer keeps a transfer.
	backlogResendTimeout = mempool.PoolLifetime * 5 / 6

	// Resends spend credit, so that they cannot flood the proposer. The validators together earn it
	// at these rates a second, and each earns a reward for every resent transfer that reaches a block.
	recentResendRate, recentReward   = 20_000, 2
	backlogResendRate, backlogReward = 5_000, 1.5
	minResendBurst                   = 2 * transfersPerDatagram
)

// resendTransfers sends again the pending transfers that no preferred block holds.
func (e *Engine) resendTransfers() {
	t := &e.transfers
	t.pool.Sweep(e.now, e.isSettled)
	t.backlog.Sweep(e.now, e.isSettled)
	income := e.computeIncome(recentResendRate)
	t.resendCredit = max(t.resendCredit, min(t.resendCredit+income, max(2*income, minResendBurst)))
	if e.peers.hasQuorum && !e.isChainFull() {
		e.resendRecent()
		e.resendBacklog()
	}
}

// computeIncome returns this node's share of networkRate for one liveness.Interval.
func (e *Engine) computeIncome(networkRate float64) float64 {
	return networkRate * liveness.Interval.Seconds() / float64(e.peers.spans[0].Size)
}

// earnCredit pays the reward for an entry that has reached a block, if it was resent.
func (t *transferState) earnCredit(entry *mempool.Entry) {
	switch {
	case entry.SentAt-entry.SubmittedAt > backlogAge:
		t.backlogCredit += backlogReward
	case entry.ResendCount > 0:
		t.resendCredit = min(t.resendCredit+recentReward, chain.MaxBlockTransfers)
	}
}

func (e *Engine) resendRecent() {
	recent, resendCount := e.takeOverdue(false, int(e.transfers.resendCredit))
	if len(recent) == 0 {
		return
	}
	e.transfers.resendCredit -= float64(len(recent))
	e.sendToCollectors(recent)
	if e.parameters.Proposers > 1 {
		e.sendToProposers(poolPacket, false, recent)
	}
	// After a second failure, also try any peer as a collector, and a backup as the proposer.
	if backups := e.peers.roles.Backups; resendCount >= 2 && len(backups) > 0 {
		e.sendTransfers(e.peers.population[e.Random.IntN(len(e.peers.population))], collectPacket, recent)
		e.sendTransfers(backups[(resendCount-2)%len(backups)], poolPacket, recent)
	}
}

// resendBacklog sends to the proposer directly, so it spends credit in whole datagrams. Unused
// credit is dropped, and each node starts at a random phase, so validators take turns when a stall ends.
func (e *Engine) resendBacklog() {
	t := &e.transfers
	t.backlogCredit += e.computeIncome(backlogResendRate)
	datagramCount := int(t.backlogCredit / transfersPerDatagram)
	t.backlogCredit = math.Mod(t.backlogCredit, transfersPerDatagram)
	backlog, _ := e.takeOverdue(true, datagramCount*transfersPerDatagram)
	e.sendToProposers(backlogPacket, false, backlog)
}

// takeOverdue marks as resent, oldest first, up to limit overdue transfers in or out of the backlog.
// It returns them and the greatest of their resend counts.
func (e *Engine) takeOverdue(isBacklog bool, limit int) (overdue []chain.Transfer, resendCount int) {
	t, isLoadHeavy := &e.transfers, e.isLoadHeavy()
	for entry := range t.pending.All() {
		timeout := resendTimeout + resendTimeout*time.Duration(min(entry.ResendCount, 8))/4
		if isBacklog {
			timeout = backlogResendTimeout
		} else if isLoadHeavy {
			timeout *= 2
		}
		switch {
		case len(overdue) == limit:
			return overdue, resendCount
		case (e.now-entry.SubmittedAt > backlogAge) != isBacklog:
		case e.now-entry.SentAt < timeout && entry.SentAt >= t.rerouteBefore || e.tree.isOnChain(entry.BlockHeight, entry.BlockID):
		case e.isSettled(entry.NonceKey()):
			e.expireTransfers(entry.NonceKey())
		default:
			entry.SentAt, entry.ResendCount = e.now, entry.ResendCount+1
			overdue, resendCount = append(overdue, entry.Transfer), max(resendCount, entry.ResendCount)
			e.counters.ResentTransfers++
		}
	}
	return overdue, resendCount
}
