package client

import (
	"slices"
	"time"
)

// maxAgeMs is one hour, the greatest age that a node distinguishes.
const maxAgeMs = 3_600_000

// submission is one call of Pool.Submit.
type submission struct {
	transfer Transfer
	// callback is nil once the submission is answered.
	callback func(Answer)
	// preferred is the node named preferredName, until the first send.
	preferredName string
	preferred     *node
	// createdAt is the time of Submit minus the age that the transfer had then.
	createdAt time.Duration

	// holder is the stream of the latest send, unless that one is refused or lost, and sendIndex the
	// number of its line. isOverdue says that its timeout has ended.
	holder    *stream
	sendIndex uint64
	isOverdue bool
	// attempts counts the sends, refusalCount those that were refused, and timeoutCount those that
	// followed a timeout.
	attempts, refusalCount, timeoutCount int
	// wasExempt says that one resend did not count against the budget.
	wasExempt bool
	// isRepeat says that the last refusal looked like a failed look-up of a settled nonce.
	isRepeat bool
	// isIndexed says that the submission is in the Pool's refusalIndex, and isWoken that an answer has taken it from there.
	isIndexed, isWoken bool
	// unansweredAt has the open streams that owe an answer for the transfer.
	unansweredAt []*stream
	// invalidAt maps each node that has called the transfer invalid to its verdict.
	invalidAt map[nodeIdentity]invalidVerdict
	// priorPosition was accepted before the first send that was not refused.
	priorPosition chainPosition
	// firstNode got the first send.
	firstNode  *node
	lastSentAt time.Duration

	// The submission is at heapIndex in heap.
	heap      *submissionHeap
	heapIndex int
}

// countUnrefusedSends returns the number of sends that may have, or may yet have, an effect.
func (s *submission) countUnrefusedSends() int { return s.attempts - s.refusalCount }

// excludes reports whether a send through target is useless, because its node holds the transfer or
// has just called it invalid.
func (s *submission) excludes(target *stream, now time.Duration) bool {
	return slices.Contains(s.unansweredAt, target) || now < s.invalidAt[target.nodeIdentity].recheckAt
}

// getRetryDelay returns how long a transfer that has found no stream waits before it looks again.
func (s *submission) getRetryDelay(now time.Duration) time.Duration {
	return min(max((now-s.createdAt)/4, checkInterval), maxTimeout)
}

func (s *submission) releaseHolder() {
	if s.holder != nil {
		s.holder.heldCount--
		s.holder = nil
	}
}
