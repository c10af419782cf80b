package client

import "time"

// This file keeps a Pool from adding work to a network that has more than it can decide.

const (
	// A Pool counts as congested for congestionMemory after a transfer has found no node with room.
	congestionMemory = time.Second
	// Its load is excessive once the outstanding transfers have grown by over 1/excessDivisor of the decisions in each of
	// minExcessIntervals. An interval exceeds the time between two blocks.
	excessInterval                    = 400 * time.Millisecond
	excessDivisor, minExcessIntervals = 4, 3
)

type congestionState struct {
	congestedUntil time.Duration
	// The current interval ends at intervalEnd. It began with priorOutstanding transfers, and has had decisionCount decisions.
	intervalEnd                     time.Duration
	priorOutstanding, decisionCount int
	// excessCount is the number of intervals in a row in which the load has exceeded the decisions.
	excessCount int
}

// updateExcess ends the current interval, if that is due. A stall is no excess: its end decides far more than is submitted.
func (p *Pool) updateExcess(now time.Duration) {
	if now < p.intervalEnd {
		return
	}
	if p.excessCount++; p.decisionCount == 0 || p.stats.Outstanding-p.priorOutstanding <= p.decisionCount/excessDivisor {
		p.excessCount = 0
	}
	p.intervalEnd, p.priorOutstanding, p.decisionCount = now+excessInterval, p.stats.Outstanding, 0
}

// followsBacklog reports whether the urgent entry must wait behind the backlog of its account. Under an excessive load, each
// transfer that overtakes would leave a nonce gap. Those cost every validator time, and soon stop the account at its gap limit.
func (p *Pool) followsBacklog(entry *submission, now time.Duration) bool {
	if p.excessCount < minExcessIntervals || now >= p.congestedUntil {
		return false
	}
	queue := p.backlog.queues[backlogKey{account: entry.transfer.From}]
	return queue != nil && len(queue.entries) > 0
}

// isOnlyCongested reports whether entry is late for the same reason that keeps other transfers queued, or has only
// been overtaken in a slow network. A resend would then take the room of a first send.
func (p *Pool) isOnlyCongested(entry *submission, now time.Duration) bool {
	holder := entry.holder
	isOvertaken := p.timeout >= maxTimeout && holder.lastDecidedIndex > entry.sendIndex && len(p.timers) >= minDeferringCount
	return (now < p.congestedUntil || isOvertaken) && holder.isHealthy() && now-holder.lastDecidedAt < promisedLatency
}
