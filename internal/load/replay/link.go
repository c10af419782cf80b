package replay

import (
	"context"
	"errors"
	"fmt"
	"math"
	"runtime"
	"sync"
	"time"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/payments/keys"
	"rowena.example/snownet/internal/platform/clock"
)

const (
	localExchangeInterval  = 10 * time.Millisecond
	remoteExchangeInterval = 50 * time.Millisecond
	// exchangeTimeout exceeds connectTimeout. A call that fails is repeated.
	exchangeTimeout = 5 * time.Second
	// A call may take silenceTimeout, and moveTime for each row that is due or queued, before other generators take over the jobs. Those take
	// about that long to get them. A needless move of a backlog would delay their own calls, and so cause the next one.
	silenceTimeout, moveTime = 500 * time.Millisecond, 40 * time.Microsecond
	retryInterval            = 200 * time.Millisecond
	// signingChunkSize is the fewest signatures that are worth a goroutine.
	signingChunkSize = 128
)

// errGeneratorLost means that a generator no longer exists, so that repeating a call cannot help.
var errGeneratorLost = errors.New("the agent has restarted or has dropped the session")

// link signs one generator's jobs and exchanges them for outcomes.
type link struct {
	// host is an agent's address or inventory.LocalHost. site is empty if no nodes are preferred.
	host, site string
	interval   time.Duration
	recheck    float64
	exchange   func(context.Context, exchangeRequest) (exchangeResponse, error)
	sequence   uint64
	// hasAssignedRows belongs to the run's goroutine. It is cleared when the rows are reassigned.
	hasAssignedRows bool

	// mutex guards the fields below, which the run's goroutine also uses.
	mutex sync.Mutex
	// rows wait to be signed. Their IDs, send times and payments no longer change.
	rows      []*trackedRow
	endpoints []client.Endpoint
	// hasNewEndpoints is set until a request has taken endpoints.
	hasNewEndpoints bool
	// stats are the current generator's counters, and lostStats the sums of the lostCount earlier ones.
	stats, lostStats client.PoolStats
	lostCount        int
	rechecks         RecheckCounts
	// err is the error of the last call, or nil if it succeeded.
	err error
	// callStart is zero between calls.
	callStart   time.Time
	callTimeout time.Duration
}

// delivery is the outcomes of one exchange.
type delivery struct {
	outcomes []outcome
	// maxClockOffset bounds how much later than the run's time zero the generator's is.
	maxClockOffset time.Duration
	// lostLink, unless nil, has lost its generator with all jobs.
	lostLink *link
}

// connect makes the generator open its streams to endpoints.
func (l *link) connect(ctx context.Context, endpoints []client.Endpoint) error {
	l.endpoints = endpoints
	_, err := l.callGenerator(ctx, exchangeRequest{Endpoints: endpoints})
	return err
}

// reconnect replaces a lost generator, and returns false if ctx ends first.
func (l *link) reconnect(ctx context.Context) bool {
	stats, _ := l.getState()
	l.mutex.Lock()
	l.sequence, l.stats, l.lostStats = 0, client.PoolStats{}, stats
	l.lostCount++
	request := exchangeRequest{Endpoints: l.endpoints}
	l.mutex.Unlock()
	for clock.Sleep(ctx, retryInterval) {
		if _, err := l.callGenerator(context.WithoutCancel(ctx), request); err == nil {
			return true
		}
	}
	return false
}

func (l *link) callGenerator(ctx context.Context, request exchangeRequest) (exchangeResponse, error) {
	ctx, cancel := context.WithTimeout(ctx, exchangeTimeout)
	defer cancel()
	request.Sequence, request.Recheck = l.sequence, l.recheck
	l.mutex.Lock()
	l.callStart, l.callTimeout = time.Now(), silenceTimeout+moveTime*time.Duration(l.stats.Outstanding+len(l.rows)+len(request.Jobs))
	l.mutex.Unlock()
	response, err := l.exchange(ctx, request)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.callStart = time.Time{}
	if err != nil {
		l.err = fmt.Errorf("load generator on %s: %w", l.host, err)
		return response, l.err
	}
	l.sequence++
	l.stats, l.err = response.Stats, nil
	l.rechecks.add(response.Rechecks)
	return response, nil
}

// assignRow makes the generator responsible for row.
func (l *link) assignRow(row *trackedRow) {
	row.link, l.hasAssignedRows = l, true
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.rows = append(l.rows, row)
}

func (l *link) setEndpoints(endpoints []client.Endpoint) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.endpoints, l.hasNewEndpoints = endpoints, true
}

func (l *link) clearJobs() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.rows = nil
}

// getState returns the generator's last counters, and the error of the last call.
func (l *link) getState() (client.PoolStats, error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	stats := l.stats
	stats.Throttled += l.lostStats.Throttled
	stats.Failovers += l.lostStats.Failovers
	stats.Resent += l.lostStats.Resent
	return stats, l.err
}

func (l *link) isResponsive() bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.err == nil && (l.callStart.IsZero() || time.Since(l.callStart) < l.callTimeout)
}

// takeRequest moves one batch of the queue into a request, and reports whether jobs remain.
func (l *link) takeRequest(signer *keys.Signer, previousJobCount int) (request exchangeRequest, hasBacklog bool) {
	l.mutex.Lock()
	rows := takeBatch(&l.rows, previousJobCount)
	if l.hasNewEndpoints {
		request.Endpoints = l.endpoints
	}
	l.hasNewEndpoints, hasBacklog = false, len(l.rows) > 0
	l.mutex.Unlock()
	request.Jobs = signRows(signer, rows)
	return request, hasBacklog
}

// runExchanges calls the generator until ctx ends, and then closes it and collects its last
// outcomes. It replaces a generator that is lost, and gives up on one that is unreachable after ctx has ended.
func (l *link) runExchanges(ctx context.Context, signer *keys.Signer, timeZero time.Time, deliveries chan<- delivery) {
	maxClockOffset, previousJobCount := time.Duration(math.MaxInt64), 0
	for {
		request, hasBacklog := exchangeRequest{Close: true}, false
		if ctx.Err() == nil {
			request, hasBacklog = l.takeRequest(signer, previousJobCount)
		}
		response, err := l.callWithRetries(ctx, request, timeZero)
		if errors.Is(err, errGeneratorLost) && ctx.Err() == nil {
			deliveries <- delivery{lostLink: l}
			if l.reconnect(ctx) {
				maxClockOffset, previousJobCount = math.MaxInt64, 0
				continue
			}
		}
		if err != nil {
			return // getState reports it.
		}
		maxClockOffset, previousJobCount = min(maxClockOffset, time.Since(timeZero)-response.Elapsed), len(request.Jobs)
		deliveries <- delivery{outcomes: response.Outcomes, maxClockOffset: maxClockOffset}
		switch {
		case hasBacklog || response.HasBacklog:
		case request.Close:
			return
		default:
			clock.Sleep(ctx, l.interval)
		}
	}
}

// callWithRetries makes at least one attempt, and repeats it until ctx ends or the generator is lost.
func (l *link) callWithRetries(ctx context.Context, request exchangeRequest, timeZero time.Time) (exchangeResponse, error) {
	for {
		request.Elapsed = new(time.Since(timeZero))
		response, err := l.callGenerator(context.WithoutCancel(ctx), request)
		if err == nil || errors.Is(err, errGeneratorLost) || !clock.Sleep(ctx, retryInterval) {
			return response, err
		}
	}
}

func signRows(signer *keys.Signer, rows []*trackedRow) []job {
	var signers sync.WaitGroup
	jobs, chunkSize := make([]job, len(rows)), max(signingChunkSize, len(rows)/runtime.GOMAXPROCS(0)+1)
	for first := 0; first < len(rows); first += chunkSize {
		chunk := rows[first:min(first+chunkSize, len(rows))]
		signers.Go(func() {
			transfers := make([]chain.Transfer, len(chunk))
			for i, row := range chunk {
				transfers[i].Payment = row.Payment
			}
			signer.SignAll(transfers)
			for i, row := range chunk {
				jobs[first+i] = job{ID: row.jobID, DueAt: row.getSendTime(), Transfer: transfers[i]}
			}
		})
	}
	signers.Wait()
	return jobs
}
