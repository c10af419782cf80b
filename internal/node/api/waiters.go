package api

import (
	"net/http"
	"sync"
	"time"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/chain"
)

// waiter is one submission of a request, and then its answer: the use of its nonce, or an error.
type waiter struct {
	Submission
	// index is the submission's position in its request. Age was measured at receivedAt.
	index      uint64
	receivedAt time.Time
	// searchedAt is when a search of the local history ended without the nonce's use, if one has.
	searchedAt time.Time
	// submittedHeight was accepted before Backend.Submit.
	submittedHeight uint64
	// keyNumber is the keytable.Key.Number of Transfer.SenderKey. The next key counts from nextKeyHeight, which may be 0 while that is not in force.
	keyNumber     int
	nextKeyHeight uint64

	use chain.NonceUse
	err error
	// wasPending and wasSettled say that the Backend already held the transfer, or had settled its nonce.
	wasPending, wasSettled bool
	// wasRejected says that the node had answered the same transfer with a rejection that no block records.
	wasRejected bool
	// isAbandoned says that err ended the wait for a transfer that may still take effect.
	isAbandoned bool

	// The remaining fields belong to the waiterTable. The answer is delivered once the waiter is
	// both confirmed and answered, because a decision can arrive before Backend.Submit has returned.
	target                             *subscriber
	isCounted, isConfirmed, isAnswered bool
	// previous and next link the unanswered waiters of one payment.
	previous, next *waiter
}

// subscriber collects the answers of one request. The waiterTable's mutex guards its fields.
type subscriber struct {
	// signal has a value when there are answers to take.
	signal chan struct{}
	// waiters holds those that count against the table's capacity, until their answers are taken.
	waiters map[*waiter]struct{}
	answers []*waiter
}

func newSubscriber() *subscriber {
	return &subscriber{signal: make(chan struct{}, 1), waiters: map[*waiter]struct{}{}}
}

func sendSignal(signal chan<- struct{}) {
	select {
	case signal <- struct{}{}:
	default:
	}
}

// waiterTable routes decisions to the requests that wait for them. Each waiter gets one answer.
//
// A request, and likewise an account, gets another waiter only while it has fewer than remain free.
// So one alone can use half of the capacity, n that compete converge on 1/(n+1) each, and none can
// take the last slot from the others.
type waiterTable struct {
	mutex sync.Mutex
	// firstWaiters has the head of each payment's list.
	firstWaiters    map[chain.Payment]*waiter
	accountCounts   map[uint32]int
	count, capacity int
	// rejected has the recent payments that were answered without using their nonce, in two generations.
	rejected [2]map[chain.Payment]bool
}

var errWaiterShare = newError(http.StatusTooManyRequests, client.CodeOverloaded,
	"this connection or account has its share of the node's %d unanswered submissions; send the transfer again later", maxWaiters)

func newWaiterTable(capacity int) *waiterTable {
	return &waiterTable{firstWaiters: map[chain.Payment]*waiter{}, accountCounts: map[uint32]int{}, capacity: capacity}
}

// addWaiters registers the waiters that fit and returns them; each then needs confirmWaiters. Those
// that do not fit, or already have an error, become answers at once and use no capacity.
func (t *waiterTable) addWaiters(target *subscriber, waiters []*waiter) (added []*waiter) {
	added = make([]*waiter, 0, len(waiters))
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, w := range waiters {
		w.target = target
		payment := w.Transfer.Payment
		if w.err == nil && max(len(target.waiters), t.accountCounts[payment.From]) >= t.capacity-t.count {
			w.err = errWaiterShare
		}
		if w.err != nil {
			w.deliver()
			continue
		}
		w.wasRejected = t.rejected[0][payment] || t.rejected[1][payment]
		if w.next = t.firstWaiters[payment]; w.next != nil {
			w.next.previous = w
		}
		t.firstWaiters[payment], target.waiters[w], w.isCounted = w, struct{}{}, true
		t.accountCounts[payment.From]++
		t.count++
		added = append(added, w)
	}
	return added
}

// confirmWaiters applies the errors of Backend.Submit. It returns the waiters that need a look-up.
func (t *waiterTable) confirmWaiters(waiters []*waiter, failures []error) (settled []*waiter) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for i, w := range waiters {
		w.wasPending, w.wasSettled = classifySubmitError(failures[i])
		if failures[i] != nil && !w.wasPending && !w.wasSettled {
			t.unlinkWaiter(w)
			w.err, w.isAbandoned = failures[i], false
		}
		if w.isConfirmed = true; w.isAnswered {
			w.deliver()
		} else if w.wasSettled {
			settled = append(settled, w)
		}
	}
	return settled
}

// answerLookup answers w, unless it has an answer already.
func (t *waiterTable) answerLookup(w *waiter, use chain.NonceUse, err error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.answerWaiter(w, use, err, false)
}

// answerDecisions answers every waiter for the payments of decisions.
func (t *waiterTable) answerDecisions(decisions []Decision) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for i := range decisions {
		for t.firstWaiters[decisions[i].Payment] != nil {
			t.answerWaiter(t.firstWaiters[decisions[i].Payment], decisions[i].Use, nil, false)
		}
	}
}

// refuseKeys answers the waiters for payment whose keys have a number up to keyNumber.
func (t *waiterTable) refuseKeys(payment chain.Payment, keyNumber int) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for w := t.firstWaiters[payment]; w != nil; {
		next := w.next
		if w.keyNumber <= keyNumber && !w.wasSettled {
			t.answerWaiter(w, chain.NonceUse{}, ErrKeyReplaced, false)
		}
		w = next
	}
}

// abandonAll ends the wait of every unanswered waiter with err.
func (t *waiterTable) abandonAll(err error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for payment := range t.firstWaiters {
		for t.firstWaiters[payment] != nil {
			t.answerWaiter(t.firstWaiters[payment], chain.NonceUse{}, err, true)
		}
	}
}

// abandonSubscriber is abandonAll for one request.
func (t *waiterTable) abandonSubscriber(target *subscriber, err error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for w := range target.waiters {
		t.answerWaiter(w, chain.NonceUse{}, err, true)
	}
}

func (t *waiterTable) answerWaiter(w *waiter, use chain.NonceUse, err error, isAbandoned bool) {
	if w.isAnswered {
		return
	}
	t.unlinkWaiter(w)
	if err == nil && (!use.Outcome.UsesNonce() || use.Payment != w.Transfer.Payment) {
		t.recordRejection(w.Transfer.Payment)
	}
	if w.use, w.err, w.isAbandoned = use, err, isAbandoned; w.isConfirmed {
		w.deliver()
	}
}

func (t *waiterTable) recordRejection(payment chain.Payment) {
	if t.rejected[0] == nil || len(t.rejected[0]) >= rejectionsPerGeneration {
		t.rejected[0], t.rejected[1] = map[chain.Payment]bool{}, t.rejected[0]
	}
	t.rejected[0][payment] = true
}

func (w *waiter) deliver() {
	// A submission whose nonce was settled has no effect, however its look-up ends.
	w.isAbandoned = w.isAbandoned && !w.wasSettled
	if w.target.answers = append(w.target.answers, w); len(w.target.answers) == 1 {
		sendSignal(w.target.signal)
	}
}

func (t *waiterTable) unlinkWaiter(w *waiter) {
	switch {
	case w.isAnswered:
		return
	case w.previous != nil:
		w.previous.next = w.next
	case w.next != nil:
		t.firstWaiters[w.Transfer.Payment] = w.next
	default:
		delete(t.firstWaiters, w.Transfer.Payment)
	}
	if w.next != nil {
		w.next.previous = w.previous
	}
	w.isAnswered, w.previous, w.next = true, nil, nil
}

// takeAnswers removes up to maxBatchSize answers of target, and reports whether more are due.
func (t *waiterTable) takeAnswers(target *subscriber) (answers []*waiter, moreDue bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if answers, target.answers = target.answers, nil; len(answers) > maxBatchSize {
		answers, target.answers = answers[:maxBatchSize], answers[maxBatchSize:]
		sendSignal(target.signal)
	}
	for _, w := range answers {
		if w.isCounted {
			t.releaseWaiter(w)
		}
	}
	return answers, len(target.waiters) > 0 || len(target.answers) > 0
}

// hasWaiters reports whether target is owed an answer to a valid transfer.
func (t *waiterTable) hasWaiters(target *subscriber) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return len(target.waiters) > 0
}

// countAnswers returns the number of answers that target has yet to take.
func (t *waiterTable) countAnswers(target *subscriber) int {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return len(target.answers)
}

func (t *waiterTable) countFreeSlots() int {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.capacity - t.count
}

// removeSubscriber drops the waiters and the answers of a request that has ended.
func (t *waiterTable) removeSubscriber(target *subscriber) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for w := range target.waiters {
		t.unlinkWaiter(w)
		t.releaseWaiter(w)
	}
	target.answers = nil
}

func (t *waiterTable) releaseWaiter(w *waiter) {
	delete(w.target.waiters, w)
	t.count--
	if t.accountCounts[w.Transfer.From]--; t.accountCounts[w.Transfer.From] == 0 {
		delete(t.accountCounts, w.Transfer.From)
	}
}
