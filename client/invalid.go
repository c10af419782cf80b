package client

import (
	"fmt"
	"net/http"
	"time"
)

// This file decides when a Pool believes that a transfer is invalid. A minority of the nodes may run
// a release with a wrong check, while the others execute the transfer.

// invalidTransferStatuses has the HTTP status of each refusal that every correct node would repeat.
var invalidTransferStatuses = map[string]int{
	CodeMalformed: http.StatusBadRequest, CodeOverflow: http.StatusBadRequest,
	CodeUnknownAccount: http.StatusUnprocessableEntity, CodeBadSignature: http.StatusUnprocessableEntity,
	CodeKeyReplaced: http.StatusUnprocessableEntity, CodeInvalidKey: http.StatusUnprocessableEntity,
}

// nodeIdentity is the same for all streams and endpoints that lead to one node.
type nodeIdentity struct{ genesisHash, nodeName string }

// proxyRefusalCount refusals through a proxy count as that of one node. A proxy chooses a node for each request,
// so it reaches a correct one within that many, which then takes the transfer or the token.
const proxyRefusalCount = 16

// maxRecheckDelay bounds the time after which a node that has called a transfer invalid is asked again.
const maxRecheckDelay = 10 * time.Second

// invalidVerdict is one node's refusal of one transfer.
type invalidVerdict struct {
	// The node may be asked again from recheckAt on.
	recheckAt    time.Duration
	refusalCount int
	isCounted    bool
}

// recordInvalid notes that the node of s has called entry invalid. Once more than half of the Pool's
// nodes have done so, and none holds it, it sets answer.Err and returns true.
func (p *Pool) recordInvalid(s *stream, entry *submission, answer *Answer, now time.Duration) (isFinal bool) {
	if entry.invalidAt == nil {
		entry.invalidAt = map[nodeIdentity]invalidVerdict{}
	}
	verdict := entry.invalidAt[s.nodeIdentity]
	verdict.refusalCount++
	verdict.recheckAt = now + time.Nanosecond // The next step resends it.
	if verdict.isCounted = verdict.isCounted || s.isConclusive(verdict.refusalCount); verdict.isCounted {
		verdict.recheckAt = now + min(max(now-entry.createdAt, maxTimeout), maxRecheckDelay)
	}
	entry.invalidAt[s.nodeIdentity] = verdict
	verdictCount := 0
	for _, other := range entry.invalidAt {
		verdictCount += countIf(other.isCounted)
	}
	switch {
	case len(entry.unansweredAt) > 0, p.isDiscovering && !p.options.FixedEndpoints, 2*verdictCount <= p.countNodes():
		return false
	case entry.countUnrefusedSends() > 0 && answer.Reason != CodeKeyReplaced: // That refusal covers every copy of the signature.
		answer.Result, answer.Err = Result{}, fmt.Errorf("%w: node %s answered %q", ErrOutcomeUnknown, s.node.Name, answer.Message)
	default:
		answer.Err = &Error{StatusCode: invalidTransferStatuses[answer.Reason], Code: answer.Reason, Message: answer.Message, AcceptedHeight: answer.AcceptedHeight}
	}
	return true
}

// isConclusive reports whether refusalCount refusals through the endpoint of s are those of one node.
func (s *stream) isConclusive(refusalCount int) bool {
	return !s.isSegmented || refusalCount >= proxyRefusalCount
}

// countNodes returns the number of distinct connected nodes, plus that of the endpoints that may return.
func (p *Pool) countNodes() int {
	connected := map[nodeIdentity]bool{}
	for _, open := range p.streams {
		connected[open.nodeIdentity] = true
	}
	count := len(connected)
	for _, lost := range p.lostNodes {
		count += countIf(lost.isCounted())
	}
	for _, known := range p.nodes {
		count += countIf(known.stream == nil && known.isCounted())
	}
	return count
}

// isCounted reports whether the Pool expects answers from n. The network also lists addresses that a client behind
// a firewall or a proxy can never use, so a learned node counts only once it has responded, or during its first dial.
func (n *node) isCounted() bool {
	return (!n.isUnlisted || n.deniesAccess) && (!n.isLearned || n.hasResponded || n.isFromDiscovery && n.lastError == nil)
}
