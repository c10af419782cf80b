package client

import "time"

// This file keeps a Pool from adding work to a network that has more than it can decide.

const (
	// A Pool counts as congested for congestionMemory after a transfer has found no node with room.
	congestionMemory = time.Second
	// Its load is excessive once it has been congested for minExcessIntervals without a new minimum of its outstanding
	// transfers, and until it reaches that minimum again. An interval exceeds the time between two blocks.
	excessInterval     = 400 * time.Millisecond
	minExcessIntervals = 3
)

type congestionState struct {
	congestedUntil time.Duration
	// The current interval ends at intervalEnd. It began with priorOutstanding transfers, and has had decisionCount decisions.
	intervalEnd                     time.Duration
	priorOutstanding, decisionCount int
	// excessCount intervals with decisions have ended since the Pool had only minOutstanding transfers, or was not congested.
	excessCount, minOutstanding int
}

// updateExcess ends the current interval, if that is due. A stall is no excess: its end decides far more than is submitted.
func (p *Pool) updateExcess(now time.Duration) {
	if now < p.intervalEnd {
		return
	}
	switch {
	case now >= p.congestedUntil || p.stats.Outstanding < p.minOutstanding:
		p.excessCount, p.minOutstanding = 0, p.stats.Outstanding
	case p.decisionCount == 0:
		p.minOutstanding += p.stats.Outstanding - p.priorOutstanding
	default:
		p.excessCount++
	}
	p.intervalEnd, p.priorOutstanding, p.decisionCount = now+excessInterval, p.stats.Outstanding, 0
}

func (p *Pool) hasExcess(now time.Duration) bool {
	return p.excessCount >= minExcessIntervals && now < p.congestedUntil
}

// followsBacklog reports whether the urgent entry must wait behind the backlog of its account. Under an excessive load, each
// transfer that overtakes would leave a nonce gap. Those cost every validator time, and soon stop the account at its gap limit.
func (p *Pool) followsBacklog(entry *submission, now time.Duration) bool {
	if !p.hasExcess(now) {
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
