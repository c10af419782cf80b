package forward

import (
	"math"
	"time"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/protocol/liveness"
	"rowena.example/snownet/internal/protocol/mempool"
	"rowena.example/snownet/internal/protocol/message"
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
	minResendBurst                   = 2 * message.TransfersPerDatagram
)

// ResendTransfers sends again the pending transfers that no preferred block holds.
func (e *Forwarder) ResendTransfers() {
	t := &e.transfers
	t.pool.Sweep(e.step.Now, e.isSettled)
	t.backlog.Sweep(e.step.Now, e.isSettled)
	income := e.computeIncome(recentResendRate)
	t.resendCredit = max(t.resendCredit, min(t.resendCredit+income, max(2*income, minResendBurst)))
	if e.peers.HasQuorum() && !e.chain.IsChainFull() {
		e.resendRecent()
		e.resendBacklog()
	}
}

// computeIncome returns this node's share of networkRate for one liveness.Interval.
func (e *Forwarder) computeIncome(networkRate float64) float64 {
	return networkRate * liveness.Interval.Seconds() / float64(e.peers.GetSpan().Size)
}

// addTokens pays the reward for an entry that has reached a block, if it was resent.
func (t *transferState) addTokens(entry *mempool.Entry) {
	switch {
	case entry.SentAt-entry.SubmittedAt > backlogAge:
		t.backlogCredit += backlogReward
	case entry.ResendCount > 0:
		t.resendCredit = min(t.resendCredit+recentReward, chain.MaxBlockTransfers)
	}
}

func (e *Forwarder) resendRecent() {
	recent, resendCount := e.takeOverdue(false, int(e.transfers.resendCredit))
	if len(recent) == 0 {
		return
	}
	e.transfers.resendCredit -= float64(len(recent))
	e.sendToCollectors(recent)
	if e.step.Parameters.Proposers > 1 {
		e.sendToProposers(message.KindPool, false, recent)
	}
	// After a second failure, also try any peer as a collector, and a backup as the proposer.
	if backups := e.peers.GetRoles().Backups; resendCount >= 2 && len(backups) > 0 {
		e.sendTransfers(e.peers.GetPopulation()[e.step.Random.IntN(len(e.peers.GetPopulation()))], message.KindCollect, recent)
		e.sendTransfers(backups[(resendCount-2)%len(backups)], message.KindPool, recent)
	}
}

// resendBacklog sends to the proposer directly, so it spends credit in whole datagrams. Unused
// credit is dropped, and each node starts at a random phase, so validators take turns when a stall ends.
func (e *Forwarder) resendBacklog() {
	t := &e.transfers
	t.backlogCredit += e.computeIncome(backlogResendRate)
	datagramCount := int(t.backlogCredit / message.TransfersPerDatagram)
	t.backlogCredit = math.Mod(t.backlogCredit, message.TransfersPerDatagram)
	backlog, _ := e.takeOverdue(true, datagramCount*message.TransfersPerDatagram)
	e.sendToProposers(message.KindBacklog, false, backlog)
}

// takeOverdue marks as resent, oldest first, up to limit overdue transfers in or out of the backlog.
// It returns them and the greatest of their resend counts.
func (e *Forwarder) takeOverdue(isBacklog bool, limit int) (overdue []chain.Transfer, resendCount int) {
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
		case (e.step.Now-entry.SubmittedAt > backlogAge) != isBacklog:
		case e.step.Now-entry.SentAt < timeout && entry.SentAt >= t.rerouteBefore || e.chain.IsOnChain(entry.BlockHeight, entry.BlockID):
		case e.isSettled(entry.NonceKey()):
			e.expireTransfers(entry.NonceKey())
		default:
			entry.SentAt, entry.ResendCount = e.step.Now, entry.ResendCount+1
			overdue, resendCount = append(overdue, entry.Transfer), max(resendCount, entry.ResendCount)
			e.step.Counters.ResentTransfers++
		}
	}
	return overdue, resendCount
}
