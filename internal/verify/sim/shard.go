package sim

import (
	"math/rand/v2"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"rowena.example/snownet/internal/protocol/engine"
)

// The number of shards depends only on the number of machines, so a run's result does not depend on
// the number of cores.
const machinesPerShard, maxShardCount = 2, 64

// shard is an event queue with its clock and its random source.
//
// Machine shards run concurrently, one window of minLinkDelay at a time, within which no machine can
// affect another. During a window a shard may modify only its own machines and their nodes, and may
// read what only serial code modifies. Serial code, such as a fault or the checker, runs between
// windows and may touch anything.
type shard struct {
	now    time.Duration
	events eventQueue
	random *rand.Rand

	// isConcurrent is set in a machine shard, whose outbox and deferred wait for the end of the window.
	isConcurrent  bool
	inbox, outbox []timedEvent
	deferred      []func()

	spareBuffers [][]byte
	// stageTimes collects the engines' measurements while it is not nil.
	stageTimes map[engine.Stage][]time.Duration
}

type timedEvent struct {
	at time.Duration
	event
}

func newMachineShards(machineCount int, random *rand.Rand) []*shard {
	shards := make([]*shard, min(1+machineCount/machinesPerShard, maxShardCount))
	for index := range shards {
		shards[index] = &shard{random: rand.New(rand.NewPCG(random.Uint64(), 0)), isConcurrent: true}
	}
	return shards
}

// schedule runs action after delay.
func (s *shard) schedule(delay time.Duration, action func()) {
	s.events.push(s.now+delay, event{action: action})
}

// sendEvent schedules an event for a node of any shard, at least minLinkDelay from now.
func (s *shard) sendEvent(at time.Duration, e event) {
	if e.node.machine.shard == s {
		s.events.push(at, e)
	} else {
		s.outbox = append(s.outbox, timedEvent{at, e})
	}
}

// runSerially runs action as serial code: at the end of the window, or at once if there are no windows.
func (s *shard) runSerially(action func()) {
	if s.isConcurrent {
		s.deferred = append(s.deferred, action)
	} else {
		action()
	}
}

// runNextEvent runs the earliest event. If none is due by end, it advances to end and returns false.
func (s *shard) runNextEvent(end time.Duration) bool {
	next, at, found := s.events.popUntil(end)
	switch s.now = at; {
	case !found:
	case next.node != nil:
		next.node.handleEvent(next)
	default:
		next.action()
	}
	return found
}

func (s *shard) runEventsUntil(end time.Duration) {
	for _, received := range s.inbox {
		s.events.push(received.at, received.event)
	}
	s.inbox = s.inbox[:0]
	for s.runNextEvent(end) {
	}
}

// runWindow advances every shard to end.
func (c *Cluster) runWindow(end time.Duration) {
	c.runEventsUntil(end)
	var (
		workers      sync.WaitGroup
		startedCount atomic.Int64
	)
	runShards := func() {
		for index := int(startedCount.Add(1)) - 1; index < len(c.machineShards); index = int(startedCount.Add(1)) - 1 {
			c.machineShards[index].runEventsUntil(end)
		}
	}
	for range min(runtime.GOMAXPROCS(0), len(c.machineShards)) - 1 {
		workers.Go(runShards)
	}
	runShards()
	workers.Wait()

	for _, s := range c.machineShards {
		for _, sent := range s.outbox {
			target := sent.node.machine.shard
			target.inbox = append(target.inbox, sent)
		}
		s.outbox = s.outbox[:0]
		for index := 0; index < len(s.deferred); index++ { // An action may defer more.
			s.deferred[index]()
		}
		s.deferred = s.deferred[:0]
	}
}

func (s *shard) drawDuration(low, high time.Duration) time.Duration {
	return low + time.Duration(s.random.Int64N(int64(high-low)))
}

func (s *shard) drawChance(probability float64) bool {
	return probability > 0 && s.random.Float64() < probability
}
