package client

import (
	"errors"
	"net/http"
	"slices"
	"time"
)

// This file decides which stream gets which transfer. The caller of every function but runChecks
// holds the Pool's mutex. journal/client-failover.md explains the rules.

const (
	defaultMaxOutstanding = 4_000_000
	defaultSilenceTimeout = 250 * time.Millisecond

	// A node writes at least every busyHeartbeatInterval while it owes an answer, and every
	// idleHeartbeatInterval otherwise.
	busyHeartbeatInterval = 100 * time.Millisecond
	idleHeartbeatInterval = time.Second
	// checkInterval is the resolution of the failure detection.
	checkInterval = 10 * time.Millisecond
	// keepAliveInterval is a third of the time after which a node closes a stream without input.
	keepAliveInterval = 20 * time.Second
	// maxKeepAlivesPerCheck spreads the probes of streams that were opened together.
	maxKeepAlivesPerCheck = 8
	// disconnectTimeout is how long a stream stays open after its node was found silent. A power
	// loss closes no connection, so this also delays the use of a restarted node.
	disconnectTimeout = 2 * time.Second

	// maxUnanswered bounds one stream's transfers: one second of 30,000 transfers/s. Further ones
	// go to other nodes or stay in the queue.
	maxUnanswered = 1 << 15
	// A node that is behind keeps its transfers if they are more than maxMovedWhenBehind, as after
	// a stall. Verifying them again would put the other nodes behind in turn.
	maxMovedWhenBehind = 256
	// recoveryTime is how long nodes keep their transfers once the first of them serves after a
	// stall. The others follow within that time, and the first could not take all that they hold.
	recoveryTime = time.Second
	// maxSendsPerCheck bounds the time for which a check holds the mutex.
	maxSendsPerCheck = 1 << 13
	// A queued transfer older than backlogAge, as after a stall, moves to the backlog. That is sent
	// after all newer transfers and at most maxBacklogInFlight at a time, so it does not delay them.
	backlogAge         = 2 * time.Second
	maxBacklogInFlight = 1 << 13
	// minRecentTargets is the number of recently heard nodes below which idle nodes are probed for
	// a resend, and below which the Pool does not limit its choice to such nodes.
	minRecentTargets = 8
	// New transfers are limited to recently heard nodes only if these are at least one in
	// recentShareDivisor. Idle heartbeats alone make them 15%.
	recentShareDivisor = 8

	// After a refusal's delay, a node gets up to rampBurst transfers. That total doubles every
	// rampInterval, which exceeds a round trip, until the next refusal or for rampSteps intervals.
	rampBurst    = 4
	rampInterval = 100 * time.Millisecond
	rampSteps    = 16
	// For windowDuration after that delay, a node has at most as many unanswered transfers as it had
	// at the refusal, or minWindow. Otherwise a long queue overfills it at the end of every ramp.
	windowDuration = 10 * time.Second
	minWindow      = 1 << 10
)

var errSilent = errors.New("the node stopped sending heartbeats")

func (p *Pool) runChecks() {
	ticker := time.NewTicker(checkInterval)
	defer ticker.Stop()
	for {
		select {
		case <-p.ctx.Done():
			return
		case <-ticker.C:
			p.mutex.Lock()
			p.checkStreams(time.Now())
			p.mutex.Unlock()
		}
	}
}

// checkStreams detects failed nodes, takes their transfers from them, and sends queued transfers.
func (p *Pool) checkStreams(now time.Time) {
	needsTargets := p.detectSilence(now)
	p.sendKeepAlives(now)
	p.recordHeights(now)
	resendTargets := p.selectTargets(now)
	for _, open := range p.streams {
		switch {
		case open.heldCount == 0 || len(p.usable) == 0 || p.isUsable(open):
		case !open.isOnlyBehind():
			p.releaseSubmissions(open, 0)
		case open.heldCount <= maxMovedWhenBehind:
			// The backlog stays, since another node would take it for new transfers and not let it yield.
			p.releaseSubmissions(open, now.Sub(p.createdAt)-backlogAge)
		}
	}
	if needsTargets || len(p.queue)+len(p.backlog) > 0 {
		p.probeIdleStreams(minRecentTargets-len(resendTargets), now)
	}
	p.sendQueue(resendTargets, now)
}

// detectSilence updates each stream's isSilent and the count of serving nodes. It reports whether
// a node that holds transfers has failed or has missed a heartbeat.
func (p *Pool) detectSilence(now time.Time) (isAnyOverdue bool) {
	// If this process was not running, the heartbeats of that time are still in its sockets.
	processPause := now.Sub(p.lastCheck) - checkInterval
	p.lastCheck, p.stats.Serving, p.hasCurrentNode = now, 0, false
	isAnyStalled := false
	for _, open := range p.streams {
		if processPause > busyHeartbeatInterval && !open.isSilent {
			open.deadline = open.deadline.Add(processPause)
		}
		open.isSilent = now.After(open.deadline)
		if now.Sub(open.deadline) > disconnectTimeout {
			open.cancel(errSilent)
		}
		if !open.isSilent && open.health == HealthServing {
			p.stats.Serving++
			p.hasCurrentNode = p.hasCurrentNode || open.isCurrent()
		}
		isAnyStalled = isAnyStalled || !open.isSilent && open.health == HealthStalled
		if open.heldCount > 0 && (open.deadline.Sub(now) < busyHeartbeatInterval || !open.isCurrent()) {
			isAnyOverdue = true
		}
	}
	if isAnyStalled && !p.hasCurrentNode {
		p.recoveredAt = now.Add(recoveryTime)
	}
	p.hasCurrentNode = p.hasCurrentNode && now.After(p.recoveredAt)
	return isAnyOverdue
}

func (p *Pool) sendKeepAlives(now time.Time) {
	probeCount := 0
	for _, open := range p.streams {
		if probeCount < maxKeepAlivesPerCheck && now.Sub(open.lastSent) > keepAliveInterval {
			p.sendProbe(open, now)
			probeCount++
		}
	}
}

// recordHeights adds the heights of the recently heard, serving nodes to p.heights.
func (p *Pool) recordHeights(now time.Time) {
	var heights []uint64
	for _, open := range p.streams {
		if open.health == HealthServing && p.isRecentlyHeard(open, now) {
			heights = append(heights, open.height)
		}
	}
	p.heights.recordHeights(heights, now, p.getRecentWindow())
}

// selectTargets sets p.usable and p.candidates, and returns the streams that may take resends.
func (p *Pool) selectTargets(now time.Time) (resendTargets []*stream) {
	isLocal := func(s *stream) bool { return p.options.PreferredSite != "" && s.node.Site == p.options.PreferredSite }
	isRecent := func(s *stream) bool { return p.isRecentlyHeard(s, now) }
	p.usable = filterStreams(p.streams, func(s *stream) bool { return p.isUsable(s) && s.hasCapacity(now) })
	p.candidates = preferStreams(p.usable, isLocal, len(p.pair))
	// Nodes that stop together thus get new transfers for 150 ms, not until their idle heartbeats are overdue.
	p.candidates = preferStreams(p.candidates, isRecent, max(minRecentTargets, len(p.candidates)/recentShareDivisor))
	hasMedianHeight := func(s *stream) bool { return s.height >= p.heights.delayedMedian }
	return preferStreams(preferStreams(filterStreams(p.usable, isRecent), hasMedianHeight, 1), isLocal, minRecentTargets)
}

func filterStreams(streams []*stream, matches func(*stream) bool) []*stream {
	return slices.DeleteFunc(slices.Clone(streams), func(s *stream) bool { return !matches(s) })
}

// preferStreams returns the streams that match if they are at least minCount, and otherwise all.
func preferStreams(streams []*stream, matches func(*stream) bool, minCount int) []*stream {
	if preferred := filterStreams(streams, matches); len(preferred) >= minCount {
		return preferred
	}
	return streams
}

// isUsable reports whether transfers should go to the node of s, and stay there.
func (p *Pool) isUsable(s *stream) bool {
	if s.isSilent || s.ctx.Err() != nil {
		return false
	}
	return s.isCurrent() || !p.hasCurrentNode && (s.health == HealthServing || s.health == HealthStalled || s.health == HealthLagging)
}

// isOnlyBehind reports whether the node of s trails the others but is otherwise healthy.
func (s *stream) isOnlyBehind() bool { return s.isBehind && !s.isSilent && s.health == HealthServing }

func (s *stream) isCurrent() bool { return s.health == HealthServing && !s.isBehind }

// isRecentlyHeard reports whether the node of s has written since the first missed heartbeat of a
// node that is found silent now. Nodes that stopped together with that one fail this test.
func (p *Pool) isRecentlyHeard(s *stream, now time.Time) bool {
	return now.Sub(s.lastHeard) < p.getRecentWindow()
}

// getRecentWindow returns 150 ms by default. It is also how far a node may trail the median height.
func (p *Pool) getRecentWindow() time.Duration {
	return max(p.options.SilenceTimeout-busyHeartbeatInterval, 2*checkInterval)
}

func (s *stream) hasCapacity(now time.Time) bool {
	if len(s.unanswered) >= maxUnanswered || now.Before(s.resumeAt) {
		return false
	}
	if len(s.unanswered) >= s.window && now.Before(s.windowEnd) {
		return false
	}
	step := now.Sub(s.resumeAt) / rampInterval
	return step >= rampSteps || s.sentSinceResume < rampBurst<<step
}

// chooseStream returns the stream for a new transfer, or nil if the transfer must be queued.
func (p *Pool) chooseStream(preferredNode string, now time.Time) *stream {
	if p.isCongested {
		return nil
	}
	canSend := func(s *stream) bool { return s != nil && p.isUsable(s) && s.hasCapacity(now) }
	if preferred := p.nodes[preferredNode]; preferred != nil && canSend(preferred.stream) {
		return preferred.stream
	}
	if len(p.candidates) == 0 {
		return nil
	}
	// The transfers of one write interval alternate between two nodes, so that they share two
	// writes and two signature batches, and consecutive ones still go to different nodes.
	if writeTime := p.getWriteTime(now); writeTime.After(p.pairWriteTime) {
		p.pairWriteTime, p.pair = writeTime, [2]*stream{}
	}
	p.pairIndex = 1 - p.pairIndex
	if !canSend(p.pair[p.pairIndex]) {
		p.pair[p.pairIndex] = p.takeCandidate()
	}
	if p.lastChoice = p.pair[p.pairIndex]; canSend(p.lastChoice) {
		return p.lastChoice
	}
	return nil
}

// takeCandidate returns the next of p.candidates in turn, and p.lastChoice only if it has no other.
func (p *Pool) takeCandidate() *stream {
	for range 2 {
		if p.candidateIndex = (p.candidateIndex + 1) % len(p.candidates); p.candidates[p.candidateIndex] != p.lastChoice {
			break
		}
	}
	return p.candidates[p.candidateIndex]
}

// sendQueue spreads the queue, and then the backlog, over targets. It reorders targets.
func (p *Pool) sendQueue(targets []*stream, now time.Time) {
	p.queue = slices.DeleteFunc(p.queue, func(entry *submission) bool {
		if entry.isBacklog = now.Sub(p.createdAt)-entry.submittedAt > backlogAge; entry.isBacklog {
			p.backlog = append(p.backlog, entry)
		}
		return entry.isBacklog
	})
	for sendCount := 0; len(targets) > 0 && sendCount < maxSendsPerCheck; {
		source := &p.queue
		if len(p.queue) == 0 {
			if source = &p.backlog; len(p.backlog) == 0 || p.backlogInFlight >= maxBacklogInFlight {
				break
			}
		}
		p.cursor++
		position := p.cursor % len(targets)
		if !targets[position].hasCapacity(now) {
			targets[position], targets = targets[len(targets)-1], targets[:len(targets)-1]
		} else if entry := popSubmission(source); entry.callback != nil {
			p.sendSubmission(targets[position], entry, now)
			sendCount++
		}
	}
	p.isCongested = len(p.queue) > 0
}

func popSubmission(queue *[]*submission) *submission {
	first := (*queue)[0]
	if (*queue)[0], *queue = nil, (*queue)[1:]; len(*queue) == 0 {
		*queue = nil
	}
	return first
}

// probeIdleStreams asks up to count nodes that have not been heard recently for a heartbeat.
func (p *Pool) probeIdleStreams(count int, now time.Time) {
	for range p.usable {
		if count <= 0 {
			return
		}
		p.cursor++
		candidate := p.usable[p.cursor%len(p.usable)]
		if !p.isRecentlyHeard(candidate, now) && candidate.lastHeard.After(candidate.lastSent) {
			p.sendProbe(candidate, now)
			count--
		}
	}
}

func (p *Pool) sendProbe(s *stream, now time.Time) {
	s.needsProbe = true
	p.startWrite(s, now)
}

func (p *Pool) sendSubmission(s *stream, entry *submission, now time.Time) {
	if entry.attempts++; entry.attempts > 1 {
		p.stats.Resent++
	}
	entry.holder = s
	s.heldCount++
	if entry.isBacklog {
		p.backlogInFlight++
	}
	s.sentSinceResume++
	s.lastIndex++
	s.unanswered[s.lastIndex] = entry
	s.unwritten = append(s.unwritten, &entry.transfer)
	p.startWrite(s, now)
}

// startWrite wakes the writer of s. The node must then write within SilenceTimeout.
func (p *Pool) startWrite(s *stream, now time.Time) {
	s.lastSent = now
	if deadline := now.Add(p.options.SilenceTimeout); deadline.Before(s.deadline) {
		s.deadline = deadline
	}
	select {
	case s.writeSignal <- struct{}{}:
	default:
	}
}

// releaseSubmissions queues the transfers that s holds and that were submitted at or after since.
// Its late answers to them still count.
func (p *Pool) releaseSubmissions(s *stream, since time.Duration) {
	previousCount := s.heldCount
	for _, entry := range s.unanswered {
		if entry.holder == s && entry.submittedAt >= since {
			p.releaseHolder(entry)
			p.queue = append(p.queue, entry)
		}
	}
	if s.heldCount < previousCount && p.ctx.Err() == nil {
		p.stats.Failovers++
	}
}

func (p *Pool) releaseHolder(entry *submission) {
	if entry.holder == nil {
		return
	}
	if entry.isBacklog {
		p.backlogInFlight--
	}
	entry.holder.heldCount--
	entry.holder = nil
}

// invalidTransferStatuses has the HTTP status of each refusal that every node would repeat.
var invalidTransferStatuses = map[string]int{
	CodeMalformed: http.StatusBadRequest, CodeOverflow: http.StatusBadRequest,
	CodeUnknownAccount: http.StatusUnprocessableEntity, CodeBadSignature: http.StatusUnprocessableEntity,
}

// receiveEvent applies one line of s. If it ends a submission, the caller must run callback(answer).
func (p *Pool) receiveEvent(s *stream, event *StreamEvent, now time.Time) (callback func(Answer), answer Answer) {
	if event.Health != "" {
		s.health = event.Health
	}
	if entry := s.unanswered[event.Index]; entry != nil && event.Result != nil {
		delete(s.unanswered, event.Index)
		callback, answer = p.receiveResult(s, entry, event, now)
	}
	s.height, s.isBehind = event.AcceptedHeight, event.AcceptedHeight < p.heights.delayedMedian
	s.isSilent, s.lastHeard, s.deadline = false, now, now.Add(p.options.SilenceTimeout)
	if len(s.unanswered) == 0 {
		s.deadline = s.deadline.Add(idleHeartbeatInterval)
	}
	return callback, answer
}

func (p *Pool) receiveResult(s *stream, entry *submission, event *StreamEvent, now time.Time) (callback func(Answer), answer Answer) {
	result := event.Result
	answer = Answer{Result: *result, Node: s.node.Name, Attempts: entry.attempts}
	answer.AlreadyKnown = result.AlreadyKnown && entry.attempts == 1
	if statusCode := invalidTransferStatuses[result.Reason]; statusCode != 0 {
		answer.Err = &Error{StatusCode: statusCode, Code: result.Reason, Message: result.Message, AcceptedHeight: result.AcceptedHeight}
	} else if !result.IsFinal() && result.Status != StatusPruned {
		s.resumeAt, s.sentSinceResume = now.Add(rampInterval), 0
		if event.RetryAfterMs > 0 {
			p.stats.Throttled++
			s.resumeAt = now.Add(time.Duration(event.RetryAfterMs) * time.Millisecond)
			s.window, s.windowEnd = max(len(s.unanswered), minWindow), s.resumeAt.Add(windowDuration)
		}
		if entry.holder == s {
			p.releaseHolder(entry)
			p.queue = append(p.queue, entry)
		}
		return nil, Answer{}
	}
	if callback, entry.callback = entry.callback, nil; callback != nil {
		p.releaseHolder(entry)
		p.stats.Outstanding--
	}
	return callback, answer
}
