package api

import (
	"cmp"
	"context"
	"errors"
	"net/http"
	"slices"
	"sync"
	"time"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/chain"
)

// submitter takes the transfers of one request to the Backend, and looks up those that are settled.
type submitter struct {
	server     *Server
	connection *connection
	target     *subscriber
	ctx        context.Context
	cancel     context.CancelFunc
	workers    sync.WaitGroup
	// epoch is the one in which the position of the request was proven.
	epoch uint32
	// refusedAt is when the Backend last had no room for a transfer.
	refusedAt time.Time
	// invalidCount is the number of invalid transfers since the last delayForInvalid.
	invalidCount int
	// resultSlot, unless nil, is held until close. evicted is closed when another request needs it.
	resultSlot *slot
	evicted    chan struct{}
	// isStream says that maxWait does not bound the wait of a queued look-up.
	isStream bool

	// mutex guards the fields below.
	mutex sync.Mutex
	// A look-up that the local history cannot answer moves to peerLookups, so that silent peers do not delay the others.
	localLookups, peerLookups lookupQueue
}

// lookupQueue holds the look-ups of one request that wait for a worker.
type lookupQueue struct {
	waiters         []*waiter
	isWorkerRunning [maxLookupsPerRequest]bool
}

var errLookupQueueFull = newError(http.StatusTooManyRequests, client.CodeOverloaded,
	"the nonce is settled, and this stream has its share of the queued look-ups; send the transfer again later")

// admitSubmitter returns a submitter for request, if the node takes transfers and has its position. The caller must call close.
func (s *Server) admitSubmitter(request *http.Request) (*submitter, error) {
	if err := checkTakesTransfers(s.getCurrentState().State); err != nil {
		return nil, err
	}
	state, err := s.admitRequest(request.Context(), 0, request.URL.Query().Get("position"))
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancel(request.Context())
	return &submitter{server: s, connection: getConnection(ctx), target: newSubscriber(), ctx: ctx, cancel: cancel, epoch: state.Epoch}, nil
}

func (u *submitter) close() {
	u.cancel()
	u.workers.Wait()
	u.server.waiters.removeSubscriber(u.target)
	if u.resultSlot != nil {
		u.resultSlot.release()
	}
}

// submitTransfers hands the waiters without an error to the Backend. Every waiter gets one answer
// through u.target.
func (u *submitter) submitTransfers(waiters []*waiter) {
	s := u.server
	height := s.getState().AcceptedHeight
	for _, w := range waiters {
		w.submittedHeight = height
	}
	// The waiters are registered first, so that no decision or change of State can be missed.
	if waiters = s.waiters.addWaiters(u.target, waiters); len(waiters) == 0 {
		return
	}
	s.counters.submitted.Add(uint64(len(waiters)))
	failures := s.callSubmit(waiters, u.epoch)
	u.connection.recordAdmission(failures)
	if slices.ContainsFunc(failures, func(err error) bool { return errors.Is(err, ErrPoolFull) }) {
		u.refusedAt = time.Now()
	}
	if settled := s.waiters.confirmWaiters(waiters, failures); len(settled) > 0 {
		u.startLookups(settled)
	}
}

func (s *Server) callSubmit(waiters []*waiter, admittedEpoch uint32) []error {
	state := s.getCurrentState().State
	if err := cmp.Or(checkTakesTransfers(state), checkEpoch(state, admittedEpoch)); err != nil {
		return slices.Repeat([]error{err}, len(waiters))
	}
	submissions, now := make([]Submission, len(waiters)), time.Now()
	for i, w := range waiters {
		submissions[i] = Submission{Transfer: w.Transfer, Age: w.Age + now.Sub(w.receivedAt)}
	}
	return s.backend.Submit(submissions)
}

func classifySubmitError(err error) (wasPending, wasSettled bool) {
	return errors.Is(err, ErrAlreadyPending), errors.Is(err, ErrNonceSettled)
}

// startLookups defers the look-ups to workers, because they may wait for a disk or a peer. Each
// request has its own queues, and the requests take turns at the Server's slots. Full queues, which
// only a stream can have, refuse look-ups, because back pressure would delay the new transfers behind them.
func (u *submitter) startLookups(settled []*waiter) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	maxQueueLength := max(minLookupQueueLength, u.server.waiters.countFreeSlots()/lookupQueueDivisor)
	admittedCount := min(len(settled), max(0, maxQueueLength-len(u.localLookups.waiters)-len(u.peerLookups.waiters)))
	for _, w := range settled[admittedCount:] {
		u.server.waiters.answerLookup(w, chain.NonceUse{}, errLookupQueueFull)
	}
	u.enqueueLookups(&u.localLookups, settled[:admittedCount]...)
}

// enqueueLookups adds waiters to queue, and starts up to one worker for each. The caller must hold u.mutex.
func (u *submitter) enqueueLookups(queue *lookupQueue, waiters ...*waiter) {
	queue.waiters = append(queue.waiters, waiters...)
	startedCount := 0
	for workerIndex, isRunning := range queue.isWorkerRunning[:u.server.countWorkersPerQueue()] {
		if !isRunning && startedCount < len(waiters) {
			queue.isWorkerRunning[workerIndex], startedCount = true, startedCount+1
			if workerIndex == 0 {
				u.server.lookupQueueCount.Add(1)
			}
			u.workers.Go(func() { u.runLookups(queue, workerIndex) })
		}
	}
}

// countWorkersPerQueue divides maxLookupWorkers among the queues that have a look-up.
func (s *Server) countWorkersPerQueue() int {
	return min(max(maxLookupWorkers/max(int(s.lookupQueueCount.Load()), 1), 1), maxLookupsPerRequest)
}

// runLookups restarts the timeout of the look-ups in queue whenever one completes, in a batch for up to maxWait.
// So a long queue is answered whole, and one whose look-ups fail ends soon.
func (u *submitter) runLookups(queue *lookupQueue, workerIndex int) {
	ctx := u.ctx
	if queue == &u.localLookups {
		ctx = context.WithValue(ctx, localOnlyKey{}, true)
	}
	var completedAt time.Time
	for w := u.takeLookup(queue, workerIndex); w != nil; w = u.takeLookup(queue, workerIndex) {
		extension := max(0, completedAt.Sub(w.receivedAt), w.searchedAt.Sub(w.receivedAt))
		if !u.isStream {
			extension = min(extension, maxWait-lookupTimeout)
		}
		use, err := u.server.findNonceUse(ctx, w.Transfer.NonceKey(), w.receivedAt.Add(extension))
		switch {
		case errors.Is(err, errNeedsPeers):
			completedAt = time.Now()
			w.searchedAt = completedAt
			u.mutex.Lock()
			u.enqueueLookups(&u.peerLookups, w)
			u.mutex.Unlock()
			continue
		case err == nil || errors.Is(err, ErrPruned):
			completedAt = time.Now()
		case errors.Is(err, ErrNonceUnused):
			err = ErrUnavailable // The node has replaced its ledger since Submit.
		}
		u.server.waiters.answerLookup(w, use, err)
	}
}

// takeLookup removes a look-up from queue. If it returns nil, the calling worker must end.
//
// Local look-ups keep their order. Of those at peers, worker 0 takes the oldest, and the others spread evenly over the next maxBatchSize.
// Adjacent transfers are usually in one block, whose download answers them all, so workers on adjacent transfers would wait for the same block.
func (u *submitter) takeLookup(queue *lookupQueue, workerIndex int) *waiter {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	if len(queue.waiters) == 0 {
		queue.waiters = nil
	}
	if len(queue.waiters) == 0 || workerIndex >= u.server.countWorkersPerQueue() {
		if queue.isWorkerRunning[workerIndex] = false; workerIndex == 0 {
			u.server.lookupQueueCount.Add(-1)
		}
		return nil
	}
	index := 0
	if queue == &u.peerLookups {
		index = workerIndex * min(len(queue.waiters), maxBatchSize) / maxLookupsPerRequest
	}
	taken := queue.waiters[index]
	copy(queue.waiters[1:], queue.waiters[:index])
	queue.waiters = queue.waiters[1:]
	return taken
}

// findNonceUse is Backend.FindNonceUse within the limit on look-ups, for a request of receivedAt.
func (s *Server) findNonceUse(ctx context.Context, key chain.NonceKey, receivedAt time.Time) (chain.NonceUse, error) {
	ctx, cancel := context.WithDeadline(ctx, receivedAt.Add(lookupTimeout))
	defer cancel()
	if err := ctx.Err(); err != nil {
		return chain.NonceUse{}, err
	}
	held, err := s.lookups.acquire(ctx)
	if err != nil {
		return chain.NonceUse{}, err
	}
	lookup := &runningLookup{held, s.peerLookups}
	defer lookup.releaseSlot()
	return s.backend.FindNonceUse(context.WithValue(ctx, runningLookupKey{}, lookup), key)
}
