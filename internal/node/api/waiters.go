package api

import (
	"slices"
	"sync"

	"rowena.example/snownet/internal/chain"
)

// answer is the reply to one submission: the use of its nonce, or the error that prevents one.
type answer struct {
	// index is the submission's position in its request.
	index   uint64
	payment chain.Payment
	use     chain.NonceUse
	err     error
}

// subscriber collects the answers of one request. The waiterTable's mutex guards its fields.
type subscriber struct {
	// signal has a value when the result of takeAnswers may have changed.
	signal  chan struct{}
	indexes map[chain.Payment][]uint64
	answers []answer
}

func newSubscriber() *subscriber {
	return &subscriber{signal: make(chan struct{}, 1), indexes: map[chain.Payment][]uint64{}}
}

func (s *subscriber) notify() {
	select {
	case s.signal <- struct{}{}:
	default:
	}
}

// waiterTable routes decisions to the requests that wait for them. A waiter is one submission. It
// gets at most one answer, and counts against the capacity until its request has taken that answer.
type waiterTable struct {
	mutex           sync.Mutex
	subscribers     map[chain.Payment][]*subscriber
	count, capacity int
}

func newWaiterTable(capacity int) *waiterTable {
	return &waiterTable{subscribers: map[chain.Payment][]*subscriber{}, capacity: capacity}
}

// addWaiters registers as many submissions as fit, from the first on, and returns their number.
func (t *waiterTable) addWaiters(target *subscriber, submissions []submission) int {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if len(target.indexes) == 0 {
		target.notify()
	}
	submissions = submissions[:min(len(submissions), t.capacity-t.count)]
	t.count += len(submissions)
	for i := range submissions {
		payment := submissions[i].transfer.Payment
		indexes := target.indexes[payment]
		if indexes == nil {
			t.subscribers[payment] = append(t.subscribers[payment], target)
		}
		target.indexes[payment] = append(indexes, submissions[i].index)
	}
	return len(submissions)
}

// answerWaiter delivers reply to the waiter at reply.index, unless that one has its answer already.
func (t *waiterTable) answerWaiter(target *subscriber, reply answer) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	indexes := target.indexes[reply.payment]
	position, found := slices.BinarySearch(indexes, reply.index)
	if !found {
		return
	}
	if target.indexes[reply.payment] = slices.Delete(indexes, position, position+1); len(indexes) == 1 {
		t.unsubscribe(target, reply.payment)
	}
	target.answers = append(target.answers, reply)
	target.notify()
}

// answerPayment delivers use to every waiter for payment.
func (t *waiterTable) answerPayment(payment chain.Payment, use chain.NonceUse) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.broadcastAnswer(answer{payment: payment, use: use})
}

// answerAll delivers err to every waiter.
func (t *waiterTable) answerAll(err error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for payment := range t.subscribers {
		t.broadcastAnswer(answer{payment: payment, err: err})
	}
}

func (t *waiterTable) broadcastAnswer(reply answer) {
	for _, target := range t.subscribers[reply.payment] {
		for _, index := range target.indexes[reply.payment] {
			reply.index = index
			target.answers = append(target.answers, reply)
		}
		delete(target.indexes, reply.payment)
		target.notify()
	}
	delete(t.subscribers, reply.payment)
}

// takeAnswers removes up to maxBatchSize answers of target, and reports whether more are due.
func (t *waiterTable) takeAnswers(target *subscriber) (answers []answer, moreDue bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if answers, target.answers = target.answers, nil; len(answers) > maxBatchSize {
		answers, target.answers = answers[:maxBatchSize], answers[maxBatchSize:]
		target.notify()
	}
	t.count -= len(answers)
	return answers, len(target.indexes) > 0 || len(target.answers) > 0
}

// removeSubscriber drops the waiters and the answers of a request that has ended.
func (t *waiterTable) removeSubscriber(target *subscriber) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for payment, indexes := range target.indexes {
		t.count -= len(indexes)
		t.unsubscribe(target, payment)
	}
	t.count -= len(target.answers)
	target.answers = nil
}

func (t *waiterTable) unsubscribe(target *subscriber, payment chain.Payment) {
	delete(target.indexes, payment)
	t.subscribers[payment] = slices.DeleteFunc(t.subscribers[payment], func(other *subscriber) bool { return other == target })
	if len(t.subscribers[payment]) == 0 {
		delete(t.subscribers, payment)
	}
}
