package node

import (
	"bytes"
	"io"
	"log/slog"
	"sync"
	"time"
)

// maxQueuedLogBytes bounds the lines that wait for a blocked destination. Further lines are dropped and counted.
const maxQueuedLogBytes = 1 << 20

// QueuedWriter keeps a full pipe or a hung disk from blocking the goroutines that log. It is safe for concurrent use.
type QueuedWriter struct {
	destination io.Writer
	timeout     time.Duration

	mutex                     sync.Mutex
	lines                     [][]byte
	queuedBytes, droppedCount int
	// idle is nil while no goroutine writes to destination. That goroutine closes it.
	idle chan struct{}
}

// NewQueuedWriter returns a writer whose Write waits for destination for at most timeout, and not at
// all while an earlier write is under way.
func NewQueuedWriter(destination io.Writer, timeout time.Duration) *QueuedWriter {
	return &QueuedWriter{destination: destination, timeout: timeout}
}

// Write queues line. It never fails, since the log is where an error would be reported.
func (w *QueuedWriter) Write(line []byte) (int, error) {
	w.mutex.Lock()
	if w.queuedBytes < maxQueuedLogBytes {
		w.lines, w.queuedBytes = append(w.lines, bytes.Clone(line)), w.queuedBytes+len(line)
	} else {
		w.droppedCount++
	}
	wasIdle := w.idle == nil
	if wasIdle {
		w.idle = make(chan struct{})
		go w.writeQueued()
	}
	w.mutex.Unlock()
	if wasIdle {
		w.waitUntilIdle(w.timeout) // On a healthy destination, the line then survives a crash.
	}
	return len(line), nil
}

func (w *QueuedWriter) writeQueued() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for len(w.lines) > 0 {
		lines, droppedCount := w.lines, w.droppedCount
		w.lines, w.queuedBytes, w.droppedCount = nil, 0, 0
		w.mutex.Unlock()
		for _, line := range lines {
			_, _ = w.destination.Write(line)
		}
		if droppedCount > 0 {
			slog.New(slog.NewJSONHandler(w.destination, nil)).Warn("dropped log lines while the log's destination was blocked", "line_count", droppedCount)
		}
		w.mutex.Lock()
	}
	close(w.idle)
	w.idle = nil
}

// waitUntilIdle reports whether every queued line was written within timeout.
func (w *QueuedWriter) waitUntilIdle(timeout time.Duration) bool {
	w.mutex.Lock()
	idle := w.idle
	w.mutex.Unlock()
	if idle == nil {
		return true
	}
	select {
	case <-idle:
		return true
	case <-time.After(timeout):
		return false
	}
}
