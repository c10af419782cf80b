package replay

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/operator/inventory"
	"rowena.example/snownet/internal/operator/ledgerclient"
	"rowena.example/snownet/internal/platform/credential"
)

// connectTimeout bounds the wait for every node's stream before time zero. A node that is slower
// gets transfers once it has connected.
const connectTimeout = 3 * time.Second

const (
	// A call carries at most twice as many jobs, or outcomes, as the one before, within these
	// bounds. TCP's congestion window doubles in a round trip, so a backlog of any size adds about
	// one round trip to a call and never makes it reach silenceTimeout.
	minBatchLimit = 512
	maxBatchLimit = 8192
)

// takeBatch removes the items for one call from the front of queue.
func takeBatch[T any](queue *[]T, previousCount int) (batch []T) {
	count := min(len(*queue), max(minBatchLimit, 2*previousCount), maxBatchLimit)
	batch, *queue = (*queue)[:count:count], (*queue)[count:]
	return batch
}

// job is one transfer for a generator to send. IDs rise with DueAt. Its times, and an outcome's,
// count from time zero.
type job struct {
	ID       uint64
	DueAt    time.Duration
	Transfer chain.Transfer
}

// outcome is the end of a job. Result.Status is empty if the transfer is still pending, or if its Reason is a replaced key.
type outcome struct {
	JobID      uint64
	SentAt     time.Duration
	AnsweredAt time.Duration
	Result     client.Result
	Node       string
	// AttemptCount counts the sends. If there were several, FirstNode got the first, and the last was at ResentAt.
	AttemptCount uint64
	FirstNode    string
	ResentAt     time.Duration
	// Refusal is the message of a node that found the transfer invalid.
	Refusal string
}

// exchangeRequest is the one call from a link to its generator.
type exchangeRequest struct {
	// Sequence counts calls from 0. A repeated call gets the same response and has no effect.
	Sequence uint64 `json:"sequence"`
	// Endpoints, unless empty, replaces the nodes.
	Endpoints []client.Endpoint `json:"endpoints,omitempty"`
	// Recheck accompanies Endpoints.
	Recheck float64 `json:"recheck,omitempty"`
	// Elapsed is the caller's time since time zero. It is absent from call 0, which connects.
	Elapsed *time.Duration `json:"elapsed,omitempty"`
	Jobs    jobList        `json:"jobs,omitempty"`
	// Close ends every job that was sent and drops the others. It is repeated until there is no backlog.
	Close bool `json:"close,omitempty"`
}

type exchangeResponse struct {
	Outcomes outcomeList `json:"outcomes,omitempty"`
	// HasBacklog is set if further outcomes wait for the next call.
	HasBacklog bool             `json:"has_backlog,omitempty"`
	Stats      client.PoolStats `json:"stats"`
	// Rechecks covers the time since the last call.
	Rechecks RecheckCounts `json:"rechecks,omitzero"`
	// Position covers every outcome so far. IsChainReplaced says that a job has got client.ErrChainReplaced.
	Position        client.Position `json:"position,omitzero"`
	IsChainReplaced bool            `json:"is_chain_replaced,omitempty"`
	// Elapsed is the generator's time since time zero.
	Elapsed time.Duration `json:"elapsed"`
}

// generator submits jobs at their due times. Its queues are bounded by Options.MaxUnanswered.
type generator struct {
	pool         *client.Pool
	stopSchedule context.CancelFunc
	scheduler    sync.WaitGroup
	jobsAdded    chan struct{}
	rechecker    *rechecker
	// previous belongs to the scheduler.
	previous submittedJob

	// exchangeMutex serializes exchange and guards its state.
	exchangeMutex sync.Mutex
	nextSequence  uint64
	lastResponse  exchangeResponse

	mutex sync.Mutex
	// timeZero is the earliest estimate so far, which is the one with the least transit delay.
	timeZero        time.Time
	jobs            []job
	outcomes        []outcome
	isChainReplaced bool
}

// submittedJob is a job whose submission to the pool returned at returnedAt.
type submittedJob struct {
	dueAt, age, returnedAt time.Duration
}

// computeNextAge returns the age, in whole milliseconds, of the job that is submitted next. The pool sends
// the oldest transfer first, so neither rounding nor a delay may make a later job older than j.
func (j submittedJob) computeNextAge(dueAt, now time.Duration) time.Duration {
	age := now - dueAt
	if dueAt >= j.dueAt {
		age = min(age, j.age+max(0, now-j.returnedAt))
	}
	return age.Truncate(time.Millisecond)
}

// newGenerator returns a generator that the caller must close. It prefers the nodes of site, if any.
func newGenerator(connector credential.Connector, site, genesisHash string, position client.Position) (*generator, error) {
	pool, err := client.NewPool(nil, client.PoolOptions{
		PreferredSite: site, GenesisHash: genesisHash, Tracker: client.NewPositionTracker(position), HTTPClient: ledgerclient.NewPoolHTTPClient(connector),
	})
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancel(context.Background())
	g := &generator{pool: pool, stopSchedule: cancel, jobsAdded: make(chan struct{}, 1), rechecker: &rechecker{pool: pool, httpClient: inventory.NewHTTPClient(connector, maxRunningRechecks), ctx: ctx}}
	g.scheduler.Go(func() { g.runSchedule(ctx) })
	return g, nil
}

func (g *generator) close() {
	g.stopSchedule()
	g.scheduler.Wait()
	g.pool.Close()
	g.rechecker.workers.Wait()
	g.rechecker.httpClient.CloseIdleConnections()
}

// exchange takes new jobs and returns the oldest outcomes that no earlier call has returned.
func (g *generator) exchange(ctx context.Context, request exchangeRequest) (exchangeResponse, error) {
	g.exchangeMutex.Lock()
	defer g.exchangeMutex.Unlock()
	if request.Sequence+1 == g.nextSequence {
		return g.lastResponse, nil
	} else if request.Sequence != g.nextSequence {
		return exchangeResponse{}, errors.New("the call is out of sequence")
	}
	if len(request.Endpoints) > 0 {
		if err := g.pool.SetEndpoints(request.Endpoints); err != nil {
			return exchangeResponse{}, err
		}
		g.rechecker.configure(request.Recheck, request.Endpoints)
	}
	if request.Elapsed == nil {
		connectCtx, cancel := context.WithTimeout(ctx, connectTimeout)
		_ = g.pool.WaitReady(connectCtx) // The pool keeps connecting, and queues transfers meanwhile.
		cancel()
	} else {
		g.addJobs(request.Jobs, time.Now().Add(-*request.Elapsed))
	}
	if request.Close {
		g.close()
	}
	stats := g.pool.GetStats()
	g.mutex.Lock()
	defer g.mutex.Unlock()
	outcomes := takeBatch(&g.outcomes, len(g.lastResponse.Outcomes))
	g.lastResponse = exchangeResponse{Outcomes: outcomes, HasBacklog: len(g.outcomes) > 0, Stats: stats, Elapsed: time.Since(g.timeZero)}
	g.lastResponse.Position, g.lastResponse.IsChainReplaced = g.pool.GetTracker().GetPosition(), g.isChainReplaced
	g.lastResponse.Rechecks = g.rechecker.takeCounts()
	g.nextSequence++
	return g.lastResponse, nil
}

func (g *generator) addJobs(jobs []job, timeZero time.Time) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.timeZero.IsZero() || timeZero.Before(g.timeZero) {
		g.timeZero = timeZero
	}
	previousCount := len(g.jobs)
	g.jobs = append(g.jobs, jobs...)
	compareJobs := func(a, b job) int { return cmp.Compare(a.ID, b.ID) }
	if !slices.IsSortedFunc(g.jobs[max(previousCount-1, 0):], compareJobs) {
		slices.SortFunc(g.jobs, compareJobs) // Jobs taken over from another generator are due earlier.
	}
	select {
	case g.jobsAdded <- struct{}{}:
	default:
	}
}

func (g *generator) runSchedule(ctx context.Context) {
	timer := time.NewTimer(0)
	defer timer.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case <-g.jobsAdded:
		case <-timer.C:
		}
		for ctx.Err() == nil {
			if wait := g.submitNextJob(); wait > 0 {
				timer.Reset(wait)
				break
			}
		}
	}
}

// submitNextJob submits the first job if it is due, and otherwise returns the time to wait.
func (g *generator) submitNextJob() (wait time.Duration) {
	g.mutex.Lock()
	if len(g.jobs) == 0 {
		g.mutex.Unlock()
		return time.Hour
	}
	next, timeZero := g.jobs[0], g.timeZero
	now := time.Since(timeZero)
	if next.DueAt > now {
		g.mutex.Unlock()
		return next.DueAt - now
	}
	g.jobs = g.jobs[1:]
	g.mutex.Unlock()

	// The pool sends consecutive transfers, such as the two sides of a double-spend, to different nodes.
	jobID := next.ID
	signed := client.Transfer{Payment: client.Payment(next.Transfer.Payment), Signature: next.Transfer.Signature}
	recordAnswer := func(answer client.Answer) {
		g.recordOutcome(jobID, now, answer)
		g.rechecker.observeAnswer(signed, answer)
	}
	transfer := signed
	age := g.previous.computeNextAge(next.DueAt, now)
	transfer.AgeMs = uint64(age.Milliseconds())
	if err := g.pool.Submit(transfer, "", recordAnswer); err != nil {
		recordAnswer(client.Answer{Err: err})
	}
	g.previous = submittedJob{next.DueAt, age, time.Since(timeZero)}
	return 0
}

func (g *generator) recordOutcome(jobID uint64, sentAt time.Duration, answer client.Answer) {
	result := outcome{JobID: jobID, SentAt: sentAt}
	if answer.Err == nil {
		result.Result, result.Node = answer.Result, answer.Node
	} else if client.HasCode(answer.Err, client.CodeKeyReplaced) {
		result.Result.Reason, result.Node = client.CodeKeyReplaced, answer.Node
	} else if _, isRefused := errors.AsType[*client.Error](answer.Err); isRefused {
		result.Refusal, result.Node = answer.Err.Error(), answer.Node
	}
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if errors.Is(answer.Err, client.ErrChainReplaced) {
		g.isChainReplaced = true
	}
	result.AnsweredAt = time.Since(g.timeZero)
	if result.AttemptCount = uint64(answer.Attempts); answer.Attempts > 1 && answer.Err == nil {
		result.FirstNode, result.ResentAt = answer.FirstNode, answer.LastSentAt.Sub(g.timeZero)
	}
	g.outcomes = append(g.outcomes, result)
}
