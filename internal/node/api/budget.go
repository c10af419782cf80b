package api

import (
	"context"
	"encoding/json"
	"errors"
	"runtime"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"rowena.example/snownet/internal/platform/clock"
)

const (
	// checkBurst is how long checks may run before the budget applies, and the most that one turn is
	// charged, in case the process was paused during it.
	checkBurst = 20 * time.Millisecond
	// A turn checks minTurnSize to maxTurnSize transfers, which takes about 0.2 to 3 ms.
	minTurnSize = 4
	maxTurnSize = 64
	// On several threads, a stream's longest turn is up to maxStreamTurnFactor times as long, since consensus does not wait for
	// it. One goroutine checks a stream, so the cost of a signature and the waits for the engine bound its rate.
	maxStreamTurnFactor = 4
	// The streams that wait for a turn check about maxRoundSize transfers together, which bounds the wait of any other connection.
	maxRoundSize = 8192
	// invalidTransferDelay limits all connections together to 1,000 invalid transfers a second.
	invalidTransferDelay = time.Millisecond
	// requestCost is about the CPU time of a request outside its handler, and what Server.requestBudget charges for it.
	requestCost = 50 * time.Microsecond
	// maxSmallReadCost is the most that a small read is charged, since any further time is a wait.
	maxSmallReadCost = 100 * time.Microsecond
)

// checkBudget shares out the CPU time for decoding submissions and checking their signatures.
// Connections take turns in order of arrival, on at most half of the process's threads and time, so
// that consensus always has the other half. Time is measured on the wall clock: on a busy machine a
// turn takes longer, and the checks yield more.
type checkBudget struct {
	threads *semaphore.Weighted
	// cpuTime has one token for each nanosecond.
	cpuTime *rate.Limiter
	// delayedCount is the number of connections that are in delayForInvalid.
	delayedCount atomic.Int64
	// waitingCount is the number of callers that wait for a thread.
	waitingCount atomic.Int64
	threadCount  int
	workEndedAt  atomic.Pointer[time.Time]
}

func newCheckBudget(threadCount int) *checkBudget {
	return &checkBudget{
		threads:     semaphore.NewWeighted(int64(threadCount+1) / 2),
		cpuTime:     rate.NewLimiter(rate.Limit(threadCount)*rate.Limit(time.Second)/2, int(checkBurst)),
		threadCount: threadCount,
	}
}

// runTurn waits for the caller's turn and calls check. It fails only if ctx ends first.
func (b *checkBudget) runTurn(ctx context.Context, check func()) error {
	b.waitingCount.Add(1)
	err := b.threads.Acquire(ctx, 1)
	if b.waitingCount.Add(-1); err != nil {
		return err
	}
	defer b.threads.Release(1)
	startedAt := time.Now()
	if debt := -b.cpuTime.TokensAt(startedAt); debt > 0 {
		clock.Sleep(ctx, time.Duration(debt/float64(b.cpuTime.Limit())*float64(time.Second)))
		startedAt = time.Now()
	}
	check()
	now := time.Now()
	b.cpuTime.ReserveN(now, int(min(now.Sub(startedAt), checkBurst)))
	return nil
}

// limitTurnSize returns size, or the caller's share of maxRoundSize if that is less.
func (b *checkBudget) limitTurnSize(size int) int {
	return min(size, max(maxRoundSize/int(1+b.waitingCount.Load()), minTurnSize))
}

// waitAndCharge takes a turn of the duration cost. It has no context, since that of a request also ends when its
// client closes only its own direction, and still reads the answer.
func (b *checkBudget) waitAndCharge(cost time.Duration) {
	_ = b.runTurn(context.Background(), func() { b.cpuTime.ReserveN(time.Now(), int(cost)) })
}

// runWithoutTurn is runTurn for work that may wait for a disk or a peer, and so must delay nobody meanwhile. It
// charges at most maxCost, and no more than all threads could have used since the last such work ended: hundreds may have waited at once.
func (b *checkBudget) runWithoutTurn(maxCost time.Duration, work func()) {
	b.waitAndCharge(0)
	startedAt := time.Now()
	work()
	now := time.Now()
	if previous := b.workEndedAt.Swap(&now); previous != nil {
		maxCost = min(maxCost, time.Duration(b.threadCount)*max(now.Sub(*previous), 0))
	}
	b.cpuTime.ReserveN(now, int(min(now.Sub(startedAt), maxCost)))
}

// delayForInvalid delays the connection that sent invalidCount invalid transfers. The delay grows
// with the number of delayed connections, so more connections buy no more checks.
func (b *checkBudget) delayForInvalid(ctx context.Context, invalidCount int) {
	defer b.delayedCount.Add(-1)
	clock.Sleep(ctx, time.Duration(b.delayedCount.Add(1))*time.Duration(invalidCount)*invalidTransferDelay)
}

// runCheck calls check in one of the connection's turns. check returns the waiters that it checked,
// which should be at most connection.turnSize. delayForInvalid must follow.
func (u *submitter) runCheck(check func() []*waiter) (checked []*waiter, err error) {
	if err := u.server.budget.runTurn(u.ctx, func() { checked = check() }); err != nil {
		return nil, err
	}
	invalidCount := 0
	for _, w := range checked {
		if failure, ok := errors.AsType[*apiError](w.err); ok && failure.callsRequestInvalid() {
			invalidCount++
		}
	}
	if invalidCount == 0 {
		u.connection.setTurnSize(u.connection.turnSize + len(checked))
	} else {
		u.server.counters.invalid.Add(uint64(invalidCount))
		u.connection.setTurnSize(u.connection.turnSize / 2)
		u.invalidCount += invalidCount
	}
	if len(checked) > minTurnSize {
		runtime.Gosched() // Consensus goes first if it became runnable during the turn.
	}
	return checked, nil
}

// delayForInvalid delays the request for its invalid transfers. Meanwhile it must hold no slot that
// valid requests need.
func (u *submitter) delayForInvalid() {
	if u.invalidCount > 0 {
		u.connection.slot.setIdle(true)
		u.server.budget.delayForInvalid(u.ctx, u.invalidCount)
		u.connection.slot.setIdle(false)
		u.invalidCount = 0
	}
}

// encodeLargeRead returns the JSON of value, which it encodes in a turn of the read budget. Otherwise
// each reader would be a goroutine that is always runnable, and consensus only one among them.
func (s *Server) encodeLargeRead(ctx context.Context, value any) (data json.RawMessage, err error) {
	if err := s.readBudget.runTurn(ctx, func() { data, err = json.Marshal(value) }); err != nil {
		return nil, err
	}
	runtime.Gosched()
	return data, err
}

// runResultTurn calls work, which builds or encodes resultCount results, in a turn of the result budget unless they are few.
// A block or a disconnect can end over a hundred batches at once.
func (s *Server) runResultTurn(resultCount int, work func()) {
	if resultCount <= maxTurnSize {
		work()
		return
	}
	_ = s.resultBudget.runTurn(context.Background(), work) // It fails only if its context ends.
	runtime.Gosched()
}

// recordAdmission applies the errors of Backend.Submit to the connection's share of the budget: its
// turns shrink while most of its transfers are repeats or refused.
func (c *connection) recordAdmission(failures []error) {
	wastedCount := 0
	for _, err := range failures {
		if err != nil {
			wastedCount++
		}
	}
	if 2*wastedCount > len(failures) {
		c.setTurnSize(c.turnSize / 4)
	}
}

func (c *connection) setTurnSize(size int) { c.turnSize = min(max(size, minTurnSize), maxTurnSize) }

// runOnNewStack calls work on another goroutine, and passes on its panic. A connection keeps the largest stack that it has needed,
// and deep calls would double that for each of thousands.
func runOnNewStack(work func()) {
	recovered := make(chan any)
	go func() {
		defer func() { recovered <- recover() }()
		work()
	}()
	if value := <-recovered; value != nil {
		panic(value)
	}
}
