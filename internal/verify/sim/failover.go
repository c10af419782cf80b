package sim

import (
	"math"
	"slices"
	"time"

	"rowena.example/snownet/internal/protocol/engine"
)

// This file follows the rules of client.Pool, which journal/pool-rules.md describes, on the simulated clock.

const (
	clientCheckInterval = 50 * time.Millisecond
	sendsPerPair        = 512
	// silenceTimeout is how long a paused node can pass for a running one.
	silenceTimeout = 250 * time.Millisecond
	// A transfer's timeout is twice the median of the last latencySampleCount latencies, within these bounds.
	minClientTimeout, maxClientTimeout = 2 * silenceTimeout, promisedLatency / 2
	latencySampleCount, maxDoublings   = 128, 4
	// With minDeferringCount transfers open, a first resend waits for latencyFactor times the recent latency, up to maxDeferredAge.
	latencyLifetime, latencyFactor, maxDeferredAge, minDeferringCount = 100 * time.Millisecond, 1.75, 1300 * time.Millisecond, 128
	// A node is productive if it got a transfer decided within productiveTime of the last one that did.
	productiveTime, maxProductiveCount = 150 * time.Millisecond, 32
	// A late node is suspended for suspensionTimeouts, or until it gets a transfer decided in time.
	suspensionTimeouts = 16
	// Resends earn resendRatio tokens for each answer, and minResendRate a second.
	resendRatio, minResendRate = 1.0 / 8, 16
	// A node holds at most maxHeldCount transfers, and maxHeldBacklog that were older than urgentAge when sent.
	maxHeldCount, maxHeldBacklog, urgentAge = 16384, 1024, promisedLatency / 2
	// After a refusal a node gets as many transfers as it held, plus probeCount, which doubles every probeInterval.
	probeCount, probeInterval = 4, 100 * time.Millisecond
)

// endpoint is what the clients know about one node.
type endpoint struct {
	heldCount, backlogCount int
	// The node held window transfers at its last refusal, and gets more from resumeAt on, if that is not 0.
	window   int
	resumeAt time.Duration
	// lastDecidedSend is the time of the latest send that the node has got decided, and lastDecidedAt that of its last such answer.
	lastDecidedSend, lastDecidedAt time.Duration
	suspendedUntil                 time.Duration
	suspensionCount                int
}

// failoverState is what the clients know about the network.
type failoverState struct {
	timeout         time.Duration
	latencies       []time.Duration
	lastDecidedSend time.Duration
	resendTokens    float64
	// The decisions up to lastDecidedAt had the mean latency latencySum/latencyWeight, in which older ones weigh less.
	lastDecidedAt             time.Duration
	latencySum, latencyWeight float64
	// productive has the last nodes that got a transfer decided, which take resends in turn.
	productive     []*node
	productiveTurn int
}

// nodePair is the two nodes between which a pool alternates, for one check or sendsPerPair transfers.
type nodePair struct {
	nodes     [2]*node
	sendCount int
	chosenAt  time.Duration
}

// takeNext returns the node for the next transfer. candidate fills a vacancy.
func (p *nodePair) takeNext(candidate *node, now time.Duration) *node {
	if p.sendCount == sendsPerPair || now >= p.chosenAt+clientCheckInterval {
		*p = nodePair{chosenAt: now}
	}
	if p.sendCount++; p.sendCount <= len(p.nodes) {
		p.nodes[p.sendCount%2] = candidate
	}
	return p.nodes[p.sendCount%2]
}

func (e *endpoint) hasRoom(now time.Duration, isBacklog bool) bool {
	if e.resumeAt > 0 && (now < e.resumeAt || e.heldCount >= e.window+probeCount<<min((now-e.resumeAt)/probeInterval, 16)) {
		return false
	}
	return e.heldCount < maxHeldCount && (!isBacklog || e.backlogCount < maxHeldBacklog)
}

// isHeard reports whether the node's heartbeats, which follow its status, reach the clients.
func (n *node) isHeard() bool {
	return n.engine != nil && n.cluster.now-n.statusAt < superviseInterval+silenceTimeout
}

func (n *node) seemsServing() bool { return n.isHeard() && n.status.Health == engine.Serving }

// drawEntryNode returns a node for r other than its holder: if a few draws find one, a serving node
// that is neither suspended nor busy, or else any. A node that does not serve gets only a new transfer.
func (c *Cluster) drawEntryNode(r *request) (best *node) {
	const maxDraws = 16
	var shared **node // The pair replaces a node that takes no transfer.
	for drawIndex := range maxDraws {
		n := c.nodes[c.random.IntN(len(c.nodes))]
		if pair := &c.clients.pools[n.site]; c.clients.sharesPairs && drawIndex == 0 {
			n, shared = pair.takeNext(n, c.now), &pair.nodes[pair.sendCount%2]
		} else if shared != nil && *shared != r.holder {
			*shared = n
		}
		switch {
		case n == r.holder || !n.isHeard() || !n.endpoint.hasRoom(c.now, c.now-r.sentAt >= urgentAge):
		case n.seemsServing() && c.now >= n.endpoint.suspendedUntil && !n.status.IsBusy:
			return n
		case n.seemsServing() || best == nil && r.sentAt == c.now && (n.status.Health == engine.Stalled || n.status.Health == engine.Lagging):
			best = n
		}
	}
	return best
}

// findProductiveNode returns, for a transfer that later ones have overtaken, a node that has just got one decided, or nil.
// Unlike a random one, it cannot be as degraded as the holder.
func (c *Cluster) findProductiveNode(r *request) *node {
	f := &c.clients.failover
	if r.holder == nil || !r.holder.isHeard() || f.lastDecidedSend < r.lastSentAt {
		return nil
	}
	for range f.productive {
		f.productiveTurn++
		n := f.productive[f.productiveTurn%len(f.productive)]
		isProductive := f.lastDecidedAt-n.endpoint.lastDecidedAt < productiveTime && !slices.Contains(r.entryNodes, n)
		if isProductive && n.seemsServing() && !n.status.IsBusy && c.now >= n.endpoint.suspendedUntil && n.endpoint.hasRoom(c.now, c.now-r.sentAt >= urgentAge) {
			return n
		}
	}
	return nil
}

// submitRequest sends r to another node, and reports whether it found one.
func (c *Cluster) submitRequest(r *request) bool {
	n := c.findProductiveNode(r)
	if n == nil {
		n = c.drawEntryNode(r)
	}
	if n == nil {
		return false
	}
	r.releaseHolder()
	r.holder, r.holderEngine, r.lastSentAt = n, n.engine, c.now
	r.countAsHeld(1)
	r.entryNodes = append(r.entryNodes, n)
	n.machine.events.push(c.now, event{node: n, engine: n.engine, action: func() { n.submissions = append(n.submissions, r) }})
	return true
}

func (r *request) countAsHeld(change int) {
	if r.holder.endpoint.heldCount += change; r.lastSentAt-r.sentAt >= urgentAge {
		r.holder.endpoint.backlogCount += change
	}
}

func (r *request) releaseHolder() {
	if r.holder != nil {
		r.countAsHeld(-1)
		r.holder = nil
	}
}

// noteRefusal throttles n, and makes r wait for another node.
func (c *Cluster) noteRefusal(n *node, r *request) {
	if c.clients.throttledCount++; r.holder == n {
		r.releaseHolder()
	}
	n.endpoint.window, n.endpoint.resumeAt = n.endpoint.heldCount, c.now+probeInterval
}

// noteAnswer takes the answer that n gave at answeredAt. The first one counts.
func (c *Cluster) noteAnswer(n *node, r *request, answeredAt time.Duration) {
	if r.isAnswered {
		return
	}
	f, e := &c.clients.failover, &n.endpoint
	f.resendTokens += resendRatio
	if r.holder == n {
		e.lastDecidedSend, f.lastDecidedSend = max(e.lastDecidedSend, r.lastSentAt), max(f.lastDecidedSend, r.lastSentAt)
		if latency := answeredAt - r.lastSentAt; latency < promisedLatency && r.lastSentAt-r.sentAt < urgentAge {
			factor := math.Exp(-float64(c.now-f.lastDecidedAt) / float64(latencyLifetime))
			f.latencySum, f.latencyWeight = f.latencySum*factor+float64(latency), f.latencyWeight*factor+1
		}
		if f.lastDecidedAt, e.lastDecidedAt = c.now, c.now; !slices.Contains(f.productive, n) {
			f.productive = append(f.productive[max(len(f.productive)+1-maxProductiveCount, 0):], n)
		}
		if f.latencies = append(f.latencies, answeredAt-r.lastSentAt); answeredAt-r.lastSentAt <= f.timeout {
			e.suspendedUntil, e.suspensionCount = 0, 0
		}
	}
	r.releaseHolder()
	r.isAnswered, r.latency = true, answeredAt-r.sentAt
}

// failOverTransfers sends the transfers that no node holds, and those whose timeout has ended. The newest go first.
func (c *Cluster) failOverTransfers() {
	// maxMissCount searches in a row that find no node end the check.
	const maxMissCount = 16
	f := &c.clients.failover
	f.latencies = f.latencies[max(0, len(f.latencies)-latencySampleCount):]
	if f.timeout = maxClientTimeout; len(f.latencies) > 0 {
		f.timeout = min(max(2*slices.Sorted(slices.Values(f.latencies))[len(f.latencies)/2], minClientTimeout), maxClientTimeout)
	}
	f.resendTokens += (minResendRate - f.resendTokens) * clientCheckInterval.Seconds()
	if c.now-f.lastDecidedAt > f.timeout/2 {
		f.resendTokens = min(f.resendTokens, minResendRate)
	}
	c.clients.open = slices.DeleteFunc(c.clients.open, func(r *request) bool { return r.isAnswered })
	missCount := 0
	for _, r := range slices.Backward(c.clients.open) {
		if r.holder != nil && r.holder.engine != r.holderEngine {
			r.releaseHolder() // The stream has ended.
		}
		if r.holder != nil {
			c.resendIfOverdue(r)
		} else if missCount < maxMissCount {
			if missCount++; c.submitRequest(r) {
				missCount = 0
			}
		}
	}
}

func (c *Cluster) resendIfOverdue(r *request) {
	f, e, hasFailed := &c.clients.failover, &r.holder.endpoint, !r.holder.seemsServing()
	timeout := f.timeout << min(max(r.resendCount-1, 0), maxDoublings)
	if r.resendCount == 1 {
		timeout = max(timeout/2, minClientTimeout)
	}
	if r.resendCount == 0 && len(c.clients.open) >= minDeferringCount && f.latencyWeight > 0 && c.now-r.sentAt < maxDeferredAge {
		timeout = max(timeout, time.Duration(latencyFactor*f.latencySum/f.latencyWeight))
		if c.now-f.lastDecidedAt > 2*latencyLifetime && r.lastSentAt <= f.lastDecidedSend {
			timeout = maxDeferredAge
		}
	}
	if !hasFailed && c.now-r.lastSentAt < timeout {
		return
	}
	isStuck := e.lastDecidedSend < r.lastSentAt
	if isStuck && c.now >= e.suspendedUntil {
		e.suspendedUntil, e.suspensionCount = c.now+suspensionTimeouts*f.timeout<<min(e.suspensionCount, maxDoublings), e.suspensionCount+1
	}
	isExempt := r.resendCount == 0 && c.now-r.sentAt < promisedLatency && (hasFailed || isStuck && f.lastDecidedSend > r.lastSentAt)
	if (isExempt || f.resendTokens >= 1) && c.submitRequest(r) {
		r.resendCount++
		if c.clients.failoverCount++; !isExempt {
			f.resendTokens--
		}
	}
}
