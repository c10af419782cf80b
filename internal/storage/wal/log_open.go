package wal

import (
	"cmp"
	"errors"
	"fmt"
	"path/filepath"
	"slices"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/platform/vfs"
	"rowena.example/snownet/internal/storage"
	"rowena.example/snownet/internal/storage/frame"
	"rowena.example/snownet/internal/storage/quarantine"
)

// Options configure a Log.
type Options struct {
	Files vfs.FileSystem
	// SegmentBytes is the size at which the log starts a new file.
	SegmentBytes int64
	// InitialID is the key for a log that has none. The default is a random key.
	InitialID chain.ValidatorID
	// MarkDirectory holds the high-water mark, outside the data directory. It may be empty.
	MarkDirectory string
	// ReportOldDisk is called after Open replaced a key whose log may lack votes. It may be nil.
	ReportOldDisk func(retiredID chain.ValidatorID, evidence string)
	// GetSnapshotBlock and GetHistoryHeight describe the newest blocks in the other parts of the data directory.
	GetSnapshotBlock func() (height uint64, id chain.Hash)
	GetHistoryHeight func() uint64
	// IsRedundant reports whether the history holds a block, or proves it to be on the node's chain.
	IsRedundant func(height uint64, id chain.Hash) bool
	// Quarantine takes the segments that Prune must not delete.
	Quarantine *quarantine.Directory
}

// Open recovers the log of a locked data directory from any crash. A missing or old log gets a new key.
func Open(dataDirectory string, options Options) (*Log, error) {
	log := newLog(dataDirectory, options)
	err := log.loadWithIdentity()
	if err == nil {
		err = log.attachMark()
	}
	if err == nil {
		err = log.refreshLogEnd()
	}
	if err == nil {
		return log, nil
	}
	if log.file != nil {
		err = errors.Join(err, log.Close())
	}
	return nil, err
}

func newLog(dataDirectory string, options Options) *Log {
	return &Log{files: options.Files, directory: filepath.Join(dataDirectory, storage.LogDirectoryName), segmentBytes: options.SegmentBytes, dataDirectory: dataDirectory, options: options}
}

// findSegments returns the segments that the names in the log's directory describe, oldest first.
// It sets sparePaths.
func (l *Log) findSegments() ([]logSegment, error) {
	entries, err := l.files.ListFiles(l.directory)
	var segments []logSegment
	for _, entry := range entries {
		var segment logSegment
		_, _ = fmt.Sscanf(entry.Name, logNameFormat, &segment.number, &segment.baseHeight)
		if entry.Name == fmt.Sprintf(logNameFormat, segment.number, segment.baseHeight) {
			segment.maxHeight, segment.length = segment.baseHeight, entry.Size
			segments = append(segments, segment)
		} else if filepath.Ext(entry.Name) == filepath.Ext(spareNameFormat) {
			l.sparePaths = append(l.sparePaths, filepath.Join(l.directory, entry.Name))
		}
	}
	return segments, err
}

// create starts an empty log.
func (l *Log) create() (err error) {
	// The numbers start again, so a spare of an earlier log could hold frames that are valid in this one.
	for ; len(l.sparePaths) > 0; l.sparePaths = l.sparePaths[1:] {
		if err := vfs.RemoveDurably(l.files, l.sparePaths[0]); err != nil {
			return err
		}
	}
	l.segments = []logSegment{{number: 1}}
	l.file, err = l.createSegment(&l.segments[0])
	return err
}

// load checks segments, trims a torn tail and opens the last segment. The log must reach back to
// the newest snapshot.
func (l *Log) load(segments []logSegment) error {
	snapshotHeight, snapshotID := l.options.GetSnapshotBlock()
	if first := segments[0]; first.baseHeight > snapshotHeight {
		reason := fmt.Sprintf("the records up to height %d are gone, and the newest snapshot has height %d", first.baseHeight, snapshotHeight)
		return &storage.DamageError{Path: l.formatPath(first), Offset: 0, Reason: reason}
	}
	linkage, isAccepted := newLinkageChecker(snapshotHeight, snapshotID), map[chain.Hash]bool{}
	l.acceptedHeightAtOpen = segments[0].baseHeight
	for index, segment := range segments {
		path, later := l.formatPath(segment), segments[index+1:]
		length, last, err := l.scanSegment(segment, chain.DecodeRecordHeader, func(record chain.Record) error {
			segment.maxHeight = max(segment.maxHeight, record.Height)
			if record.Kind == chain.AcceptRecord {
				l.acceptedHeightAtOpen = max(l.acceptedHeightAtOpen, record.Height)
				isAccepted[record.BlockID] = true
			}
			if record.Kind == chain.BlockRecord || record.Kind == chain.AcceptRecord {
				segment.unprovenBlocks = append(segment.unprovenBlocks, acceptedBlock{record.Height, record.BlockID})
			}
			return linkage.checkRecord(record, path)
		})
		if err != nil {
			return err
		}
		segment.length = length
		l.segments = append(l.segments, segment)
		if last == frame.Continued {
			if len(later) == 0 || later[0].number != segment.number+1 {
				return &storage.DamageError{Path: path, Offset: segment.length, Reason: fmt.Sprintf("the next segment, number %d, is missing", segment.number+1)}
			}
			continue
		}
		if err := l.removeUnusedSuccessor(segment, later); err != nil {
			return err
		}
		break
	}
	isProven := linkage.listSnapshotAncestors()
	for index := range l.segments {
		segment := &l.segments[index]
		segment.unprovenBlocks = slices.DeleteFunc(segment.unprovenBlocks, func(block acceptedBlock) bool { return !isAccepted[block.id] || isProven[block.id] })
	}
	return l.openActive()
}

// removeUnusedSuccessor removes the file that a crash in rotateSegment leaves after the last segment.
// Any other segment in later means that the end marker of last is damaged.
func (l *Log) removeUnusedSuccessor(last logSegment, later []logSegment) error {
	if len(later) == 0 {
		return nil
	}
	data, err := storage.ReadRequiredFile(l.files, l.formatPath(later[0]))
	if err != nil {
		return err
	}
	if len(later) > 1 || hasValidFrame(data, later[0].number) {
		return &storage.DamageError{Path: l.formatPath(last), Offset: last.length, Reason: "the segment has a successor but no end marker"}
	}
	return vfs.RemoveDurably(l.files, l.formatPath(later[0]))
}

func hasValidFrame(data []byte, number uint64) bool {
	for range frame.FindValid(data, frame.Position{FileNumber: number, Offset: 0}) {
		return true
	}
	return false
}

func (l *Log) openActive() error {
	active := l.getActive()
	data, err := storage.ReadRequiredFile(l.files, l.formatPath(*active))
	if err != nil {
		return err
	}
	// A power loss can destroy a page that is being written, so nothing that is known to be synced is written again.
	if count := len(l.segments); count > 1 && !hasValidFrame(data, active.number) {
		// The last process may have failed to sync this segment's continuedFrame.
		previous, err := l.files.Open(l.formatPath(l.segments[count-2]), vfs.ReadWrite)
		if err != nil {
			return err
		}
		if err := errors.Join(frame.WriteMarker(previous, frame.Continued, l.segments[count-2].getEnd()), previous.Sync(), previous.Close()); err != nil {
			return err
		}
	}
	var syncedLength int64
	if l.syncedEndAtOpen.FileNumber == active.number {
		syncedLength = l.syncedEndAtOpen.Offset / vfs.PageSize * vfs.PageSize // The sync of a repair of the last page may have failed.
	}
	file, err := l.files.Open(l.formatPath(*active), vfs.ReadWrite)
	if err != nil {
		return err
	}
	if err := errors.Join(frame.TrimTail(file, data, active.getEnd(), syncedLength), file.Close()); err != nil {
		return err
	}
	// On overlayfs, the first open for writing copies a file up and changes its ID, so this comes after it.
	for index := range l.segments {
		if err := l.identifyFile(&l.segments[index]); err != nil {
			return err
		}
	}
	l.file, err = openLogFile(l.files, l.formatPath(*active), data[:active.length], l.segmentBytes)
	return err
}

// linkageChecker checks that a log's records extend a snapshot without a gap. The log skips the
// heights of a snapshot from peers, which may since have been quarantined.
type linkageChecker struct {
	snapshotHeight, acceptedHeight uint64
	// snapshotID is zero if there is no snapshot.
	snapshotID chain.Hash
	// parentIDs is indexed by the IDs of the logged blocks.
	parentIDs map[chain.Hash]chain.Hash
}

func newLinkageChecker(snapshotHeight uint64, snapshotID chain.Hash) *linkageChecker {
	return &linkageChecker{snapshotHeight, snapshotHeight, snapshotID, map[chain.Hash]chain.Hash{}}
}

// listSnapshotAncestors returns the snapshot's block, and those of its ancestors that the logged blocks link to it.
func (c *linkageChecker) listSnapshotAncestors() map[chain.Hash]bool {
	isAncestor := map[chain.Hash]bool{}
	for id := c.snapshotID; !id.IsZero(); id = c.parentIDs[id] {
		isAncestor[id] = true
	}
	return isAncestor
}

// checkRecord takes the records in order. A validator logs a block before its children and before
// any vote on it, so a block without a parent means that a replay would drop votes.
func (c *linkageChecker) checkRecord(record chain.Record, path string) error {
	hasGap := record.Height > c.acceptedHeight+1
	switch record.Kind {
	case chain.BlockRecord:
		_, isParentLogged := c.parentIDs[record.Block.Parent]
		hasGap = hasGap && !isParentLogged
		c.parentIDs[record.BlockID] = record.Block.Parent
	case chain.AcceptRecord:
		if parentID, isLogged := c.parentIDs[record.BlockID]; isLogged && record.Height == c.snapshotHeight+1 && !c.snapshotID.IsZero() && parentID != c.snapshotID {
			return &storage.DamageError{Path: path, Offset: 0, Reason: fmt.Sprintf("the accepted block %d belongs to another chain than the snapshot at height %d", record.Height, c.snapshotHeight)}
		}
		if !hasGap {
			c.acceptedHeight = max(c.acceptedHeight, record.Height)
		}
	case chain.VoteRecord, chain.LockRecord, chain.BackingRecord, chain.RejectionRecord:
		return nil
	}
	if hasGap {
		return &storage.DamageError{Path: path, Offset: 0, Reason: fmt.Sprintf("block %d does not extend the snapshots and earlier records, which accept height %d", record.Height, c.acceptedHeight)}
	}
	return nil
}

func (l *Log) loadWithIdentity() error {
	segments, err := l.findSegments()
	if err != nil {
		return err
	}
	stored, err := l.readIdentity()
	if err != nil {
		return err
	} else if stored.id != 0 && stored.stage != StageCurrent {
		return ErrUnmigrated
	}
	if err := l.checkLogEnd(stored.id, segments); err != nil {
		return err
	}
	newID := cmp.Or(l.options.InitialID, NewValidatorID())
	if len(segments) == 0 && stored.id != 0 {
		// The votes of this key are lost. It must be gone before an empty log appears beside it.
		if err := vfs.RemoveDurably(l.files, l.getIdentityPath()); err != nil {
			return err
		}
		stored, newID = identity{}, NewValidatorID()
	}
	if len(segments) == 0 {
		err = l.create()
	} else {
		err = l.load(segments)
	}
	if err != nil {
		return err
	}
	if stored.id == 0 {
		return l.writeIdentity(newID)
	}
	return l.adoptIdentity(stored)
}

// GetAcceptedHeightAtOpen returns the greatest height that the log had accepted or pruned when it was loaded.
func (l *Log) GetAcceptedHeightAtOpen() uint64 { return l.acceptedHeightAtOpen }
