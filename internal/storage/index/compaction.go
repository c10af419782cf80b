package index

import (
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
)

const (
	sliceTime = 2 * time.Millisecond
	pauseTime = 200 * time.Microsecond
)

// Pacer interrupts long work in a process with one thread, where Go would look for network input only every 10 ms.
// Its zero value is ready. It is safe for concurrent use.
type Pacer struct{ resumedAt atomic.Int64 }

// Yield sleeps briefly after each sliceTime.
func (p *Pacer) Yield() {
	if time.Now().UnixNano()-p.resumedAt.Load() >= int64(sliceTime) {
		if runtime.GOMAXPROCS(0) == 1 {
			time.Sleep(pauseTime)
		}
		p.resumedAt.Store(time.Now().UnixNano())
	}
}

// compactionScheduler grants a quarter of the threads to compactions, but none before startCompactions or after a failure. Pebble's own
// would start one within Open, which then waits for it, and would repeat a failed one at once. It is also the handle of each grant.
type compactionScheduler struct {
	freeCount atomic.Int32
	hasFailed atomic.Bool
	// mutex is held during each call of database, which is nil after Unregister.
	mutex    sync.Mutex
	database pebble.DBForCompaction
}

func getMaxCompactions() int { return max(1, runtime.GOMAXPROCS(0)/4) }

func (s *compactionScheduler) startCompactions() {
	s.freeCount.Store(int32(getMaxCompactions()))
	s.grantWaiting()
}

func (s *compactionScheduler) grantWaiting() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for s.database != nil {
		if isWaiting, _ := s.database.GetWaitingCompaction(); !isWaiting {
			return
		} else if isGranted, _ := s.TrySchedule(); !isGranted {
			return
		} else if !s.database.Schedule(s) {
			s.freeCount.Add(1)
			return
		}
	}
}

func (s *compactionScheduler) Register(_ int, database pebble.DBForCompaction) { s.database = database }

func (s *compactionScheduler) Unregister() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.database = nil
}

func (s *compactionScheduler) TrySchedule() (bool, pebble.CompactionGrantHandle) {
	for count := s.freeCount.Load(); count > 0 && !s.hasFailed.Load(); count = s.freeCount.Load() {
		if s.freeCount.CompareAndSwap(count, count-1) {
			return true, s
		}
	}
	return false, nil
}

func (s *compactionScheduler) Done() {
	s.freeCount.Add(1)
	s.grantWaiting()
}

func (*compactionScheduler) UpdateGetAllowedWithoutPermission()                {}
func (*compactionScheduler) Started()                                          {}
func (*compactionScheduler) MeasureCPU(pebble.CompactionGoroutineKind)         {}
func (*compactionScheduler) CumulativeStats(pebble.CompactionGrantHandleStats) {}
