package wal

import (
	"errors"
	"io/fs"
	"path/filepath"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/platform/vfs"
	"rowena.example/snownet/internal/storage"
	"rowena.example/snownet/internal/storage/frame"
)

// ErrUnmigrated is the error of Open for a log at StageVersion1 or StageMigrating.
var ErrUnmigrated = errors.New("its migration is not complete: run 'snownet up --to-release NAME' (see docs/upgrade.md)")

// Stage is the progress of a data directory's migration. The key's file stores it, so one rename changes it.
type Stage uint8

// The values from StageMigrating on are stored on disk.
const (
	// StageUnknown means that there is no readable key.
	StageUnknown Stage = iota
	StageVersion1
	StageMigrating
	StageCurrent
)

// ClosedLog accesses a log that is not open. It takes no lock.
type ClosedLog struct{ log *Log }

// NewClosedLog returns the log of dataDirectory.
func NewClosedLog(files vfs.FileSystem, dataDirectory string) ClosedLog {
	return ClosedLog{newLog(dataDirectory, Options{Files: files})}
}

// ReadStage returns the stored Stage.
func (c ClosedLog) ReadStage() (Stage, error) {
	stored, err := c.log.readIdentity()
	if storage.IsDamage(err) {
		return StageUnknown, nil
	}
	return stored.stage, err
}

// WriteStage durably stores stage and keeps the key, which must be readable.
func (c ClosedLog) WriteStage(stage Stage) error {
	stored, err := c.log.readIdentity()
	if err != nil {
		return err
	}
	stored.stage = stage
	return vfs.WriteAtomically(c.log.files, c.log.getIdentityPath(), stored.encodeFrame())
}

// ScanRecords is ScanHeaders with whole blocks.
func (c ClosedLog) ScanRecords(visit func(chain.Record)) error {
	return c.log.scanUnopened(chain.DecodeRecord, visit)
}

// IsEndProven reports whether no acknowledged commit can be missing from the end of the log. A marker
// frame proves that, since the next commit would have overwritten it. So does a logEnd that covers all
// commits but the last, which was then never acknowledged.
func (c ClosedLog) IsEndProven() (bool, error) {
	l := c.log
	key, keyErr := l.readIdentity()
	segments, err := l.findSegments()
	if err := errors.Join(keyErr, err); err != nil {
		return false, err
	}
	slots, _, err := storage.ReadFileAroundErrors(l.files, filepath.Join(l.directory, logEndFileName))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return false, err
	}
	stored, _ := findNewestLogEnd(slots, key.id)
	var lastKind frame.Kind
	uncoveredCount := 0
	for _, segment := range segments {
		data, err := storage.ReadRequiredFile(l.files, l.formatPath(segment))
		if err == nil {
			_, lastKind, err = frame.Scan(data, l.formatPath(segment), segment.number, func(offset int64, _ []byte) error {
				if start := (frame.Position{FileNumber: segment.number, Offset: offset}); !start.IsBefore(stored.end) {
					uncoveredCount++
				}
				return nil
			})
		}
		if storage.IsDamage(err) {
			lastKind = 0 // Open repairs the segment from the logEnd, or quarantines the log.
		} else if err != nil {
			return false, err
		}
	}
	return lastKind == frame.Synced || stored.id != 0 && uncoveredCount <= 1, nil
}

// MarkUnverified makes Log.IsUnverified true for the stored key, if the log is opened with markDirectory.
func (c ClosedLog) MarkUnverified(markDirectory string) error {
	key, err := c.log.readIdentity()
	if err := errors.Join(err, c.log.files.MakeDirectory(markDirectory)); err != nil {
		return err
	}
	return writeUnverifiedFlag(c.log.files, formatMarkPath(markDirectory, key.id), true)
}
