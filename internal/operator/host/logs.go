package host

import (
	"bytes"
	"context"
	"errors"
	"io"
	"io/fs"
	"os"
)

// maxLogChunkSize bounds what one call reads from one file. The caller asks again for the rest.
const maxLogChunkSize = 4 << 20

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
}

// LogChunk holds complete lines of one node's log, followed by those of its standard error.
type LogChunk struct {
	Name   string    `json:"name"`
	Lines  []string  `json:"lines"`
	Cursor LogCursor `json:"cursor"`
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
		cursor, hasCursor := request.Cursors[name]
		readLines := func(fileName string, offset *int64) ([]string, error) {
			if hasCursor {
				return readLinesFrom(current.getPath(fileName), offset)
			}
			return readLastLines(current.getPath(fileName), offset, request.LineCount)
		}
		logLines, logErr := readLines(logFileName, &cursor.LogOffset)
		outputLines, outputErr := readLines(outputFileName, &cursor.OutputOffset)
		if err := errors.Join(logErr, outputErr); err != nil {
			return nil, err
		}
		chunks = append(chunks, LogChunk{Name: name, Lines: append(logLines, outputLines...), Cursor: cursor})
	}
	return chunks, nil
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
