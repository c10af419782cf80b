package sim

import (
	"time"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/protocol/engine"
)

// event is an action of a shard if node is nil. Otherwise it is an input of the node: a task for the
// process that runs engine if action is set, a datagram if payload is set, and otherwise a timer.
type event struct {
	action func()
	node   *node
	engine *engine.Engine
	datagram
}

type datagram struct {
	from    chain.ValidatorID
	payload []byte
}

type queueKey struct {
	at    time.Duration
	index int
}

// eventQueue is a binary heap of small keys over a pool of events. It replaces container/heap,
// whose boxing and indirect calls would dominate a run.
type eventQueue struct {
	keys   []queueKey
	events []event
	free   []int
}

func (q *eventQueue) push(at time.Duration, e event) {
	key := queueKey{at, len(q.events)}
	if last := len(q.free) - 1; last >= 0 {
		key.index, q.free = q.free[last], q.free[:last]
		q.events[key.index] = e
	} else {
		q.events = append(q.events, e)
	}
	position := len(q.keys)
	q.keys = append(q.keys, key)
	for ; position > 0 && q.keys[(position-1)/2].at > at; position = (position - 1) / 2 {
		q.keys[position] = q.keys[(position-1)/2]
	}
	q.keys[position] = key
}

// popUntil removes the earliest event and returns it with its time. If none is due by end, it returns end.
func (q *eventQueue) popUntil(end time.Duration) (earliest event, at time.Duration, found bool) {
	if len(q.keys) == 0 || q.keys[0].at > end {
		return event{}, end, false
	}
	first, size := q.keys[0], len(q.keys)-1
	last, position := q.keys[size], 0
	for child := 1; child < size; child = 2*position + 1 {
		if child+1 < size && q.keys[child+1].at < q.keys[child].at {
			child++
		}
		if q.keys[child].at >= last.at {
			break
		}
		q.keys[position], position = q.keys[child], child
	}
	q.keys[position] = last
	q.keys, q.free = q.keys[:size], append(q.free, first.index)
	earliest, q.events[first.index] = q.events[first.index], event{}
	return earliest, first.at, true
}
