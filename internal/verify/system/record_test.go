package system

import (
	"bytes"
	"fmt"
	"os"
	"regexp"
	"slices"
	"strings"
	"sync"
	"time"
)

const (
	recordFileName = "record.log"
	// A failure prints up to excerptLineCount lines of the record, each cut to excerptLineLength bytes.
	excerptLineCount, excerptLineLength = 200, 220
	// It omits a line that repeats one of the previous repetitionWindow, as a command's progress does.
	repetitionWindow = 4
)

// routineLinePattern matches the lines that an excerpt omits: reads, snapshots, and answers within 0.3 s.
var routineLinePattern = regexp.MustCompile(`^ *[0-9.]+ client: (look-up |\S+ has |.*, sent 0\.[0-2].*error <nil>)|msg="stored snapshot"`)

// violation is one broken promise.
type violation struct {
	check, description string
	at                 time.Duration
	// excerpt has the layout, the actions and the last lines of the record up to at.
	excerpt string
}

func (v *violation) String() string {
	return fmt.Sprintf("%s is violated at %.3f s: %s", v.check, v.at.Seconds(), v.description)
}

// GoString keeps the excerpt out of an assertion's message.
func (v *violation) GoString() string { return v.String() }

// record is the file with every action, log line and answer of a run. It is unbuffered, so that it survives a panic.
type record struct {
	file      *os.File
	startedAt time.Time
}

func (r record) writeLine(source, format string, arguments ...any) {
	// A failed write only makes the record shorter.
	_, _ = fmt.Fprintf(r.file, "%8.3f %s: %s\n", time.Since(r.startedAt).Seconds(), source, fmt.Sprintf(format, arguments...))
}

// formatExcerpt returns the first line of text, which is a record, its earlier actions, and its last lines up to the first violation.
func formatExcerpt(text string) string {
	var lines []string
	for line := range strings.Lines(text) {
		_, message, _ := strings.Cut(strings.TrimSpace(line), " ")
		isRepeated := slices.ContainsFunc(lines[max(0, len(lines)-repetitionWindow):], func(earlier string) bool { return strings.HasSuffix(earlier, message) })
		if !routineLinePattern.MatchString(line) && !isRepeated {
			lines = append(lines, strings.TrimSpace(line))
		}
		if strings.Contains(line, " is violated at ") {
			break
		}
	}
	excerpt := lines[:1]
	for index, line := range lines[1:] {
		if index >= len(lines)-excerptLineCount || strings.Contains(line, " test: ACTION ") {
			excerpt = append(excerpt, line[:min(len(line), excerptLineLength)])
		}
	}
	return strings.Join(excerpt, "\n")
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
