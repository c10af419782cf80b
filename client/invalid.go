package client

import (
	"fmt"
	"net/http"
	"slices"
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

// A proxy chooses a node for each request. Within minProxyRequests it reaches a correct one, and the last
// maxProxyRequests show the nodes behind it.
const minProxyRequests, maxProxyRequests = 16, 64

// proxyShrinkTimeout is how long a proxy must lead only to serving nodes, and to at most half as many as before, until the
// others count as removed from it. It equals the silence after which the network evicts a member.
const proxyShrinkTimeout = time.Minute

// proxiedNodes is what a Pool knows of the nodes behind an endpoint that is a proxy.
type proxiedNodes struct {
	// recentNames has the node that answered each of the last maxProxyRequests requests.
	recentNames []string
	// maxCount is the greatest number of distinct nodes that recentNames has had, up to targetNodeCount.
	maxCount int
	// proxyShrinkTimeout runs from shrunkAt, when recentNames last had a majority of maxCount, or a node that answered was not serving.
	shrunkAt time.Duration
}

// maxRecheckDelay bounds the time after which a node that has called a transfer invalid is asked again.
const maxRecheckDelay = 10 * time.Second

// invalidVerdict is one node's refusal of one transfer.
type invalidVerdict struct {
	// The node may be asked again from recheckAt on.
	recheckAt time.Duration
	// proxiedNames are the nodes that have refused it, if the node is a proxy.
	proxiedNames []string
	isCounted    bool
}

// recordInvalid notes that the node of s, or proxiedName behind it, has called entry invalid. Once more than half of the Pool's
// nodes have done so, and none holds it, it sets answer.Err and returns true.
func (p *Pool) recordInvalid(s *stream, proxiedName string, entry *submission, answer *Answer, now time.Duration) (isFinal bool) {
	if entry.invalidAt == nil {
		entry.invalidAt = map[nodeIdentity]invalidVerdict{}
	}
	verdict := entry.invalidAt[s.nodeIdentity]
	if s.isSegmented && !slices.Contains(verdict.proxiedNames, proxiedName) {
		verdict.proxiedNames = append(verdict.proxiedNames, proxiedName)
	}
	verdict.recheckAt = now + time.Nanosecond // The next step resends it.
	verdict.isCounted = !s.isSegmented || s.node.proxied.isMajority(verdict.proxiedNames, now)
	if verdict.isCounted || s.node.proxied.isUnanimous(verdict.proxiedNames) {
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

// recordResponse notes the node whose response begins with the heartbeat first.
func (n *proxiedNodes) recordResponse(first *StreamEvent, now time.Duration) {
	n.recentNames = append(n.recentNames[max(len(n.recentNames)+1-maxProxyRequests, 0):], first.Node)
	count := len(slices.Compact(slices.Sorted(slices.Values(n.recentNames))))
	if n.maxCount = min(max(n.maxCount, count), targetNodeCount); 2*count > n.maxCount || !IsServing(first.Health) {
		n.shrunkAt = now
	}
}

// isMajority reports whether names has more than half of n.maxCount nodes or, after proxyShrinkTimeout, all that remain.
func (n *proxiedNodes) isMajority(names []string, now time.Duration) bool {
	return len(n.recentNames) >= minProxyRequests && 2*len(names) > n.maxCount || now-n.shrunkAt > proxyShrinkTimeout && n.isUnanimous(names)
}

// isUnanimous reports whether names has every node that a further request is expected to reach.
func (n *proxiedNodes) isUnanimous(names []string) bool {
	return len(n.recentNames) >= minProxyRequests && !slices.ContainsFunc(n.recentNames, func(name string) bool { return !slices.Contains(names, name) })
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
