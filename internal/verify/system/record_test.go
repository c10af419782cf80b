package system

import (
	"bytes"
	"fmt"
	"os"
	"sync"
	"time"
)

// violation is one broken promise.
type violation struct {
	check, description string
	at                 time.Duration
}

func (v *violation) String() string {
	return fmt.Sprintf("%s is violated at %.3f s: %s", v.check, v.at.Seconds(), v.description)
}

// record is the file with every action, log line and answer of a run. It is unbuffered, so that it survives a panic.
type record struct {
	file      *os.File
	startedAt time.Time
}

func (r record) writeLine(source, format string, arguments ...any) {
	// A failed write only makes the record shorter.
	_, _ = fmt.Fprintf(r.file, "%8.3f %s: %s\n", time.Since(r.startedAt).Seconds(), source, fmt.Sprintf(format, arguments...))
}

// outputBuffer collects the output of a process. It is safe for concurrent use.
type outputBuffer struct {
	mutex    sync.Mutex
	contents bytes.Buffer
}

func (b *outputBuffer) Write(data []byte) (int, error) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.contents.Write(data)
}

func (b *outputBuffer) String() string {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.contents.String()
}

// recordWriter copies the lines that a process writes before its exit to a record.
type recordWriter struct {
	record record
	source string
	exited <-chan struct{}
}

func (w recordWriter) Write(data []byte) (int, error) {
	if !isClosed(w.exited) {
		for line := range bytes.Lines(data) {
			w.record.writeLine(w.source, "%s", bytes.TrimRight(line, "\n"))
		}
	}
	return len(data), nil
}

func isClosed(channel <-chan struct{}) bool {
	select {
	case <-channel:
		return true
	default:
		return false
	}
}
