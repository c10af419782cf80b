package forward

import (
	"math"
	"time"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/payments/ledger"
	"rowena.example/snownet/internal/protocol/mempool"
	"rowena.example/snownet/internal/protocol/proposer"
)

// While the network is congested, an entry node takes only its share of what the network can decide in
// time, so the excess waits at the clients. Within that share the accounts are treated alike.
const (
	// The validators share 1.5 times the most transfers that were undecided in the last peakLifetime, and at least
	// minNetworkWindow. Each gets at least minNodeWindow, since clients send in bursts.
	minNetworkWindow, minNodeWindow = 12288, 192
	peakLifetime                    = time.Second
	// A node also gets minNodeWindow beyond what it answers in windowTime, on average over rateTime. So new transfers
	// find room beside the backlog of a stall, and a node with many clients gets more than an equal share.
	windowTime, rateTime = 1200 * time.Millisecond, 3 * time.Second
	// Once the window has applied for lastingTime, new transfers get only what is answered in lastingWindowTime, and the least window
	// of overdue ones. More would turn overdue in the network, and each one that is then overtaken leaves a nonce gap.
	lastingTime, lastingWindowTime = 2 * time.Second, 900 * time.Millisecond
	// A slow decision says nothing about the load while fewer than minCongestingCount transfers are undecided.
	minCongestingCount = 1024
	// A backlog counts for backlogMemory, since one block may lack the flag while the backlog waits at the collectors.
	backlogMemory = time.Second
	// Once blocks have been full for overloadTime, overdue transfers count against new ones too. The
	// end of a stall fills them for less.
	overloadTime = 3 * time.Second
	// For a transfer that can wait, the least windows of all validators add up to maxIdleWindows, if each is at least
	// minIdleNodeWindow. At minNodeWindow, 2,000 validators would take ten seconds of work.
	maxIdleWindows, minIdleNodeWindow = minNetworkWindow, 24
)

// admission counts the pending transfers, as they were at countedAt and have been added since.
type admission struct {
	recent, all shares
	countedAt   time.Duration
	// hadRoomAt is the last submission that found the node below its window.
	hadRoomAt time.Duration
	// From limitedSince to limitedAt, the window has applied to a submission at least once in each overloadTime.
	limitedSince, limitedAt time.Duration
	// fullTime rises with each block that has no room for every recent transfer, and falls with each other one.
	fullTime time.Duration
	isFull   bool
	// answerCount counts the node's answers, of which each weighs less the more blocks have followed it. The last was committed at committedAt.
	answerCount float64
	committedAt time.Duration
	// peakUndecided is the greatest UndecidedTransfers of a recent header, which arrived at peakAt.
	peakUndecided int
	peakAt        time.Duration
}

// shares counts transfers by account.
type shares struct {
	byAccount map[uint32]int
	// accountCounts[n] is the number of accounts with more than n transfers.
	accountCounts []int
}

func (s *shares) add(account uint32) {
	if s.byAccount == nil {
		s.byAccount = map[uint32]int{}
	}
	count := s.byAccount[account]
	if count == len(s.accountCounts) {
		s.accountCounts = append(s.accountCounts, 0)
	}
	s.byAccount[account], s.accountCounts[count] = count+1, s.accountCounts[count]+1
}

// hasRoom reports whether one more transfer of account fits in window, if no other account counts for
// more transfers than this one would have. That is max-min fairness.
func (s *shares) hasRoom(account uint32, window int) bool {
	for _, accountCount := range s.accountCounts[:min(s.byAccount[account]+1, len(s.accountCounts))] {
		window -= accountCount
	}
	return window > 0
}

func (a *admission) add(account uint32, isRecent bool) {
	if a.all.add(account); isRecent {
		a.recent.add(account)
	}
}

func (a *admission) noteBlock(header *chain.Header, now, interval time.Duration) {
	if count := int(header.UndecidedTransfers); count >= a.peakUndecided || now-a.peakAt > peakLifetime {
		a.peakUndecided, a.peakAt = count, now
	}
	if a.isFull = header.Flags.Has(chain.FlagFull); a.isFull {
		a.fullTime = min(a.fullTime+interval, 2*overloadTime)
	} else {
		a.fullTime = max(a.fullTime-interval/2, 0)
	}
}

// isExcess reports whether a client's transfer could not be answered in time anyway: it is overdue, or the overload has lasted.
func (a *admission) isExcess(isRecent bool) bool {
	return !isRecent || a.isFull && a.fullTime >= overloadTime
}

// noteCommit takes the number of answers that a block has given. A stall does not lower their rate.
func (a *admission) noteCommit(now time.Duration, answerCount int) {
	elapsed := min(now-a.committedAt, proposer.IdleInterval)
	a.answerCount = a.answerCount*math.Exp(-float64(elapsed)/float64(rateTime)) + float64(answerCount)
	a.committedAt, a.countedAt = now, 0
}

// isCongested reports whether blocks leave a backlog, are decided slowly, or do not come although the
// node holds a window of transfers. A stall without a backlog is no congestion.
func (f *Forwarder) isCongested() bool {
	tip := f.chain.GetTip()
	delay := f.step.Now - max(tip.ArrivedAt, f.admission.hadRoomAt)
	if tip.GetHeader().UndecidedTransfers >= minCongestingCount {
		delay = max(delay, f.chain.GetDecisionTime()/2) // The proposer leaves a backlog before decisions get that slow.
	}
	return f.HadBacklog(backlogMemory) || tip.GetHeader().Flags.Has(chain.FlagBacklog) || f.peers.HasQuorum() && delay > proposer.GetTargetDecisionTime(f.step.Parameters)
}

// HadBacklog reports whether a block that arrived within duration has left transfers out.
func (f *Forwarder) HadBacklog(duration time.Duration) bool {
	return f.crowdedHeight != 0 && f.step.Now-f.crowdedAt < duration
}

// isSlow reports whether blocks have no room for all recent transfers, or many are decided slowly.
func (f *Forwarder) isSlow() bool {
	header := f.chain.GetTip().GetHeader()
	isLate := header.UndecidedTransfers >= minCongestingCount && f.chain.GetDecisionTime() > proposer.GetTargetDecisionTime(f.step.Parameters)
	return f.peers.HasQuorum() && (isLate || header.Flags.Has(chain.FlagFull))
}

// CheckThrottle returns the error with which Submit would refuse payment because the network is congested, or nil. It counts a refusal.
func (f *Forwarder) CheckThrottle(payment chain.Payment, age time.Duration) error {
	isRecent, err := age < mempool.OverdueAge, ErrPoolFull
	if f.runsAheadOfGaps(payment.NonceKey(), isRecent) {
		err = ErrAccountFull
	} else if f.hasShare(payment.From, isRecent) {
		return nil
	}
	if f.pending.Contains(payment) || f.getNonceState(f.chain.GetTip(), payment.NonceKey()) != ledger.NonceUnused {
		return nil
	}
	f.noteRefusal()
	return err
}

// admitSubmission reports whether the node has room for a client's transfer, and counts it if so.
func (f *Forwarder) admitSubmission(account uint32, isRecent bool) bool {
	hasShare := f.hasShare(account, isRecent)
	if hasShare && f.admission.countedAt != 0 {
		f.admission.add(account, isRecent)
	}
	return hasShare
}

// hasShare reports whether one more transfer of account fits in the node's window, or the network is not congested.
func (f *Forwarder) hasShare(account uint32, isRecent bool) bool {
	a, now := &f.admission, f.step.Now
	rosterSize, minWindow, answerTime := f.peers.GetSpan().Size, minNodeWindow, windowTime
	wasLimited := a.limitedAt != 0 && now-a.limitedAt < overloadTime
	isLasting := wasLimited && a.limitedAt-a.limitedSince >= lastingTime
	if isLasting && isRecent {
		answerTime = lastingWindowTime
	}
	if isLasting || a.isExcess(isRecent) {
		minWindow = min(max(maxIdleWindows/rosterSize, minIdleNodeWindow), minNodeWindow)
	}
	window := max(max(3*a.peakUndecided/2, minNetworkWindow)/rosterSize, minWindow+int(a.answerCount*float64(answerTime)/float64(rateTime)))
	// Waiting transfers are no load, since no block can take them.
	hasRoom := f.pending.Len() < window || f.pending.Len()-f.countWaiting(&f.pending).total < window
	if hasRoom {
		a.hadRoomAt = now
	}
	// One account gets only half of the window, and already while decisions are slow. So it cannot make others wait in a full network.
	accountWindow := max(window/2, minWindow)
	if count := f.pending.CountAccountEntries(account); count >= accountWindow && isRecent && f.isSlow() &&
		count-f.countWaiting(&f.pending).byAccount[account] >= accountWindow {
		return false
	}
	// Clients with a backlog fill any room at once, so a window that keeps the blocks from having one must stay in force.
	if hasRoom || (isRecent || !wasLimited) && !f.isCongested() {
		a.recent, a.all, a.countedAt = shares{}, shares{}, 0
		return true
	}
	if a.limitedAt = now; !wasLimited || !f.peers.HasQuorum() {
		a.limitedSince = now
	}
	if a.countedAt == 0 || now-a.countedAt > waitingCountInterval {
		a.recent, a.all, a.countedAt = shares{}, shares{}, now
		for entry := range f.pending.All() {
			if f.pending.waitingCounts.byAccount[entry.From] == 0 || !f.isStillBarred(entry) && !f.isAwaitingNonces(entry) {
				// One that was admitted as recent under this window keeps its room, or the queue would grow by a window in each OverdueAge.
				a.add(entry.From, !entry.IsOverdue(now) || entry.AddedAt >= a.limitedSince && !entry.IsOverdue(entry.AddedAt))
			}
		}
	}
	counted := &a.all
	if !a.isExcess(isRecent) {
		counted = &a.recent
	}
	return counted.hasRoom(account, window)
}
