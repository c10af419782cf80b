package client

import (
	"cmp"
	"time"
)

// This file decides which transfer is sent next, and to which node.

const (
	// promisedLatency is the time within which the network answers a transfer. One that is younger
	// than urgentAge can still make it, and goes before the backlog of older ones.
	promisedLatency = 2 * time.Second
	urgentAge       = promisedLatency / 2
	// One send in backlogShareDivisor is reserved for the backlog, so that no transfer starves.
	backlogShareDivisor = 8
	// sendsPerPair is the most transfers that share two nodes. The pair also changes at each check. Each node that
	// has a transfer in a block sends 20 more queries for it, so resends too share a node, up to resendsPerNode.
	sendsPerPair, resendsPerNode = 512, 128
	// maxFailedTurns bounds one step's searches of all streams for room for the backlog.
	maxFailedTurns = 8
)

// rank orders streams by preference.
type rank int

const (
	rankLocal rank = iota
	rankRemote
	// rankSuspended is a healthy node that has been late, or is busy. The ranks above it count as working.
	rankSuspended
	// rankUnhealthy is a node that takes transfers, but is stalled or lagging.
	rankUnhealthy
	rankUnusable
)

// rotation hands out streams in turn.
type rotation struct {
	streams []*stream
	cursor  int
}

// takeNext returns the next stream that matches, or nil.
func (r *rotation) takeNext(matches func(*stream) bool) *stream {
	for range r.streams {
		if r.cursor = (r.cursor + 1) % len(r.streams); matches(r.streams[r.cursor]) {
			return r.streams[r.cursor]
		}
	}
	return nil
}

// rewind makes takeNext begin with its last result.
func (r *rotation) rewind() { r.cursor += max(len(r.streams)-1, 0) }

type dispatchState struct {
	// ranked has the streams of each rank as of the last check. responsive has those just heard
	// from, which cannot have stopped together with a silent one, and productive the working ones
	// that last got a transfer decided, which cannot be cut off together with a stuck one.
	ranked                 [rankUnusable]rotation
	responsive, productive rotation
	sendCount              int
	// resendCount counts the resends since the last check.
	resendCount int
	pair        [2]*stream
	lastChoice  *stream
	// failedTurnCount is the number of the backlog's queues in a row that have found no room in this step.
	failedTurnCount int
	congestionState
	nodeShares
}

func (p *Pool) getRank(s *stream, now time.Duration) rank {
	switch {
	case s.isClosed || s.isSilent || !s.isHealthy() && s.health != HealthStalled && s.health != HealthLagging:
		return rankUnusable
	case !s.isHealthy():
		return rankUnhealthy
	case now < s.suspendedUntil && p.avoidsSuspended || s.isBusy && p.avoidsBusy:
		return rankSuspended
	case p.prefersSite && s.node.Site != p.options.PreferredSite && !p.isSiteStuck:
		return rankRemote
	}
	return rankLocal
}

func (p *Pool) rankStreams(now time.Duration) {
	recentInterval := p.options.SilenceTimeout - heartbeatInterval
	p.responsive.streams, p.productive.streams = p.responsive.streams[:0], p.productive.streams[:0]
	p.pair, p.resendCount = [2]*stream{}, 0
	p.updateNodeShares(now)
	for index := range p.ranked {
		p.ranked[index].streams = p.ranked[index].streams[:0]
	}
	for _, open := range p.streams {
		streamRank := p.getRank(open, now)
		if streamRank < rankUnusable {
			p.ranked[streamRank].streams = append(p.ranked[streamRank].streams, open)
		}
		if streamRank < rankUnusable && now-open.lastHeard < recentInterval {
			p.responsive.streams = append(p.responsive.streams, open)
		}
		if streamRank < rankSuspended && p.lastDecidedAt-open.lastDecidedAt < recentInterval {
			p.productive.streams = append(p.productive.streams, open)
		}
	}
	if p.countWorking() == 0 {
		sendSignal(p.refreshSignal)
		sendSignal(p.redialSignal)
	}
}

// countWorking returns the number of streams that were local or remote at the last check.
func (p *Pool) countWorking() int {
	return len(p.ranked[rankLocal].streams) + len(p.ranked[rankRemote].streams)
}

// getFallbackRank returns the worst rank that may get a transfer that no working node can take.
func (p *Pool) getFallbackRank() rank {
	if p.countWorking()+len(p.ranked[rankSuspended].streams) > 0 {
		return rankSuspended
	}
	return rankUnhealthy
}

// canSend reports whether s has at least worstRank, and room for entry.
func (p *Pool) canSend(s *stream, entry *submission, worstRank rank, now time.Duration) bool {
	if s == nil || p.getRank(s, now) > worstRank || !s.hasRoom(entry, now) || entry.excludes(s, now) {
		return false
	}
	// Under an excessive load, a node that is too slow to refuse would get all that the others have refused.
	if !entry.isBacklog(now) && p.hasExcess(now) && s.activeCount >= 2*s.getBacklogLimit() {
		return false
	}
	return s.throttle.allowsSend(len(s.unanswered), now) && (!entry.isBacklog(now) || s.backlogThrottle.allowsSend(len(s.unanswered), now))
}

func (s *submission) isBacklog(now time.Duration) bool { return now-s.createdAt >= urgentAge }

// findStream returns the best stream for entry other than excluded, or nil.
func (p *Pool) findStream(entry *submission, excluded *stream, worstRank rank, now time.Duration) *stream {
	for streamRank := range worstRank + 1 {
		if found := p.ranked[streamRank].takeNext(func(s *stream) bool { return s != excluded && p.canSend(s, entry, streamRank, now) }); found != nil {
			return found
		}
	}
	return nil
}

// sendQueues sends waiting transfers while nodes have room: the urgent ones, from the oldest on,
// and then the backlog. They alternate between two nodes, so that they share writes, signature
// batches and heartbeats, and consecutive ones still go to different nodes.
func (p *Pool) sendQueues(now time.Duration) {
	for p.urgent.peekUpTo(now-urgentAge) != nil {
		p.backlog.insert(p.urgent[0].entry)
	}
	p.backlog.refillLimits(now)
	p.updateExcess(now)
	p.failedTurnCount = 0
	for range maxUnanswered {
		first, second := p.sendUrgent, p.sendBacklog
		if p.sendCount%backlogShareDivisor == 0 {
			first, second = second, first
		}
		if choice := &p.pair[p.sendCount%2]; !first(choice, now) && !second(choice, now) {
			return
		}
		if p.sendCount++; p.sendCount%sendsPerPair == 0 {
			p.pair = [2]*stream{}
		}
	}
}

func (p *Pool) sendUrgent(choice **stream, now time.Duration) (isDequeued bool) {
	for len(p.urgent) > 0 && p.followsBacklog(p.urgent[0].entry, now) {
		p.backlog.insert(p.urgent[0].entry)
	}
	return len(p.urgent) > 0 && p.sendQueued(p.urgent[0].entry, choice, now)
}

func (p *Pool) sendBacklog(choice **stream, now time.Duration) (isDequeued bool) {
	for ; p.failedTurnCount < min(len(p.backlog.turns), maxFailedTurns); p.failedTurnCount++ {
		if entry := p.backlog.takeTurn(); entry != nil && p.sendQueued(entry, choice, now) {
			p.backlog.addSends(entry.transfer.From, -1)
			p.failedTurnCount = 0
			return true
		}
	}
	return false
}

// sendQueued sends entry through *choice, which it replaces if that has no room.
func (p *Pool) sendQueued(entry *submission, choice **stream, now time.Duration) (isDequeued bool) {
	fallbackRank := p.getFallbackRank()
	if len(entry.invalidAt) > 0 {
		// A stalled node can check a signature too. The other transfers keep their choice.
		fallbackRank, choice = rankUnhealthy, new(*stream)
	}
	for _, worstRank := range []rank{rankRemote, fallbackRank} {
		if entry.preferred != nil && p.canSend(entry.preferred.stream, entry, worstRank, now) {
			p.sendSubmission(entry.preferred.stream, entry, now)
			return true
		}
		if *choice == p.lastChoice || !p.canSend(*choice, entry, rankUnhealthy, now) {
			if found := cmp.Or(p.findStream(entry, p.lastChoice, worstRank, now), p.lastChoice); p.canSend(found, entry, worstRank, now) {
				*choice = found
			} else {
				continue
			}
		}
		p.lastChoice = *choice
		p.sendSubmission(*choice, entry, now)
		return true
	}
	if len(entry.unansweredAt)+len(entry.invalidAt) > 0 {
		// The streams that it excludes may have room for the transfers behind it.
		p.timers.insert(entry, now+entry.getRetryDelay(now))
		return true
	}
	p.congestedUntil = now + congestionMemory
	return false
}

func (p *Pool) sendSubmission(s *stream, entry *submission, now time.Duration) {
	if entry.countUnrefusedSends() == 0 {
		entry.priorPosition = p.highestPositions[s.genesisHash]
	}
	if entry.attempts++; entry.attempts > 1 {
		p.stats.Resent++
	} else {
		entry.firstNode = s.node
	}
	entry.releaseHolder()
	s.addSend(entry, now)
	s.heldCount++
	entry.holder, entry.sendIndex, entry.lastSentAt, entry.isOverdue, entry.preferred = s, s.lastIndex, now, false, nil
	p.startTimer(entry, now)

	transfer := entry.transfer
	if transfer.AgeMs = uint64((now - entry.createdAt).Milliseconds()); s.version < StreamVersion {
		transfer.AgeMs = 0
	}
	s.unwritten = append(s.unwritten, transfer)
	s.startWrite(now)
}
