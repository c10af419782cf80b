package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"sync"
	"time"
)

var (
	// ErrPoolClosed means that the Pool was closed. A transfer that was sent may still be accepted.
	ErrPoolClosed = errors.New("the pool is closed")
	// ErrTooManyOutstanding means that Submit did not take a transfer, because
	// PoolOptions.MaxOutstanding transfers are waiting for their answers.
	ErrTooManyOutstanding = errors.New("the pool has reached its limit of outstanding transfers")
)

// PoolOptions configure a Pool. The zero value of each field selects its default.
type PoolOptions struct {
	// MaxOutstanding bounds the transfers without an answer. The default is 4,000,000.
	MaxOutstanding int
	// SilenceTimeout is how long a node that holds transfers may be silent before they are resent.
	// It must exceed the 100 ms between heartbeats plus the round trip. The default is 250 ms.
	SilenceTimeout time.Duration
	// PreferredSite limits the Pool's choice for a new transfer to the nodes with this Endpoint.Site,
	// while at least two of them are usable. Resends prefer that site too.
	PreferredSite string
	// HTTPClient carries the streams, so it must have no Timeout. The default uses no proxy.
	HTTPClient *http.Client
}

// Answer is the end of one submission to a Pool.
type Answer struct {
	// Result has StatusAccepted, StatusRejected or StatusPruned, unless Err is set.
	Result
	// Node is the name of the endpoint that answered.
	Node string
	// Attempts is the number of times that the transfer was sent.
	Attempts int
	// Err is ErrPoolClosed, or an *Error for a transfer that the node found invalid.
	Err error
}

// PoolStats is a snapshot of a Pool's state and its counters.
type PoolStats struct {
	// Endpoints counts all nodes, Connected those with an open stream, and Serving those of them
	// that are healthy and not silent.
	Endpoints, Connected, Serving int
	// Outstanding counts the transfers without an answer, and Queued those that wait for a node.
	Outstanding, Queued int
	// Resent counts the sends of a transfer after its first.
	Resent uint64
	// Failovers counts the times that a failed node's transfers were taken from it.
	Failovers uint64
	// Throttled counts the refusals for lack of capacity (HTTP 429).
	Throttled uint64
}

// Pool submits transfers to a changing set of nodes, over one full-duplex stream for each.
//
// A transfer stays with its node until that node answers or fails. A node has failed if its
// connection breaks, if it is silent for SilenceTimeout, if it is not serving while another node
// is, or if it lacks a block that most nodes had SilenceTimeout minus 100 ms ago. Its transfers are
// then resent through nodes that have been heard from since, and the first final answer from any
// node counts. Transfers older than 2 s stay with a node that only lacks a block.
// A node that refuses for lack of capacity gets nothing for the delay that it names,
// and then a slowly growing share. The Pool never gives up on a transfer: only Close ends the wait.
type Pool struct {
	options   PoolOptions
	createdAt time.Time
	ctx       context.Context
	cancel    context.CancelFunc
	workers   sync.WaitGroup

	// mutex guards the fields below, and those of every node, stream and submission.
	mutex sync.Mutex
	nodes map[string]*node
	// streams lists the open streams. usable lists those that took transfers at the last check,
	// and candidates those of them that get new transfers.
	streams, usable, candidates []*stream
	cursor, candidateIndex      int
	// Until pairWriteTime, new transfers alternate between the streams of pair.
	pairWriteTime time.Time
	pair          [2]*stream
	pairIndex     int
	lastChoice    *stream
	heights       heightHistory
	// hasCurrentNode is true if, at the last check, some node was serving and neither silent nor
	// behind. After a stall of all nodes, it stays false until recoveredAt.
	hasCurrentNode bool
	recoveredAt    time.Time
	// queue holds the submissions that no stream holds, oldest first. Some may be answered.
	queue []*submission
	// backlog holds those that are older than backlogAge. Streams hold backlogInFlight more.
	backlog         []*submission
	backlogInFlight int
	// isCongested is true if the last check could not empty the queue. New transfers then join it.
	isCongested bool
	lastCheck   time.Time
	stats       PoolStats
}

// submission is one call of Submit.
type submission struct {
	transfer Transfer
	// callback is nil once the submission is answered.
	callback func(Answer)
	// holder is the stream that is responsible for the submission, or nil while it is queued.
	holder   *stream
	attempts int
	// submittedAt counts from the Pool's creation.
	submittedAt time.Duration
	isBacklog   bool
}

// NewPool returns a Pool, and starts to connect to endpoints. The caller must call Close.
func NewPool(endpoints []Endpoint, options PoolOptions) (*Pool, error) {
	options.MaxOutstanding = cmp.Or(options.MaxOutstanding, defaultMaxOutstanding)
	options.SilenceTimeout = cmp.Or(options.SilenceTimeout, defaultSilenceTimeout)
	options.HTTPClient = cmp.Or(options.HTTPClient, &http.Client{Transport: &http.Transport{DisableKeepAlives: true, DisableCompression: true}})
	if options.MaxOutstanding < 0 || options.SilenceTimeout <= busyHeartbeatInterval {
		return nil, fmt.Errorf("MaxOutstanding %d must be positive, and SilenceTimeout %s must exceed %s",
			options.MaxOutstanding, options.SilenceTimeout, busyHeartbeatInterval)
	}
	p := &Pool{options: options, createdAt: time.Now(), nodes: map[string]*node{}, lastCheck: time.Now()}
	p.ctx, p.cancel = context.WithCancel(context.Background())
	if err := p.SetEndpoints(endpoints); err != nil {
		p.cancel()
		return nil, err
	}
	p.workers.Go(p.runChecks)
	return p, nil
}

// SetEndpoints replaces the set of nodes. It keeps the streams to unchanged endpoints, and resends
// the transfers of removed ones. An endpoint without a Name is named by its URL.
func (p *Pool) SetEndpoints(endpoints []Endpoint) error {
	byName := make(map[string]Endpoint, len(endpoints))
	for _, endpoint := range endpoints {
		name := cmp.Or(endpoint.Name, endpoint.URL)
		if parsed, err := url.Parse(endpoint.URL); err != nil || parsed.Host == "" || parsed.Scheme != "http" && parsed.Scheme != "https" {
			return fmt.Errorf("endpoint %q has URL %q, expected http://HOST:PORT", name, endpoint.URL)
		}
		if _, isRepeated := byName[name]; isRepeated {
			return fmt.Errorf("endpoint name %q is repeated", name)
		}
		endpoint.Name = name
		byName[name] = endpoint
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.ctx.Err() != nil {
		return ErrPoolClosed
	}
	for name, existing := range p.nodes {
		if byName[name] != existing.Endpoint {
			existing.cancel()
			delete(p.nodes, name)
		}
	}
	for name, endpoint := range byName {
		if p.nodes[name] == nil {
			ctx, cancel := context.WithCancel(p.ctx)
			added := &node{Endpoint: endpoint, cancel: cancel}
			p.nodes[name] = added
			p.workers.Go(func() { p.runNode(ctx, added) })
		}
	}
	return nil
}

// WaitReady returns once some node is connected, and every other is connected or has failed to
// connect. Calling it first keeps connection setup out of the first transfers' latency.
func (p *Pool) WaitReady(ctx context.Context) error {
	ticker := time.NewTicker(checkInterval)
	defer ticker.Stop()
	for {
		err := p.checkReady()
		if err == nil {
			return nil
		}
		select {
		case <-ticker.C:
		case <-p.ctx.Done():
			return ErrPoolClosed
		case <-ctx.Done():
			return fmt.Errorf("%w: %w", ctx.Err(), err)
		}
	}
}

func (p *Pool) checkReady() error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	cause := errors.New("the pool has no endpoint that takes transfers")
	for _, target := range p.nodes {
		if target.stream == nil && target.lastError == nil {
			return fmt.Errorf("node %s has not answered at %s", target.Name, target.URL)
		} else if target.stream == nil {
			cause = target.lastError
		}
	}
	if len(p.usable) == 0 {
		return cause
	}
	return nil
}

// Submit sends transfer through the node named preferredNode, or through any node if that name is
// empty, unknown or unusable. Leaving the choice to the Pool costs much less CPU on both sides.
// Submit never blocks, and the transfer is written within 4 ms. Unless it returns an error,
// callback runs exactly once, on a goroutine of the Pool; it must return quickly and must not call
// Close.
func (p *Pool) Submit(transfer Transfer, preferredNode string, callback func(Answer)) error {
	if callback == nil {
		return errors.New("callback must not be nil")
	}
	now := time.Now()
	entry := &submission{transfer: transfer, callback: callback, submittedAt: now.Sub(p.createdAt)}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.ctx.Err() != nil {
		return ErrPoolClosed
	}
	if p.stats.Outstanding >= p.options.MaxOutstanding {
		return ErrTooManyOutstanding
	}
	p.stats.Outstanding++
	if target := p.chooseStream(preferredNode, now); target != nil {
		p.sendSubmission(target, entry, now)
	} else {
		p.queue = append(p.queue, entry)
	}
	return nil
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

// GetStats returns the Pool's current state and counters.
func (p *Pool) GetStats() PoolStats {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	stats := p.stats
	stats.Endpoints, stats.Connected, stats.Queued = len(p.nodes), len(p.streams), stats.Outstanding
	for _, open := range p.streams {
		stats.Queued -= open.heldCount
	}
	return stats
}

// Close closes all streams, and answers every outstanding transfer with ErrPoolClosed.
func (p *Pool) Close() {
	p.mutex.Lock()
	p.cancel()
	p.mutex.Unlock()
	p.workers.Wait()

	p.mutex.Lock()
	queue := append(p.backlog, p.queue...)
	p.backlog, p.queue, p.stats.Outstanding = nil, nil, 0
	p.mutex.Unlock()
	for _, entry := range queue {
		if entry.callback != nil {
			entry.callback(Answer{Attempts: entry.attempts, Err: ErrPoolClosed})
		}
	}
}
