package host

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"io"
	"io/fs"
	"os"
	"slices"
	"strings"
	"time"
)

// maxLogChunkSize bounds what one call reads from one file. The caller asks again for the rest.
const maxLogChunkSize = 4 << 20

// rotatedLogPattern matches the names that lumberjack gives to the predecessors of logFileName, which sort by time.
const rotatedLogPattern = "node-*.log"

// LogCursor is a position in each of a node's two log files.
type LogCursor struct {
	LogOffset    int64 `json:"log_offset"`
	OutputOffset int64 `json:"output_offset"`
}

// LogRequest is the argument of Host.ReadLogs.
type LogRequest struct {
	Names []string `json:"names"`
	// Cursors says where to continue. A node without one gets the last LineCount lines of each file.
	Cursors   map[string]LogCursor `json:"cursors,omitempty"`
	LineCount int                  `json:"line_count"`
	// SinceMs, if set, limits those to the lines of that many milliseconds, but includes the rotated files.
	SinceMs int64 `json:"since_ms,omitempty"`
	// Substrings, with SinceMs, limits those further to the first line of each file that contains each of them.
	Substrings []string `json:"substrings,omitempty"`
}

// LogChunk holds complete lines of one node's log, followed by those of its standard error.
type LogChunk struct {
	Name   string    `json:"name"`
	Lines  []string  `json:"lines"`
	Cursor LogCursor `json:"cursor"`
	// Times has the time of each line. For standard error, that is when the file was last written.
	Times []time.Time `json:"times,omitempty"`
	// IsRotated says, for a request with SinceMs, that the log's rotation may have deleted some of the requested lines.
	IsRotated bool `json:"is_rotated,omitempty"`
}

// appendLines appends those of a file's lines that are not before since, and of them at most the last lineCount.
func (c *LogChunk) appendLines(lines []string, times []time.Time, since time.Time, lineCount int) {
	firstIndex := len(c.Lines)
	for index, line := range lines {
		if !times[index].Before(since) {
			c.Lines, c.Times = append(c.Lines, line), append(c.Times, times[index])
		}
	}
	endIndex := max(firstIndex, len(c.Lines)-max(0, lineCount))
	c.Lines, c.Times = slices.Delete(c.Lines, firstIndex, endIndex), slices.Delete(c.Times, firstIndex, endIndex)
}

// ReadLogs implements Host.
func (l *Local) ReadLogs(_ context.Context, request LogRequest) ([]LogChunk, error) {
	var chunks []LogChunk
	for _, name := range request.Names {
		current, err := l.readRecord(name)
		if errors.Is(err, fs.ErrNotExist) {
			continue
		} else if err != nil {
			return nil, err
		}
		chunk := LogChunk{Name: name, Cursor: request.Cursors[name]}
		logErr := current.readLogFile(&chunk, request, logFileName, rotatedLogPattern, &chunk.Cursor.LogOffset)
		outputErr := current.readLogFile(&chunk, request, outputFileName, outputFileName+".1", &chunk.Cursor.OutputOffset)
		if err := errors.Join(logErr, outputErr); err != nil {
			return nil, err
		}
		chunks = append(chunks, chunk)
	}
	return chunks, nil
}

// readLogFile appends the requested lines of one file to chunk, and advances offset. rotatedPattern matches the file's predecessors.
func (r *record) readLogFile(chunk *LogChunk, request LogRequest, fileName, rotatedPattern string, offset *int64) error {
	path := r.getPath(fileName)
	if _, hasCursor := request.Cursors[chunk.Name]; hasCursor {
		lines, err := readLinesFrom(path, offset)
		chunk.appendLines(lines, listLineTimes(path, lines), time.Time{}, len(lines))
		return err
	} else if request.SinceMs == 0 {
		lines, err := readLastLines(path, offset, request.LineCount)
		chunk.appendLines(lines, listLineTimes(path, lines), time.Time{}, len(lines))
		return err
	}
	var lines []string
	var times []time.Time
	rotatedNames, _ := fs.Glob(os.DirFS(r.directory), rotatedPattern) // The pattern is valid.
	for _, name := range append(rotatedNames, fileName) {
		for *offset = 0; ; {
			previousOffset := *offset
			added, err := readLinesFrom(r.getPath(name), offset)
			if err != nil {
				return err
			}
			if lines, times = append(lines, added...), append(times, listLineTimes(r.getPath(name), added)...); *offset <= previousOffset {
				break
			}
		}
	}
	since := time.Now().Add(-time.Duration(request.SinceMs) * time.Millisecond)
	if fileName == logFileName {
		chunk.IsRotated = len(rotatedNames) > 0 && len(times) > 0 && !times[0].Before(since)
	}
	if len(request.Substrings) > 0 {
		lines, times = selectFirstMatches(lines, times, since, request.Substrings)
	}
	chunk.appendLines(lines, times, since, request.LineCount)
	return nil
}

// selectFirstMatches returns, for each of substrings, the first of lines that contains it and is not before since.
func selectFirstMatches(lines []string, times []time.Time, since time.Time, substrings []string) (selectedLines []string, selectedTimes []time.Time) {
	unmatched := slices.Clone(substrings)
	for index, line := range lines {
		if previousCount := len(unmatched); !times[index].Before(since) {
			if unmatched = slices.DeleteFunc(unmatched, func(substring string) bool { return strings.Contains(line, substring) }); len(unmatched) < previousCount {
				selectedLines, selectedTimes = append(selectedLines, line), append(selectedTimes, times[index])
			}
		}
	}
	return selectedLines, selectedTimes
}

// listLineTimes returns the time that each of lines states, or else the modification time of their file.
func listLineTimes(path string, lines []string) []time.Time {
	var modifiedAt time.Time
	if info, err := os.Stat(path); err == nil {
		modifiedAt = info.ModTime()
	}
	times := make([]time.Time, len(lines))
	for index, line := range lines {
		record := struct{ Time time.Time }{modifiedAt}
		_ = json.Unmarshal([]byte(line), &record) // A stack dump is not JSON.
		times[index] = record.Time
	}
	return times
}

// readLinesFrom returns the complete lines from offset on, and advances offset past them. A file
// that is shorter than offset has been rotated, and is read from its start.
func readLinesFrom(path string, offset *int64) ([]string, error) {
	if *offset < 0 || *offset > getFileSize(path) {
		*offset = 0
	}
	data, err := readFileRange(path, *offset, maxLogChunkSize)
	data = data[:bytes.LastIndexByte(data, '\n')+1]
	*offset += int64(len(data))
	var lines []string
	for line := range bytes.Lines(data) {
		lines = append(lines, string(line[:len(line)-1]))
	}
	return lines, err
}

// readLastLines returns at most lineCount lines from the end of the file, and sets offset past them.
func readLastLines(path string, offset *int64, lineCount int) ([]string, error) {
	*offset = max(0, getFileSize(path)-maxLogChunkSize)
	beginsInsideLine := *offset > 0
	lines, err := readLinesFrom(path, offset)
	if beginsInsideLine && len(lines) > 0 {
		lines = lines[1:]
	}
	return lines[len(lines)-min(len(lines), max(0, lineCount)):], err
}

func getFileSize(path string) int64 {
	info, err := os.Stat(path)
	if err != nil {
		return 0
	}
	return info.Size()
}

// readFileRange returns at most length bytes from offset on. A missing file counts as empty.
func readFileRange(path string, offset, length int64) ([]byte, error) {
	file, err := os.Open(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	defer func() { _ = file.Close() }()
	return io.ReadAll(io.NewSectionReader(file, offset, length))
}
