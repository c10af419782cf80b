package client

import (
	"errors"
	"math"
	"slices"
	"time"
)

// This file decides when a transfer is sent again. journal/client-timeout.md explains the rule.

const (
	// A node writes at least every heartbeatInterval while it owes an answer.
	heartbeatInterval = 100 * time.Millisecond
	// keepAliveInterval is a third of the time after which a node closes a stream without input.
	keepAliveInterval = 20 * time.Second
	// disconnectTimeout is how long a stream may be silent. A power loss closes no connection.
	disconnectTimeout = 2 * time.Second

	// maxTimeout leaves a resend time to make promisedLatency.
	maxTimeout = promisedLatency / 2
	// maxHedgedAge is the age after which a resend is unlikely to make promisedLatency.
	maxHedgedAge = 1700 * time.Millisecond
	// maxDoublings bounds the growth of a transfer's timeout, and of a node's suspension.
	maxDoublings       = 4
	latencySampleCount = 128
	// suspensionTimeouts makes a suspension outlast a rotation through the 667 nodes of a large site.
	suspensionTimeouts = 16

	// The budget for resends is resendRatio for each answer plus minResendRate a second. Tokens
	// decay, so a network that answers nothing soon gets only that minimum.
	resendRatio         = 1.0 / 8
	minResendRate       = 16
	resendTokenLifetime = time.Second
	maxLateShare        = 0.25
)

var errSilent = errors.New("the node stopped sending heartbeats")

type timeoutState struct {
	// timeout is twice the median of latencies, a ring that has had sampleCount samples.
	timeout                time.Duration
	latencies              [latencySampleCount]time.Duration
	sampleCount, skipCount int
	recentLatency          recentLatency
	// lastDecidedSend is the time of the latest send that a node got decided, and lastDecidedAt
	// that of the latest such answer.
	lastDecidedSend, lastDecidedAt time.Duration
	// lateShare is the recent share of decisions that took a node longer than maxTimeout. freshLateShare
	// leaves out a backlog: the sends from before progressSince, and those that were old already.
	lateShare, freshLateShare float64
	// progressSince is the start of the current run of decisions, none more than a timeout apart.
	progressSince time.Duration
	// lastLocalSend is lastDecidedSend for the preferred site. isSiteStuck says that a later send to
	// that site is overdue, so that the Pool tries the other sites too.
	lastLocalSend time.Duration
	isSiteStuck   bool
	resendTokens  float64
	lastCheck     time.Duration
	// resumedAt is the end of this process's last pause, whose heartbeats were still in the sockets.
	resumedAt time.Duration
	// needsProbes says that a silent node's transfer has found no node that was just heard from.
	needsProbes bool
}

// startTimer halves the timeout of the first resend, so that two degraded nodes in a row leave time for a third.
func (p *Pool) startTimer(entry *submission, now time.Duration) {
	timeout := p.timeout << min(max(entry.timeoutCount-1, 0), maxDoublings)
	if entry.timeoutCount == 1 {
		timeout = max(timeout/2, 2*p.options.SilenceTimeout)
	}
	// The budget of a Pool with little traffic affords two nodes for the second resend, which is the last that can make promisedLatency.
	if entry.timeoutCount == 2 && entry.refusalCount == 0 && len(p.timers) < minResendRate && now-entry.createdAt < maxHedgedAge {
		timeout = 0
	}
	p.timers.insert(entry, now+timeout)
}

// recordDecision notes that the node of s got the line at index decided.
func (p *Pool) recordDecision(s *stream, index uint64, sent send, now time.Duration) {
	sentAt := sent.sentAt
	if now-p.lastDecidedAt > p.timeout {
		p.progressSince = now
	}
	if !sent.isBacklog && now-sentAt < promisedLatency {
		p.recentLatency.addSample(now-sentAt, now)
	}
	addToShare(&p.lateShare, now-sentAt > maxTimeout)
	if !sent.isBacklog && sentAt >= p.progressSince {
		addToShare(&p.freshLateShare, now-sentAt > maxTimeout)
	}
	if !p.isOverloaded() {
		p.resendTokens += resendRatio
	}
	if s.node.Site == p.options.PreferredSite {
		p.lastLocalSend, p.isSiteStuck = max(p.lastLocalSend, sentAt), false
	}
	p.lastDecidedSend, p.lastDecidedAt, s.lastDecidedAt = max(p.lastDecidedSend, sentAt), now, now
	s.lastDecidedIndex, p.decisionCount, s.recentDecisions = max(s.lastDecidedIndex, index), p.decisionCount+1, s.recentDecisions+1
	// The samples are thinned to span about one latency, and not only the end of the last block.
	if p.skipCount--; p.skipCount < 0 {
		p.latencies[p.sampleCount%latencySampleCount] = now - sentAt
		p.sampleCount, p.skipCount = p.sampleCount+1, len(p.timers)/latencySampleCount
	}
	if now-sentAt <= p.timeout {
		s.suspendedUntil, s.suspensionCount = 0, 0
	}
}

// addToShare adds one sample to a moving average.
func addToShare(share *float64, isMember bool) {
	if *share -= *share / latencySampleCount; isMember {
		*share += 1.0 / latencySampleCount
	}
}

// isOverloaded reports whether the network as a whole is late, as with a backlog. Lateness then says nothing about
// a node, and a resend would only add to the backlog.
func (p *Pool) isOverloaded() bool { return p.lateShare > maxLateShare }

// checkStreams updates the timeout and the budget, and finds the nodes that have gone silent.
func (p *Pool) checkStreams(now time.Duration) {
	if latencies, count := p.latencies, min(p.sampleCount, latencySampleCount); count > 0 {
		slices.Sort(latencies[:count])
		p.timeout = max(min(2*latencies[count/2], maxTimeout), 2*p.options.SilenceTimeout)
	}
	minTokens := minResendRate * resendTokenLifetime.Seconds()
	p.resendTokens = minTokens + (p.resendTokens-minTokens)*math.Exp(-float64(now-p.lastCheck)/float64(resendTokenLifetime))
	decisionFactor := math.Exp(-float64(now-p.lastCheck) / float64(backlogLatency))
	previousCheck := p.lastCheck
	if p.lastCheck = now; now-p.lastDecidedAt > p.timeout/2 {
		p.resendTokens = min(p.resendTokens, minTokens) // A few resends show whether any node gets transfers decided.
	}

	for _, open := range p.streams {
		if open.recentDecisions *= decisionFactor; now-open.lastSent > keepAliveInterval {
			open.needsProbe = true
			open.startWrite(now)
		}
		if !open.isLineDue {
			continue
		}
		if open.isHealthy() {
			open.expireSends(now)
		}
		silence := now - max(open.lineDueSince, p.resumedAt)
		if silence > p.options.SilenceTimeout && !open.isSilent {
			open.isSilent = true
			p.expireStream(open, now)
		}
		if open.lineDueSince >= previousCheck {
			open.totalSilence = 0
		}
		if open.totalSilence += min(silence, now-previousCheck); open.totalSilence > p.options.SilenceTimeout+disconnectTimeout {
			open.cancel(errSilent)
		}
	}
}

// expireStream ends the timeouts of the transfers that s holds, because its node has failed.
func (p *Pool) expireStream(s *stream, now time.Duration) {
	if s.heldCount > 0 && p.ctx.Err() == nil {
		p.stats.Failovers++
	}
	for _, sent := range s.unanswered {
		if sent.entry.holder == s {
			p.timers.insert(sent.entry, now)
		}
	}
	p.requestCheck(now)
}

func (p *Pool) expireTimers(now time.Duration) {
	for range maxUnanswered {
		entry := p.timers.peekUpTo(now)
		switch {
		case entry == nil:
			return
		case entry.holder == nil:
			// Its last send was refused, so the next one duplicates nothing.
			p.urgent.insert(entry, entry.createdAt)
		case p.isAsLateAsOthers(entry, now):
			p.timers.insert(entry, now+checkInterval)
		case p.resendOverdue(entry, now):
		case entry.holder.isSilent:
			p.timers.insert(entry, now+checkInterval) // It waits for the answers to probes.
		default:
			p.timers.insert(entry, now+entry.getRetryDelay(now))
		}
	}
}

// resendOverdue sends entry through another node, if one is healthy and the budget allows it.
//
// A resend is exempt from the budget if the fault is evidently the node's: once while the transfer can
// still make promisedLatency, and at any age if the node is not serving although others have been
// getting transfers decided for a timeout. So a failed node's transfers all move at once, and a
// network that is late as a whole gets hardly any more work.
func (p *Pool) resendOverdue(entry *submission, now time.Duration) (isResent bool) {
	holder := entry.holder
	// While a backlog drains, new transfers go first, so one that is late has met a slow node.
	isFresh := now-entry.createdAt < promisedLatency && p.freshLateShare <= maxLateShare
	isStuck := holder.lastDecidedIndex < entry.sendIndex && (isFresh || !p.isOverloaded())
	if isStuck && !entry.isOverdue {
		p.suspendStream(holder, now)
		p.isSiteStuck = p.isSiteStuck || !holder.isSilent && holder.node.Site == p.options.PreferredSite && p.lastLocalSend < entry.lastSentAt
	}
	entry.isOverdue = true
	isNodeFault := !holder.isHealthy() || isStuck && p.lastDecidedSend >= entry.lastSentAt
	// In a late network too, since each transfer that a straggler keeps leaves a gap in its account's nonces.
	isLeftBehind := !IsServing(holder.health) && (!p.isOverloaded() || p.areMostHealthy) && now-p.lastDecidedAt < p.timeout && now-p.progressSince > p.timeout
	isExempt := isLeftBehind || isNodeFault && !entry.wasExempt && now-entry.createdAt < promisedLatency
	var target *stream
	if isExempt {
		target = p.findOtherStream(entry, holder, rankRemote, now)
		entry.wasExempt = entry.wasExempt || target != nil
	}
	if target == nil && p.resendTokens >= 1 && !p.isOnlyCongested(entry, now) {
		if target = p.findOtherStream(entry, holder, rankSuspended, now); target != nil {
			p.resendTokens--
		}
	}
	if target == nil {
		return false
	}
	entry.timeoutCount++
	p.resendCount++
	p.sendSubmission(target, entry, now)
	return true
}

// findOtherStream returns the best stream for entry other than excluded, or nil. If excluded is
// silent, the result has just been heard from.
func (p *Pool) findOtherStream(entry *submission, excluded *stream, worstRank rank, now time.Duration) *stream {
	proven, avoidsSite := &p.productive, false
	if excluded.isSilent {
		proven = &p.responsive
	} else if p.lastDecidedSend < entry.lastSentAt {
		// The last decisions may predate the fault, which may be that of the whole site.
		proven, avoidsSite = &p.ranked[rankLocal], p.isSiteStuck
	}
	if p.getRank(excluded, now) == rankUnusable {
		worstRank = max(worstRank, p.getFallbackRank())
	}
	if p.resendCount%resendsPerNode != 0 {
		proven.rewind()
	}
	for streamRank := range worstRank + 1 {
		if found := proven.takeNext(func(s *stream) bool {
			return s != excluded && (!avoidsSite || s.node.Site != excluded.node.Site) && p.canSend(s, entry, streamRank, now)
		}); found != nil {
			return found
		}
	}
	if excluded.isSilent {
		p.needsProbes = true
		return nil
	}
	return p.findStream(entry, excluded, worstRank, now)
}

// probeIdleStreams asks a few nodes that owe nothing for a heartbeat.
func (p *Pool) probeIdleStreams(now time.Duration) {
	for streamRank := range p.getFallbackRank() + 1 {
		for range probeCount {
			if idle := p.ranked[streamRank].takeNext(func(s *stream) bool { return !s.isLineDue }); idle != nil {
				idle.needsProbe = true
				idle.startWrite(now)
			}
		}
	}
}

// suspendStream makes other nodes preferable to that of s until it gets a transfer decided in time, or
// for suspensionTimeouts. The period doubles each time that the node, tried again, is late again.
func (p *Pool) suspendStream(s *stream, now time.Duration) {
	if now >= s.suspendedUntil {
		if s.suspensionCount++; s.isHealthy() {
			p.stats.Failovers++
		}
	}
	s.suspendedUntil = now + suspensionTimeouts*p.timeout<<min(s.suspensionCount-1, maxDoublings)
}
