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

// recordInvalid notes that the node of s has called entry invalid. Once more than half of the Pool's
// nodes have done so, and none holds it, it sets answer.Err and returns true.
func (p *Pool) recordInvalid(s *stream, entry *submission, answer *Answer, now time.Duration) (isFinal bool) {
	if entry.invalidAt == nil {
		entry.invalidAt = map[nodeIdentity]time.Duration{}
	}
	entry.invalidAt[s.nodeIdentity] = now + min(max(now-entry.createdAt, maxTimeout), maxRefreshInterval)
	switch {
	case len(entry.unansweredAt) > 0, p.isDiscovering && !p.options.FixedEndpoints, 2*len(entry.invalidAt) <= p.countNodes():
		return false
	case entry.countUnrefusedSends() > 0 && answer.Reason != CodeKeyReplaced: // That refusal covers every copy of the signature.
		answer.Result, answer.Err = Result{}, fmt.Errorf("%w: node %s answered %q", ErrOutcomeUnknown, s.node.Name, answer.Message)
	default:
		answer.Err = &Error{StatusCode: invalidTransferStatuses[answer.Reason], Code: answer.Reason, Message: answer.Message, AcceptedHeight: answer.AcceptedHeight}
	}
	return true
}

// countNodes returns the number of distinct connected nodes, plus that of the endpoints that may return.
func (p *Pool) countNodes() int {
	connected := map[nodeIdentity]bool{}
	for _, open := range p.streams {
		connected[open.nodeIdentity] = true
	}
	count := len(connected) + len(p.lostEndpoints)
	for _, known := range p.nodes {
		if known.stream == nil && !known.isUnlisted {
			count++
		}
	}
	return count
}
