package client

import (
	"net/http"
	"time"
)

// invalidTransferStatuses has the HTTP status of each refusal that every correct node would repeat.
var invalidTransferStatuses = map[string]int{
	CodeMalformed: http.StatusBadRequest, CodeOverflow: http.StatusBadRequest,
	CodeUnknownAccount: http.StatusUnprocessableEntity, CodeBadSignature: http.StatusUnprocessableEntity,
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
			s.suspendedUntil, s.suspensionCount = 0, 0 // Its health explained its lateness.
			p.isSiteStuck = p.isSiteStuck && s.node.Site != p.options.PreferredSite
		}
		p.requestCheck(now)
	}
	if sent, isDue := s.unanswered[event.Index]; isDue && event.Result != nil {
		if delete(s.unanswered, event.Index); sent.isBacklog {
			s.backlogCount--
		}
		if event.RetryAfterMs > 0 {
			p.stats.Throttled++
			s.resumeAt, s.window = now+time.Duration(event.RetryAfterMs)*time.Millisecond, len(s.unanswered)
		}
		if entry := sent.entry; entry.callback != nil {
			if answer, callback = p.receiveResult(s, sent, event, now); callback != nil {
				entry.callback = nil
				entry.releaseHolder()
				entry.leaveHeap()
				p.stats.Outstanding--
			}
		}
	}
	p.highestHeight = max(p.highestHeight, event.AcceptedHeight)
	s.lastHeard, s.lineDueSince, s.isLineDue = now, now, len(s.unanswered) > 0
	return callback, answer
}

// receiveResult applies the answer to an outstanding submission. It returns a callback if that ends it.
func (p *Pool) receiveResult(s *stream, sent send, event *StreamEvent, now time.Duration) (Answer, func(Answer)) {
	entry, result := sent.entry, event.Result
	answer := Answer{Result: *result, Node: s.node.Name, Attempts: entry.attempts, FirstNode: entry.firstNode.Name, LastSentAt: p.createdAt.Add(entry.lastSentAt)}
	isLatestSend := entry.holder == s && entry.sendIndex == event.Index
	if result.IsFinal() || result.Status == StatusPruned {
		// A node also answers a repeat, a conflict's loser and a transfer that was resent elsewhere,
		// without having forwarded anything.
		if isLatestSend && result.IsFinal() && !result.AlreadyKnown && result.WinnerID == "" {
			p.recordDecision(s, event.Index, sent, now)
		}
		if entry.attempts-entry.refusalCount > 1 {
			answer.AlreadyKnown = result.WinnerID == "" && result.Height != 0 && result.Height <= entry.priorHeight
		}
		return answer, entry.callback
	}
	entry.refusalCount++
	if statusCode := invalidTransferStatuses[result.Reason]; statusCode != 0 {
		// The node may run a release with a wrong check, and another may yet execute the transfer.
		other := p.findOtherStream(entry, s, rankRemote, now)
		if entry.isSuspect || other == nil && entry.attempts == entry.refusalCount {
			answer.Err = &Error{StatusCode: statusCode, Code: result.Reason, Message: result.Message, AcceptedHeight: result.AcceptedHeight}
			return answer, entry.callback
		}
		if entry.isSuspect = true; other != nil && isLatestSend {
			p.sendSubmission(other, entry, now)
			return Answer{}, nil
		}
	}
	if isLatestSend {
		// If nothing keeps the transfer from going straight back to this node, it waits for its timer.
		if entry.releaseHolder(); event.RetryAfterMs > 0 || p.getRank(s, now) == rankUnusable {
			p.urgent.insert(entry, entry.createdAt)
			p.requestStep(now)
		}
	}
	return Answer{}, nil
}
