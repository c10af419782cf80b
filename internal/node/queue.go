package node

import (
	"context"
	"sync"
)

// workQueue hands items from the driver to one worker. push never blocks, so the driver may call it
// under its lock. Each use states what bounds the queue.
type workQueue[T any] struct {
	mutex sync.Mutex
	items []T
	wake  chan struct{}
}

func newWorkQueue[T any]() *workQueue[T] { return &workQueue[T]{wake: make(chan struct{}, 1)} }

func (q *workQueue[T]) push(items ...T) {
	if len(items) == 0 {
		return
	}
	q.mutex.Lock()
	q.items = append(q.items, items...)
	q.mutex.Unlock()
	select {
	case q.wake <- struct{}{}:
	default: // The worker has a wake-up waiting.
	}
}

// takeAll returns the queued items, if any, without waiting.
func (q *workQueue[T]) takeAll() []T {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	items := q.items
	q.items = nil
	return items
}

// waitForItems returns at least one item, or nil once ctx ends.
func (q *workQueue[T]) waitForItems(ctx context.Context) []T {
	for {
		select {
		case <-ctx.Done():
			return nil
		case <-q.wake:
			if items := q.takeAll(); len(items) > 0 {
				return items
			}
		}
	}
}
