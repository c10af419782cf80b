package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"sync"
	"time"

	"rowena.example/snownet/internal/platform/httpclient"
)

var (
	// ErrPoolClosed means that the Pool was closed. A transfer that was sent may still be accepted.
	ErrPoolClosed = errors.New("the pool is closed")
	// ErrOutcomeUnknown means that most of the Pool's nodes call a transfer invalid, but that a stream
	// ended without answering it. If their check is wrong, the transfer may still be accepted.
	ErrOutcomeUnknown = errors.New("nodes call the transfer invalid, but one send got no answer and may take effect")
	// ErrTooManyOutstanding means that Submit did not take a transfer, because
	// PoolOptions.MaxOutstanding transfers are waiting for their answers.
	ErrTooManyOutstanding = errors.New("the pool has reached its limit of outstanding transfers")
)

const (
	defaultMaxOutstanding = 4_000_000
	defaultSilenceTimeout = 250 * time.Millisecond
	// The Pool sends at multiples of writeInterval. That adds 2 ms to the mean latency, and saves
	// packets, which cost more than anything else that a Pool does.
	writeInterval = 4 * time.Millisecond
	// The Pool examines its streams every checkInterval, or every idleCheckInterval without transfers.
	checkInterval     = 20 * time.Millisecond
	idleCheckInterval = time.Second
)

// PoolOptions configure a Pool. The zero value of each field selects its default.
type PoolOptions struct {
	// MaxOutstanding bounds the transfers without an answer. The default is 4,000,000.
	MaxOutstanding int
	// SilenceTimeout is how long a node that holds transfers may be silent before
	// they are resent, and half of the Pool's least timeout. It must exceed the 100 ms between
	// heartbeats plus the round trip. The default is 250 ms.
	SilenceTimeout time.Duration
	// PreferredSite makes the Pool prefer the nodes with this Endpoint.Site.
	PreferredSite string
	// FixedEndpoints keeps the Pool from learning further nodes from GET /v1/network.
	FixedEndpoints bool
	// GenesisHash, unless empty, keeps the Pool from using a node of another network, as one that has taken over an address.
	GenesisHash string
	// Tracker holds the position of the Pool's answers. The default is a new one, which GetTracker returns.
	Tracker *PositionTracker
	// MinEpoch is not needed.
	//
	// Deprecated: The Pool takes no outcome from a stalled node, in any epoch.
	MinEpoch uint32
	// HTTPClient carries the streams, so it must have no Timeout. The default uses no proxy.
	HTTPClient *http.Client
}

// Answer is the end of one submission to a Pool.
type Answer struct {
	// Result has StatusAccepted, StatusRejected or StatusPruned, unless Err is set. AlreadyKnown is
	// true only if the transfer was known before Submit, and never because of the Pool's own resends.
	Result
	// Node is the name of the endpoint that answered.
	Node string
	// Attempts is the number of times that the transfer was sent.
	Attempts int
	// FirstNode is the name of the endpoint of the first send, and LastSentAt the time of the latest.
	FirstNode  string
	LastSentAt time.Time
	// Err is an *Error if more than half of the Pool's nodes have called the transfer invalid, and every
	// send was refused. Otherwise it matches ErrPoolClosed, ErrOutcomeUnknown, ErrAccessDenied or ErrChainReplaced, and the transfer may still take effect.
	Err error
}

// PoolStats is a snapshot of a Pool's state and its counters.
type PoolStats struct {
	// Endpoints counts all nodes, Connected the open streams, and Serving those of them whose node
	// is healthy and not silent.
	Endpoints, Connected, Serving int
	// Outstanding counts the transfers without an answer, and Queued those that no node holds.
	Outstanding, Queued int
	// Resent counts the sends of a transfer after its first.
	Resent uint64
	// Failovers counts the times that a node failed while it held transfers.
	Failovers uint64
	// Throttled counts the refusals for lack of capacity (HTTP 429).
	Throttled uint64
}

// Pool submits transfers to a changing set of nodes, over one full-duplex stream for each. Behind a proxy that
// buffers request bodies, it sends a series of finite requests instead.
//
// A transfer without an answer after its timeout is sent through another node, and the first final
// answer counts. The timeout is twice the recent median latency, and doubles from the second resend on.
// It ends early if the node goes silent or reports that it is not serving. Resends have a budget, so a
// slow network does not get more work. The Pool never gives up: only Close, ErrChainReplaced and ErrAccessDenied end the wait.
//
// Its clock is the time since its creation. dispatch.go chooses a node for each transfer,
// timeouts.go decides the resends, and endpoints.go follows the network's membership.
type Pool struct {
	options   PoolOptions
	createdAt time.Time
	ctx       context.Context
	cancel    context.CancelFunc
	workers   sync.WaitGroup
	// refreshSignal asks runRefresh to look for further nodes.
	refreshSignal chan struct{}
	// redialSignal tells runRedial that no node is working.
	redialSignal chan struct{}
	// earlyDialSignal is unbuffered, so each signal ends the delay of one runNode that is waiting.
	earlyDialSignal chan struct{}
	intake          intake

	// mutex guards the fields below, and those of every node, stream and submission.
	mutex   sync.Mutex
	nodes   map[string]*node
	streams []*stream
	// lostNodes has the last targetNodeCount learned nodes that failed while others were working.
	lostNodes []*node
	// isDiscovering says that the first search for further nodes has not ended.
	isDiscovering bool
	// Each outstanding submission is in one heap: in urgent, by creation, or in one of the backlog's while
	// it waits for a node, and otherwise in timers, by the end of its timeout.
	urgent, timers submissionHeap
	backlog        backlog
	refusals       refusalIndex
	dispatchState
	timeoutState
	// highestPositions has the latest position that a node has reported, by genesis hash.
	highestPositions map[string]chainPosition
	refutation       refutation

	// stepTimer calls step at stepAt, which also examines the streams if checkAt has passed.
	stepTimer       *time.Timer
	stepAt, checkAt time.Duration
	stats           PoolStats
}

// NewPool returns a Pool, and starts to connect to endpoints. Unless options.FixedEndpoints is set,
// one live endpoint is enough to find the others. The caller must call Close.
func NewPool(endpoints []Endpoint, options PoolOptions) (*Pool, error) {
	p, err := newIdlePool(options)
	if err != nil {
		return nil, err
	}
	p.isDiscovering = true
	if err := p.replaceEndpoints(endpoints, options.FixedEndpoints); err != nil {
		p.cancel()
		return nil, err
	}
	p.workers.Go(p.runSteps)
	p.workers.Go(p.runRefresh)
	p.workers.Go(p.runRedial)
	return p, nil
}

// newIdlePool returns a Pool without endpoints and goroutines.
func newIdlePool(options PoolOptions) (*Pool, error) {
	options.MaxOutstanding = cmp.Or(options.MaxOutstanding, defaultMaxOutstanding)
	options.SilenceTimeout = cmp.Or(options.SilenceTimeout, defaultSilenceTimeout)
	options.Tracker = cmp.Or(options.Tracker, new(PositionTracker))
	// Each request has a connection of its own, so that a load balancer chooses a node for it.
	options.HTTPClient = cmp.Or(options.HTTPClient, httpclient.New(&http.Transport{DisableKeepAlives: true, DisableCompression: true}))
	if options.MaxOutstanding < 0 || options.SilenceTimeout <= heartbeatInterval {
		return nil, fmt.Errorf("MaxOutstanding %d must be positive, and SilenceTimeout %s must exceed %s",
			options.MaxOutstanding, options.SilenceTimeout, heartbeatInterval)
	}
	p := &Pool{options: options, createdAt: time.Now(), nodes: map[string]*node{}, refreshSignal: make(chan struct{}, 1), stepTimer: time.NewTimer(0)}
	p.ctx, p.cancel = context.WithCancel(context.Background())
	p.redialSignal, p.earlyDialSignal, p.highestPositions = make(chan struct{}, 1), make(chan struct{}), map[string]chainPosition{}
	p.backlog = backlog{queues: map[backlogKey]*backlogQueue{}, limits: map[uint32]*accountLimit{}}
	p.refusals = refusalIndex{}
	p.intake.timer = time.NewTimer(0)
	p.timeout, p.resendTokens = 2*options.SilenceTimeout, minResendRate*resendTokenLifetime.Seconds()
	return p, nil
}

func (p *Pool) getTime() time.Duration { return time.Since(p.createdAt) }

func (p *Pool) runSteps() {
	defer p.stepTimer.Stop()
	for {
		select {
		case <-p.ctx.Done():
			return
		case <-p.stepTimer.C:
		case <-p.intake.timer.C:
		}
		p.mutex.Lock()
		p.takeSubmissions()
		runCallbacks := func() {}
		if err := cmp.Or(p.checkChain(), p.checkAccess()); err != nil {
			runCallbacks = p.endOutstanding(err)
		}
		p.step(p.getTime())
		p.mutex.Unlock()
		runCallbacks()
	}
}

// step does all work that is due. Its caller holds the mutex, as do those of the functions it calls.
func (p *Pool) step(now time.Duration) {
	if now-p.stepAt > heartbeatInterval {
		p.resumedAt = now
	}
	if now >= p.checkAt {
		p.checkStreams(now)
		p.rankStreams(now)
		p.needsProbes = false
		if p.expireTimers(now); p.needsProbes {
			p.probeIdleStreams(now)
		}
		p.checkAt = now + checkInterval
	}
	p.sendQueues(now)
	if p.stepAt = p.checkAt; p.stats.Outstanding == 0 {
		p.stepAt = now + idleCheckInterval
	}
	p.stepTimer.Reset(p.stepAt - now)
}

// requestStep schedules a step for the end of the current write interval.
func (p *Pool) requestStep(now time.Duration) {
	if stepAt := now.Truncate(writeInterval) + writeInterval; stepAt < p.stepAt {
		p.stepAt = stepAt
		p.stepTimer.Reset(stepAt - now)
	}
}

// requestCheck is requestStep after a change of a stream's state.
func (p *Pool) requestCheck(now time.Duration) {
	p.checkAt = 0
	p.requestStep(now)
}

// Submit sends transfer through the node named preferredNode, or through any node if that name is
// empty, unknown or unusable. Leaving the choice to the Pool costs much less CPU on both sides.
// Submit never blocks. The transfer is written within 4 ms if a connected node has room for it, and
// otherwise stays queued, as after a 429. Unless Submit returns an error, callback runs exactly once,
// on a goroutine of the Pool; it must return quickly and must not call Close.
func (p *Pool) Submit(transfer Transfer, preferredNode string, callback func(Answer)) error {
	if callback == nil {
		return errors.New("callback must not be nil")
	}
	now := p.getTime()
	age := time.Duration(min(transfer.AgeMs, maxAgeMs)) * time.Millisecond
	entry := &submission{transfer: transfer, callback: callback, preferredName: preferredNode, createdAt: now - age}
	if p.intake.add(entry, now) {
		return nil
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	switch p.takeSubmissions(); {
	case p.ctx.Err() != nil:
		return ErrPoolClosed
	case !p.intake.add(entry, now):
		return ErrTooManyOutstanding
	}
	return nil
}

func (p *Pool) addSubmission(entry *submission) {
	p.stats.Outstanding++
	p.urgent.insert(entry, entry.createdAt)
}

// SubmitAndWait submits transfer through any node, and returns its answer and Answer.Err. If ctx
// ends first, the Pool keeps sending the transfer, which may still be accepted.
func (p *Pool) SubmitAndWait(ctx context.Context, transfer Transfer) (Answer, error) {
	answers := make(chan Answer, 1)
	if err := p.Submit(transfer, "", func(answer Answer) { answers <- answer }); err != nil {
		return Answer{}, err
	}
	select {
	case answer := <-answers:
		return answer, answer.Err
	case <-ctx.Done():
		return Answer{}, ctx.Err()
	}
}

// GetTracker returns PoolOptions.Tracker, or its default.
func (p *Pool) GetTracker() *PositionTracker { return p.options.Tracker }

// GetStats returns the Pool's current state and counters.
func (p *Pool) GetStats() PoolStats {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.takeSubmissions()
	stats := p.stats
	stats.Endpoints, stats.Connected, stats.Queued = len(p.nodes), len(p.streams), stats.Outstanding
	for _, open := range p.streams {
		stats.Queued -= open.heldCount
		if open.isHealthy() {
			stats.Serving++
		}
	}
	return stats
}

// Close closes all streams, and answers every outstanding transfer with ErrPoolClosed.
func (p *Pool) Close() {
	p.mutex.Lock()
	p.cancel()
	p.takeSubmissions()
	p.mutex.Unlock()
	p.workers.Wait()

	p.mutex.Lock()
	runCallbacks := p.endOutstanding(ErrPoolClosed)
	p.mutex.Unlock()
	runCallbacks()
}
