package host

import (
	"bytes"
	"encoding/json"
	"os"
	"path/filepath"
	"regexp"
)

// StackDumpPattern matches the heading of a goroutine in the dump that the Go runtime prints when a process crashes.
var StackDumpPattern = regexp.MustCompile(`(?m)^goroutine \d+ .*\]:$`)

// IsOutputFile reports whether path names a node's standard error, whose modification time dates a crash.
func IsOutputFile(path string) bool { return filepath.Base(path) == outputFileName }

// logPreviousCrash appends an error to the node's log if its last process left a stack dump on standard
// error, which the next starts discard. A failure must not prevent the start.
func (r *record) logPreviousCrash() {
	output, _ := readFileRange(r.getPath(outputFileName), 0, maxLogChunkSize)
	info, err := os.Stat(r.getPath(outputFileName))
	if err != nil || !StackDumpPattern.Match(output) {
		return
	}
	log, err := os.OpenFile(r.getPath(logFileName), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return
	}
	defer func() { _ = log.Close() }()
	firstLine, _, _ := bytes.Cut(output, []byte{'\n'})
	_ = json.NewEncoder(log).Encode(map[string]any{"time": info.ModTime(), "level": "ERROR", "msg": "the process crashed", "error": string(firstLine)})
}
