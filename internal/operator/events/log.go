package events

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"rowena.example/snownet/internal/platform/statefile"
	"rowena.example/snownet/internal/platform/vfs"
)

const (
	formatVersion = 1

	activeFileName    = "events.jsonl"
	rotatedFileFormat = "events-%d.jsonl"
	lockFileName      = "events.lock"
	lockTimeout       = 30 * time.Second

	// Churn writes about 600 bytes an action, so at one action a second the log keeps the last 14 hours.
	defaultSegmentBytes = 4 << 20
	maxRotatedCount     = 7
)

// Log is the event log of one network's directory. Its segments are numbered from 0:
//
//	events-N.jsonl   segment N, one of the last maxRotatedCount that are full
//	events.jsonl     the segment after those
//
// Every segment after the first begins with checkpoint events, so the oldest one can be deleted.
// Events are not synced: a power loss may drop the last few.
type Log struct {
	files        vfs.FileSystem
	directory    string
	segmentBytes int64
}

// Cursor is a position in a Log. The zero value is its beginning.
type Cursor struct {
	segment int
	offset  int64
}

// NewLog returns the log in directory. It touches no file.
func NewLog(files vfs.FileSystem, directory string) Log {
	return Log{files, directory, defaultSegmentBytes}
}

// Append adds event to the log. A time that is 0 is replaced by the current time.
func (l Log) Append(event Event) error {
	now := time.Now().UnixMilli()
	event.Version, event.BeginUnixMs, event.EndUnixMs = formatVersion, cmp.Or(event.BeginUnixMs, now), cmp.Or(event.EndUnixMs, now)
	err := l.runLocked(func(rotated []int) error {
		if info, err := os.Stat(l.getPath(activeFileName)); err == nil && info.Size() >= l.segmentBytes || err != nil && len(rotated) > 0 {
			if err := l.rotateSegments(rotated); err != nil {
				return err
			}
		}
		return l.appendLine(l.getPath(activeFileName), encodeEvents(event))
	})
	if err != nil {
		return fmt.Errorf("record %s event: %w", event.Action, err)
	}
	return nil
}

// Read returns the events after cursor in the order of writing, and the cursor after them. If that
// part of the log has been deleted, they begin with checkpoint events. A torn line is skipped.
func (l Log) Read(cursor Cursor) (timeline Timeline, next Cursor, err error) {
	err = l.runLocked(func(rotated []int) error {
		segments := append(rotated, getActiveSegment(rotated))
		if !slices.Contains(segments, cursor.segment) {
			cursor = Cursor{segment: segments[0]}
		}
		for _, segment := range segments[slices.Index(segments, cursor.segment):] {
			name := activeFileName
			if segment != getActiveSegment(rotated) {
				name = fmt.Sprintf(rotatedFileFormat, segment)
			}
			if next = (Cursor{segment: segment}); segment == cursor.segment {
				next = cursor
			}
			events, endOffset, err := readSegment(l.getPath(name), next.offset)
			if err != nil {
				return err
			}
			if next.offset = endOffset; segment != cursor.segment {
				events = slices.DeleteFunc(events, func(event Event) bool { return event.Checkpoint })
			}
			timeline = append(timeline, events...)
		}
		return nil
	})
	return timeline, next, err
}

// ReadAll returns every event that the log still has.
func (l Log) ReadAll() (Timeline, error) {
	timeline, _, err := l.Read(Cursor{})
	return timeline, err
}

// Delete removes the log's files.
func (l Log) Delete() error {
	return l.runLocked(func(rotated []int) error {
		return errors.Join(l.removeSegments(rotated), statefile.RemoveTree(l.files, l.getPath(activeFileName)), l.files.Remove(l.getPath(lockFileName)))
	})
}

func (l Log) getPath(name string) string { return filepath.Join(l.directory, name) }

// runLocked calls run with the numbers of the rotated segments, in ascending order.
func (l Log) runLocked(run func(rotated []int) error) error {
	ctx, cancel := context.WithTimeout(context.Background(), lockTimeout)
	defer cancel()
	return statefile.RunLocked(ctx, l.files, l.getPath(lockFileName), func() error {
		entries, err := os.ReadDir(l.directory)
		if err != nil {
			return err
		}
		var rotated []int
		for _, entry := range entries {
			var segment int
			if _, err := fmt.Sscanf(entry.Name(), rotatedFileFormat, &segment); err == nil && entry.Name() == fmt.Sprintf(rotatedFileFormat, segment) {
				rotated = append(rotated, segment)
			}
		}
		slices.Sort(rotated)
		return run(rotated)
	})
}

func getActiveSegment(rotated []int) int {
	if len(rotated) == 0 {
		return 0
	}
	return rotated[len(rotated)-1] + 1
}

// rotateSegments starts a new active segment. If it is interrupted after the rename, there is no
// active segment, and the next call finishes the work.
func (l Log) rotateSegments(rotated []int) error {
	if segment := getActiveSegment(rotated); statefile.Exists(l.getPath(activeFileName)) {
		if err := l.files.Rename(l.getPath(activeFileName), l.getPath(fmt.Sprintf(rotatedFileFormat, segment))); err != nil {
			return err
		}
		rotated = append(rotated, segment)
	}
	previous, _, err := readSegment(l.getPath(fmt.Sprintf(rotatedFileFormat, rotated[len(rotated)-1])), 0)
	if err != nil {
		return err
	}
	if err := statefile.Write(l.files, l.getPath(activeFileName), encodeEvents(previous.buildCheckpoint(time.Now().UnixMilli())...)); err != nil {
		return err
	}
	return l.removeSegments(rotated[:max(0, len(rotated)-maxRotatedCount)])
}

func (l Log) removeSegments(segments []int) (err error) {
	for _, segment := range segments {
		err = errors.Join(err, l.files.Remove(l.getPath(fmt.Sprintf(rotatedFileFormat, segment))))
	}
	return err
}

func encodeEvents(events ...Event) []byte {
	var encoded bytes.Buffer
	for _, event := range events {
		_ = json.NewEncoder(&encoded).Encode(event) // Every field can be encoded.
	}
	return encoded.Bytes()
}

// appendLine first ends a torn last line, which would otherwise swallow line.
func (l Log) appendLine(path string, line []byte) error {
	file, err := l.files.Open(path, vfs.Create)
	if err != nil {
		return err
	}
	lastByte := []byte{'\n'}
	size, err := file.GetSize()
	if size > 0 {
		_, _ = file.ReadAt(lastByte, size-1) // After an error the line counts as ended.
	}
	if lastByte[0] != '\n' {
		line = append([]byte{'\n'}, line...)
	}
	if err == nil {
		_, err = file.WriteAt(line, size)
	}
	return errors.Join(err, file.Close())
}

// readSegment returns the events from offset on, and the offset of the file's end.
func readSegment(path string, offset int64) (events Timeline, endOffset int64, err error) {
	file, err := os.Open(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, 0, nil
	} else if err != nil {
		return nil, 0, err
	}
	data, err := io.ReadAll(io.NewSectionReader(file, offset, 1<<62))
	if err := errors.Join(err, file.Close()); err != nil {
		return nil, 0, err
	}
	for line := range bytes.Lines(data) {
		var event Event
		if json.Unmarshal(line, &event) != nil {
			continue
		}
		if event.Version != formatVersion {
			return nil, 0, fmt.Errorf("%s has an event of format version %d, expected %d", path, event.Version, formatVersion)
		}
		events = append(events, event)
	}
	return events, offset + int64(len(data)), nil
}
