package client

import (
	"cmp"
	"fmt"
	"time"
)

// chainPosition is an accepted height. Only heights of one network and one epoch can be compared,
// because a recovery may shorten the chain.
type chainPosition struct {
	genesisHash string
	epoch       uint32
	height      uint64
}

// includes reports whether the block at other is known to have been accepted at c.
func (c chainPosition) includes(other chainPosition) bool {
	return c.genesisHash == other.genesisHash && c.epoch == other.epoch && other.height != 0 && other.height <= c.height
}

// receiveEvent applies one line of s. If it ends a submission, the caller must run callback(answer).
func (p *Pool) receiveEvent(s *stream, event *StreamEvent, now time.Duration) (callback func(Answer), answer Answer) {
	if s.isSilent {
		s.isSilent = false
		p.requestCheck(now)
	}
	if event.Health != "" && event.Health != s.health {
		wasHealthy := s.isHealthy()
		if s.health = event.Health; !s.isHealthy() && (wasHealthy || p.getRank(s, now) == rankUnusable) {
			p.expireStream(s, now)
			sendSignal(p.refreshSignal)
		} else if s.isHealthy() && !wasHealthy {
			s.suspendedUntil, s.suspensionCount, s.throttle = 0, 0, throttle{} // Its health explained its lateness and its refusals.
			p.isSiteStuck = p.isSiteStuck && s.node.Site != p.options.PreferredSite
		}
		p.requestCheck(now)
	}
	if event.Health != "" {
		s.isBusy = event.Busy
	}
	if !event.Position.IsZero() {
		s.position = event.Position
	}
	if sent, isDue := s.unanswered[event.Index]; isDue && event.Result != nil {
		s.removeSend(event.Index)
		entry := sent.entry
		if event.RetryAfterMs > 0 {
			resumeAt := now + time.Duration(event.RetryAfterMs)*time.Millisecond
			if p.stats.Throttled++; event.AccountOnly {
				p.backlog.limitAccount(entry.transfer.From, now)
				p.refusals.addRefusal(entry)
			} else if sent.isBacklog {
				s.backlogThrottle = throttle{resumeAt, len(s.unanswered) - len(s.unanswered)/backlogDecreaseDivisor, backlogProbeInterval}
			} else {
				s.throttle = throttle{resumeAt, len(s.unanswered), heartbeatInterval}
			}
		}
		if entry.callback != nil {
			if answer, callback = p.receiveResult(s, sent, event, now); callback != nil {
				entry.callback = nil
				entry.releaseHolder()
				entry.leaveHeap()
				p.backlog.noteAnswer(&entry.transfer, now)
				p.wakeRefused(entry, now)
				p.stats.Outstanding--
			}
		}
	}
	if highest := p.highestPositions[s.genesisHash]; cmp.Or(cmp.Compare(event.Epoch, highest.epoch), cmp.Compare(event.AcceptedHeight, highest.height)) > 0 {
		p.highestPositions[s.genesisHash] = chainPosition{s.genesisHash, event.Epoch, event.AcceptedHeight}
	}
	s.lastHeard, s.lineDueSince, s.isLineDue = now, now, len(s.unanswered) > 0
	return callback, answer
}

// receiveResult applies the answer to an outstanding submission. It returns a callback if that ends it.
func (p *Pool) receiveResult(s *stream, sent send, event *StreamEvent, now time.Duration) (Answer, func(Answer)) {
	entry, result := sent.entry, event.Result
	answer := Answer{Result: *result, Node: s.node.Name, Attempts: entry.attempts, FirstNode: entry.firstNode.Name, LastSentAt: p.createdAt.Add(entry.lastSentAt)}
	isLatestSend := entry.holder == s && entry.sendIndex == event.Index
	if result.hasOutcome() && result.ID != "" && !result.belongsTo(entry.transfer.Payment) {
		s.cancel(fmt.Errorf("%w: line %d got the result of %s", errForeignAnswer, event.Index, result.ID))
		p.discardResult(entry, &Result{}, isLatestSend, now)
		return Answer{}, nil
	}
	if result.hasOutcome() {
		answer.Position = s.position
		err := s.request.addAnswer(answer.ChainView)
		if err != nil {
			s.cancel(err) // The node checks the current position when the stream is opened again.
		}
		if err != nil || result.Unconfirmed {
			p.discardResult(entry, result, isLatestSend, now)
			return Answer{}, nil
		}
		// A node also answers a repeat, a conflict's loser and a transfer that was resent elsewhere,
		// without having forwarded anything.
		if isLatestSend && result.IsFinal() && !result.AlreadyKnown && result.WinnerID == "" {
			p.recordDecision(s, event.Index, sent, now)
		}
		// A loser's earlier send has no effect, but it can make the transfer known.
		if entry.countUnrefusedSends() > 1 || result.WinnerID != "" && entry.attempts > 1 {
			answer.AlreadyKnown = result.WinnerID == "" && entry.priorPosition.includes(chainPosition{s.genesisHash, event.Epoch, result.Height})
		}
		return answer, entry.callback
	}
	entry.refusalCount++
	if invalidTransferStatuses[result.Reason] != 0 && p.recordInvalid(s, event.Node, entry, &answer, now) {
		return answer, entry.callback
	}
	if isLatestSend {
		// If nothing keeps the transfer from going straight back to this node, it waits for its timer.
		if entry.releaseHolder(); entry.excludes(s, now) || event.RetryAfterMs > 0 && !event.AccountOnly || p.getRank(s, now) == rankUnusable {
			p.urgent.insert(entry, entry.createdAt)
			p.requestStep(now)
		} else if result.Reason == CodePoolFull && event.AccountOnly && p.backlog.isAheadOfAnswers(&entry.transfer, now) {
			entry.isRepeat = false
			p.backlog.insert(entry)
		} else {
			entry.timeoutCount++
			entry.isRepeat = result.Reason == CodeUnavailable || result.Reason == CodeOverloaded
		}
	}
	return Answer{}, nil
}

// discardResult ignores the outcome that one send of entry got, and schedules a resend if isLatestSend.
func (p *Pool) discardResult(entry *submission, result *Result, isLatestSend bool, now time.Duration) {
	if result.AlreadyKnown || result.WinnerID != "" {
		entry.refusalCount++ // This send had no effect.
	}
	if isLatestSend {
		entry.releaseHolder()
		p.timers.insert(entry, now+entry.getRetryDelay(now))
	}
}
