package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/http"
	"net/url"
	"slices"
	"time"

	"rowena.example/snownet/internal/platform/clock"
)

const (
	// The delay before a new connection doubles from minReconnectDelay to maxReconnectDelay.
	minReconnectDelay = 50 * time.Millisecond
	maxReconnectDelay = time.Second
	// The Pool looks for further nodes every maxRefreshInterval, and after it loses one, but at most
	// every minRefreshInterval. It adds nodes while fewer than targetNodeCount are working. Once it
	// has lost all of its nodes, it can learn of no other.
	minRefreshInterval = 250 * time.Millisecond
	maxRefreshInterval = time.Second
	targetNodeCount    = 32
	// maxExtraDials bounds the endpoints that get a further connection in one minRefreshInterval
	// because their first has no heartbeat yet.
	maxExtraDials = 4
	// While transfers wait and no node is working, up to maxEarlyDials endpoints end their delay in each minRefreshInterval.
	// The two connections that follow a recovery would otherwise take all of promisedLatency.
	maxEarlyDials = 8
	// After maxDiscoveryAttempts failed reads of the endpoints, as behind a proxy that passes only
	// transfers, the Pool judges invalid transfers with the nodes that it has.
	maxDiscoveryAttempts = 16
)

// node is one endpoint of a Pool.
type node struct {
	Endpoint
	ctx    context.Context
	cancel context.CancelFunc
	// isLearned says that the network named the endpoint, and not the Pool's user.
	isLearned bool
	// isFromDiscovery says that the Pool's first search found the endpoint, and hasResponded that an API has ever answered there.
	isFromDiscovery, hasResponded bool
	// denialCount counts the denials of access since the last other response of a node. deniesAccess says that lastError is a conclusive one.
	denialCount  int
	deniesAccess bool
	proxied      proxiedNodes
	// isUnlisted says that the last list of endpoints from a serving node lacked this one.
	isUnlisted bool
	// If isDialing, runNode has been connecting since dialedAt.
	isDialing bool
	dialedAt  time.Duration
	// stream is nil while the node is not connected. lastError is why the last stream ended.
	stream    *stream
	lastError error
}

// SetEndpoints replaces the set of nodes, and from then on the Pool uses no others. It keeps the
// streams to unchanged endpoints, and resends the transfers of removed ones. An endpoint without a
// Name is named by its URL.
func (p *Pool) SetEndpoints(endpoints []Endpoint) error { return p.replaceEndpoints(endpoints, true) }

func (p *Pool) replaceEndpoints(endpoints []Endpoint, isFixed bool) error {
	byName := make(map[string]Endpoint, len(endpoints))
	for _, endpoint := range endpoints {
		endpoint.Name = cmp.Or(endpoint.Name, endpoint.URL)
		if scheme := parseScheme(endpoint.URL); scheme != "http" && scheme != "https" {
			return fmt.Errorf("endpoint %q has URL %q, expected http://HOST:PORT", endpoint.Name, endpoint.URL)
		}
		if _, isRepeated := byName[endpoint.Name]; isRepeated {
			return fmt.Errorf("endpoint name %q is repeated", endpoint.Name)
		}
		byName[endpoint.Name] = endpoint
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.ctx.Err() != nil {
		return ErrPoolClosed
	}
	p.options.FixedEndpoints, p.lostNodes = isFixed, nil
	for name, existing := range p.nodes {
		if existing.isLearned, existing.isUnlisted = false, false; byName[name] != existing.Endpoint {
			p.removeNode(existing)
		}
	}
	for name, endpoint := range byName {
		if p.nodes[name] == nil {
			p.addNode(&node{Endpoint: endpoint})
		}
	}
	return nil
}

// parseScheme returns the scheme of a URL with a host, and otherwise "".
func parseScheme(text string) string {
	if parsed, err := url.Parse(text); err == nil && parsed.Host != "" {
		return parsed.Scheme
	}
	return ""
}

func (p *Pool) addNode(added *node) {
	added.ctx, added.cancel = context.WithCancel(p.ctx)
	p.nodes[added.Name] = added
	p.workers.Go(func() { p.runNode(added) })
}

func (p *Pool) removeNode(removed *node) {
	if removed.cancel(); p.nodes[removed.Name] == removed {
		delete(p.nodes, removed.Name)
	}
}

// runNode keeps one stream to target open until it is removed.
func (p *Pool) runNode(target *node) {
	for delay := minReconnectDelay; target.ctx.Err() == nil; delay = min(2*delay, maxReconnectDelay) {
		if redialed := p.beginDial(target); redialed != nil {
			<-redialed.ctx.Done()
			delay = minReconnectDelay / 2
			continue
		}
		openedAt := time.Now()
		s, err := p.runStream(target)
		if s.health != "" && time.Since(openedAt) > maxReconnectDelay {
			delay = minReconnectDelay
		}
		earlyDialSignal := p.earlyDialSignal
		if apiError, isAPIError := errors.AsType[*Error](err); isAPIError && apiError.StatusCode == http.StatusTooManyRequests {
			earlyDialSignal = nil
		}
		select {
		case <-time.After(max(p.recordFailure(s, err), delay/2+rand.N(delay/2))):
		case <-earlyDialSignal:
		case <-target.ctx.Done():
		}
	}
}

// beginDial notes a connection attempt, unless it returns a stream that target has from a redial.
func (p *Pool) beginDial(target *node) *stream {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if target.stream != nil && target.stream.ctx.Err() == nil {
		return target.stream
	}
	target.isDialing, target.dialedAt = true, p.getTime()
	return nil
}

// recordFailure notes why s ended, and returns the delay that err asks for. A
// learned node moves to lostNodes if the Pool has enough others.
func (p *Pool) recordFailure(s *stream, err error) (retryAfter time.Duration) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	target := s.node
	apiError, isAPIError := errors.AsType[*Error](err)
	if isDenial(err) {
		target.denialCount++
	} else if isAPIError {
		target.denialCount = 0
	}
	target.deniesAccess = isDenial(err) && (!s.isSegmented || target.denialCount >= minProxyRequests)
	if target.isDialing, target.lastError = false, fmt.Errorf("node %s: %w", target.Name, err); errors.Is(err, ErrChainReplaced) {
		target.lastError = errors.New(target.lastError.Error()) // Only checkChain reports ErrChainReplaced.
	}
	if !isAPIError {
		if target.isLearned && target.ctx.Err() == nil && (p.countWorking() > 0 || p.countLearned() > targetNodeCount) {
			p.removeNode(target)
			p.lostNodes = append(p.lostNodes[max(len(p.lostNodes)+1-targetNodeCount, 0):], target)
		}
		return 0
	}
	if target.hasResponded = true; apiError.StatusCode == http.StatusTooManyRequests {
		p.stats.Throttled++
	}
	if apiError.Code == CodeHeightNotReached {
		return 0 // The node has waited, and answers the next request as soon as it has the position.
	}
	return apiError.RetryAfter
}

func (p *Pool) countLearned() (count int) {
	for _, known := range p.nodes {
		if known.isLearned {
			count++
		}
	}
	return count
}

// runRefresh looks for further nodes in the nodes' lists of endpoints.
func (p *Pool) runRefresh() {
	var genesisHash string
	for attemptCount := 0; p.ctx.Err() == nil; clock.Sleep(p.ctx, minRefreshInterval) {
		select {
		case <-p.refreshSignal:
		case <-time.After(maxRefreshInterval):
		case <-p.ctx.Done():
		}
		source := p.chooseSource()
		if source == nil {
			continue
		}
		ctx, cancel := context.WithTimeout(p.ctx, maxTimeout)
		network, err := p.newClient(source.URL).WithoutChainChecks().GetNetwork(ctx)
		cancel()
		p.mutex.Lock()
		if attemptCount++; err != nil {
			sendSignal(p.refreshSignal)
		} else if genesisHash = cmp.Or(genesisHash, network.GenesisHash); network.GenesisHash == genesisHash && !p.options.FixedEndpoints {
			p.forgetUnlisted(source, network.Endpoints)
			p.learnEndpoints(network.Endpoints, parseScheme(source.URL))
		}
		p.isDiscovering = p.isDiscovering && err != nil && attemptCount < maxDiscoveryAttempts
		p.mutex.Unlock()
	}
}

// forgetUnlisted stops expecting the endpoints that source no longer names. Only a serving node hears
// from enough of the network to tell.
func (p *Pool) forgetUnlisted(source *node, endpoints []Endpoint) {
	if source.stream == nil || !source.stream.isHealthy() {
		return
	}
	isUnlisted := func(known *node) bool {
		return !slices.ContainsFunc(endpoints, func(listed Endpoint) bool { return listed.URL == known.URL })
	}
	p.lostNodes = slices.DeleteFunc(p.lostNodes, isUnlisted)
	for _, known := range p.nodes {
		known.isUnlisted = known.stream == nil && isUnlisted(known)
	}
}

// runRedial tries further connections while no node is working.
func (p *Pool) runRedial() {
	for ; p.ctx.Err() == nil; clock.Sleep(p.ctx, minRefreshInterval) {
		select {
		case <-p.redialSignal:
		case <-p.ctx.Done():
		}
		p.mutex.Lock()
		if p.countWorking() == 0 {
			p.restoreLostEndpoints()
			p.redialLoadBalancers()
			for count := 0; count < maxEarlyDials && p.stats.Outstanding > 0; count++ {
				sendSignal(p.earlyDialSignal)
			}
		}
		p.mutex.Unlock()
	}
}

// restoreLostEndpoints leaves room for the nodes that learnEndpoints may find.
func (p *Pool) restoreLostEndpoints() {
	for room := 3*targetNodeCount/2 - p.countLearned(); room > 0 && len(p.lostNodes) > 0; room-- {
		p.addLearnedNode(p.lostNodes[0].Endpoint)
	}
}

func (p *Pool) addLearnedNode(endpoint Endpoint) {
	added := &node{Endpoint: endpoint, isLearned: true, isFromDiscovery: p.isDiscovering}
	if index := slices.IndexFunc(p.lostNodes, func(lost *node) bool { return lost.URL == endpoint.URL }); index >= 0 {
		added.hasResponded, added.lastError = p.lostNodes[index].hasResponded, p.lostNodes[index].lastError
		p.lostNodes = slices.Delete(p.lostNodes, index, index+1)
	}
	if p.nodes[endpoint.Name] != nil {
		added.Name = endpoint.URL // The node has moved to a new address.
	}
	p.addNode(added)
}

// redialLoadBalancers opens a further stream to each endpoint that may stand for several nodes. The
// old stream stays open, so nothing is resent if the same node answers.
func (p *Pool) redialLoadBalancers() {
	extraDialCount := 0
	for _, target := range p.nodes {
		switch {
		case target.isLearned:
			continue
		case target.stream != nil && target.stream.nodeName != target.Name:
		case target.stream == nil && target.isDialing && p.getTime()-target.dialedAt >= heartbeatInterval && extraDialCount < maxExtraDials:
			extraDialCount++
		default:
			continue
		}
		// The endpoint's first stream reports its errors.
		p.workers.Go(func() { _, _ = p.runStream(target) })
	}
}

// chooseSource returns a random node to ask for endpoints, or nil if none are needed.
func (p *Pool) chooseSource() *node {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.options.FixedEndpoints || len(p.nodes) == 0 || p.countWorking() >= targetNodeCount {
		p.isDiscovering = false
		return nil
	}
	// A node that refuses streams because it is draining still names the others.
	sources := slices.Collect(maps.Values(p.nodes))
	if connected := slices.DeleteFunc(slices.Clone(sources), func(n *node) bool { return n.stream == nil || n.stream.isSilent }); len(connected) > 0 {
		sources = connected
	}
	return sources[rand.N(len(sources))]
}

// learnEndpoints adds unknown endpoints. It skips those with another scheme than their source, so
// that a Pool that was given HTTPS sends nothing in plain text.
func (p *Pool) learnEndpoints(endpoints []Endpoint, scheme string) {
	isKnown := map[string]bool{}
	for _, known := range p.nodes {
		isKnown[known.URL] = true
	}
	for _, open := range p.streams {
		isKnown[open.nodeName] = true
	}
	room := min(targetNodeCount-p.countWorking(), 2*targetNodeCount-p.countLearned())
	for _, endpoint := range endpoints {
		if room <= 0 || isKnown[endpoint.URL] || isKnown[endpoint.Name] || parseScheme(endpoint.URL) != scheme {
			continue
		}
		isKnown[endpoint.URL] = true
		p.addLearnedNode(endpoint)
		room--
	}
}

// WaitReady returns once some node is connected, and every other that the caller named is connected
// or has failed to connect. Calling it first keeps connection setup out of the first transfers' latency.
func (p *Pool) WaitReady(ctx context.Context) error {
	for {
		err := p.checkReady()
		switch {
		case p.ctx.Err() != nil:
			return ErrPoolClosed
		case err == nil, errors.Is(err, ErrChainReplaced):
			return err
		case !clock.Sleep(ctx, checkInterval):
			return fmt.Errorf("%w: %w", ctx.Err(), err)
		}
	}
}

func (p *Pool) checkReady() error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if err := p.checkChain(); err != nil {
		return err
	}
	cause := errors.New("the pool has no endpoint that takes transfers")
	for _, target := range p.nodes {
		if target.stream != nil || target.isLearned {
			continue
		}
		if cause = target.lastError; cause == nil {
			return fmt.Errorf("node %s has not answered at %s", target.Name, target.URL)
		}
	}
	if p.countWorking()+len(p.ranked[p.getFallbackRank()].streams) == 0 {
		return cause
	}
	return nil
}
