// Package wal is a validator's write-ahead log, together with the key whose votes it holds. What Commit
// and SyncLogEnd acknowledge survives a power loss. All methods but Close are safe for concurrent use.
package wal

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/chain/wire"
	"rowena.example/snownet/internal/platform/vfs"
	"rowena.example/snownet/internal/storage"
	"rowena.example/snownet/internal/storage/frame"
)

const (
	logNameFormat = "%010d-%016d.log"
	// A pruned segment is renamed to a spare, which a later segment overwrites. That saves allocating and
	// zeroing its blocks. Its old frames are invalid there, since their checksums cover the segment's number.
	spareNameFormat = "%010d.spare"
	// maxSpareCount covers what a snapshot prunes at the reference load. Further segments are deleted.
	maxSpareCount = 8
	// MaxCommitBytes bounds the encoded records of one Commit.
	MaxCommitBytes = 1 << 30
	// maxRetainedBufferBytes bounds the encoding buffer that a Log keeps between commits.
	maxRetainedBufferBytes = 4 << 20
	// checkpointSegmentCount is 128 MiB of default segments, about twice what one snapshot interval
	// logs at the reference load. See journal/storage.md.
	checkpointSegmentCount = 16
)

// Log is the durable record of a validator's blocks, votes, locks and acceptances.
type Log struct {
	files         vfs.FileSystem
	directory     string
	segmentBytes  int64
	dataDirectory string
	options       Options

	identity atomic.Uint64
	// identityMutex keeps CheckIdentityFile from reading a key that ReplaceIdentity is writing. It guards the next two fields.
	identityMutex  sync.Mutex
	identityFileID vfs.FileID
	// isReplacingIdentity says that ReplaceIdentity has stored a key, and failed to attach its mark.
	isReplacingIdentity bool

	// acceptedHeightAtOpen is the greatest height that the log had accepted or pruned when it was loaded.
	acceptedHeightAtOpen uint64
	// syncedEndAtOpen is the end that the last SyncLogEnd of an earlier process stored, or zero.
	syncedEndAtOpen frame.Position

	receiverKeyFlag storage.ReceiverKeyFlag

	// removalMutex keeps prune from removing a segment that Replay is about to read.
	removalMutex sync.Mutex

	mutex sync.Mutex
	// segments is never empty. Only the last one is open, as file.
	segments   []logSegment
	file       *logFile
	sparePaths []string
	buffer     []byte
	// mark is nil without Options.MarkDirectory.
	mark *markFile
	// nextEndSlot and isEndNameSynced belong to SyncLogEnd.
	nextEndSlot     int
	isEndNameSynced bool
	// failure is ErrSyncFailed or ErrFileRemoved, which fail every later Commit.
	failure atomic.Pointer[error]
	// stableFrame is the newest frame whose first page no Commit writes again, and probedFrame its value
	// at the last checkFiles.
	stableFrame, probedFrame frame.Position
}

type logSegment struct {
	number uint64
	// baseHeight is the greatest height in all earlier segments, and maxHeight includes this one.
	baseHeight, maxHeight uint64
	length                int64
	fileID                vfs.FileID
	// version is that of the file when the Log last wrote or verified it.
	version vfs.FileVersion
	// unprovenBlocks are those in this segment that earlier processes accepted, except the newest snapshot's
	// known ancestors. A log may have been put beside a later snapshot of another branch.
	unprovenBlocks []acceptedBlock
}

type acceptedBlock struct {
	height uint64
	id     chain.Hash
}

func (s logSegment) getEnd() frame.Position {
	return frame.Position{FileNumber: s.number, Offset: s.length}
}

func (l *Log) formatPath(segment logSegment) string {
	return filepath.Join(l.directory, fmt.Sprintf(logNameFormat, segment.number, segment.baseHeight))
}

// Commit appends records with one synchronous write, and returns once they are durable.
// After an error that IsDiskFull, none of them is acknowledged: pass them again, first, to a
// later Commit. After ErrSyncFailed or ErrFileRemoved every Commit fails.
func (l *Log) Commit(records []chain.Record) error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if failure := l.GetFailure(); failure != nil || len(records) == 0 {
		return failure
	}
	err := l.writeBatch(records)
	l.RecordFailure(err)
	return err
}

// RecordFailure makes every later Commit fail if err is ErrSyncFailed or ErrFileRemoved.
func (l *Log) RecordFailure(err error) {
	if errors.Is(err, storage.ErrSyncFailed) || errors.Is(err, storage.ErrFileRemoved) {
		l.failure.CompareAndSwap(nil, new(err))
	}
}

func (l *Log) GetFailure() error {
	if failure := l.failure.Load(); failure != nil {
		return *failure
	}
	return nil
}

// CommitAccepted commits blocks as accepted, for tools that extend a stopped node's chain. sequence
// is the highest vote sequence in the log. A last block that begins an epoch voids any lost votes.
func (l *Log) CommitAccepted(blocks []*chain.Block, sequence uint64) error {
	var records []chain.Record
	for _, block := range blocks {
		records = append(records,
			chain.Record{Kind: chain.BlockRecord, Height: block.Height, Sequence: sequence, BlockID: block.ID, Block: block},
			chain.Record{Kind: chain.AcceptRecord, Height: block.Height, Sequence: sequence, BlockID: block.ID})
	}
	if err := l.Commit(records); err != nil || len(blocks) == 0 {
		return err
	}
	if changes := blocks[len(blocks)-1].Changes; len(changes) > 0 && changes[0].Kind == chain.Survive {
		return l.SetUnverified(false)
	}
	return nil
}

// FlagReceiverKeys writes the log's storage.ReceiverKeyFlag ahead of the block that needs it. It waits for no Commit of other blocks.
func (l *Log) FlagReceiverKeys() error {
	return l.receiverKeyFlag.WriteIfNeeded(l.files, l.directory, func() bool { return true })
}

func (l *Log) getActive() *logSegment { return &l.segments[len(l.segments)-1] }

func (l *Log) writeBatch(records []chain.Record) error {
	if err := l.checkSegmentContents(l.getActive()); err != nil {
		return err
	}
	if err := l.receiverKeyFlag.WriteIfNeeded(l.files, l.directory, func() bool {
		return slices.ContainsFunc(records, func(record chain.Record) bool { return record.Block != nil && record.Block.HasReceiverKey() })
	}); err != nil {
		return err
	}
	if l.getActive().length >= l.segmentBytes {
		if err := l.rotateSegment(); err != nil {
			return err
		}
	}
	active := l.getActive()
	batch, maxHeight := frame.Begin(l.file.getFrameBuffer()), active.maxHeight
	for _, record := range records {
		lengthOffset := len(batch)
		batch = record.AppendEncoded(append(batch, 0, 0, 0, 0))
		binary.BigEndian.PutUint32(batch[lengthOffset:], uint32(len(batch)-lengthOffset-4))
		maxHeight = max(maxHeight, record.Height)
		if len(batch) > MaxCommitBytes {
			return fmt.Errorf("%d log records exceed the limit of %d bytes for one commit", len(records), MaxCommitBytes)
		}
	}
	if err := l.writeActive(frame.Finish(batch, frame.Data, active.getEnd(), active.length)); err != nil {
		return err
	}
	// An fsync also succeeds on a deleted file.
	if err := l.checkSegmentFile(*active); err != nil {
		return err
	}
	if l.file.advance(batch); active.length/vfs.PageSize < l.file.end/vfs.PageSize {
		l.stableFrame = active.getEnd()
	}
	active.length, active.maxHeight = l.file.end, maxHeight
	if l.mark == nil {
		return nil
	}
	// A retry after a full disk appends the records again, which a replay tolerates.
	return l.mark.advance(active.getEnd(), active.fileID, false)
}

// writeActive is logFile.write for the active segment, whose version it updates.
func (l *Log) writeActive(encoded []byte) error {
	active, err := l.getActive(), l.file.write(encoded)
	active.version, _ = l.files.GetFileVersion(l.formatPath(*active)) // The zero version causes a verification.
	return err
}

// identifyFile sets the fileID and the version of segment.
func (l *Log) identifyFile(segment *logSegment) (err error) {
	if segment.fileID, err = l.files.GetFileID(l.formatPath(*segment)); err == nil {
		segment.version, err = l.files.GetFileVersion(l.formatPath(*segment))
	}
	return err
}

// replaceMark durably stores the log's end in the mark at path, which every Commit then advances. It calls
// openMark unless an earlier call has opened that mark.
func (l *Log) replaceMark(path string, openMark func() (*markFile, error)) (err error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.mark != nil && l.mark.path == path {
		return l.syncMark(false)
	}
	opened, err := openMark()
	if err != nil {
		return err
	}
	if l.mark != nil {
		err = l.mark.close()
	}
	l.mark = opened
	return cmp.Or(err, l.syncMark(false))
}

func (l *Log) syncMark(isFinal bool) error {
	if err := l.mark.advance(l.getActive().getEnd(), l.getActive().fileID, isFinal); err != nil {
		return err
	}
	return l.mark.file.Sync()
}

// rotateSegment creates the next segment, and only then marks the active one as continued, so
// that the loss of the newest file is detectable.
func (l *Log) rotateSegment() error {
	active := *l.getActive()
	next := logSegment{number: active.number + 1, baseHeight: active.maxHeight, maxHeight: active.maxHeight}
	file, err := l.createSegment(&next)
	if err != nil {
		return err
	}
	if err := l.writeActive(frame.EncodeMarker(frame.Continued, active.getEnd())); err != nil {
		return errors.Join(err, file.Close())
	}
	previous := l.file
	l.segments, l.file, file.pages = append(l.segments, next), file, previous.pages
	return previous.Close()
}

// createSegment creates the file of segment, from a spare if there is one, and sets its fileID.
func (l *Log) createSegment(segment *logSegment) (*logFile, error) {
	if len(l.sparePaths) > 0 {
		if err := l.files.Rename(l.sparePaths[0], l.formatPath(*segment)); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return nil, err
		}
		l.sparePaths = l.sparePaths[1:]
	}
	file, err := openLogFile(l.files, l.formatPath(*segment), nil, l.segmentBytes)
	if err != nil {
		return nil, err
	}
	if err = l.identifyFile(segment); err == nil {
		err = l.files.SyncDirectory(l.directory)
	}
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}

func (l *Log) listSegments() []logSegment {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return slices.Clone(l.segments)
}

// NeedsCheckpoint reports whether the log is so long that the node should store a snapshot, which
// prunes it, before the next scheduled one.
// extraBytes raises that limit.
func (l *Log) NeedsCheckpoint(extraBytes int64) bool {
	var length int64
	for _, segment := range l.listSegments() {
		length += segment.length
	}
	return length > checkpointSegmentCount*l.segmentBytes+extraBytes
}

// Replay calls visit for each stored record, oldest first, and stops at its first error. visit may
// keep the record, and may use the Store. Records that no longer extend the newest snapshot are a
// *DamageError.
func (l *Log) Replay(visit func(chain.Record) error) error {
	l.removalMutex.Lock()
	defer l.removalMutex.Unlock()
	linkage := newLinkageChecker(l.options.GetSnapshotBlock())
	for _, segment := range l.listSegments() {
		path := l.formatPath(segment)
		length, _, err := l.scanSegment(segment, decodeRecordCopy, func(record chain.Record) error {
			if err := linkage.checkRecord(record, path); err != nil {
				return err
			}
			return visit(record)
		})
		if err != nil {
			return err
		}
		if length < segment.length {
			return &storage.DamageError{Path: path, Offset: length, Reason: "an acknowledged batch is invalid"}
		}
	}
	return nil
}

// decodeRecordCopy keeps one retained block from holding its whole segment in memory.
func decodeRecordCopy(data []byte) (chain.Record, error) {
	return chain.DecodeRecord(bytes.Clone(data))
}

// scanSegment is scanRecords for the first segment.length bytes of a segment.
func (l *Log) scanSegment(segment logSegment, decode func([]byte) (chain.Record, error), visit func(chain.Record) error) (int64, frame.Kind, error) {
	path := l.formatPath(segment)
	data, err := storage.ReadRequiredFile(l.files, path)
	if err != nil {
		return 0, 0, err
	}
	return scanRecords(data[:min(int64(len(data)), segment.length)], path, segment.number, decode, visit)
}

// scanRecords is scanFrames for the contents of a segment, whose payloads are records with a length prefix.
func scanRecords(data []byte, path string, number uint64, decode func([]byte) (chain.Record, error), visit func(chain.Record) error) (int64, frame.Kind, error) {
	return frame.Scan(data, path, number, func(offset int64, payload []byte) error {
		for len(payload) > 0 {
			reader := wire.NewReader(payload)
			record, err := decode(reader.ReadBytes(reader.ReadCount(1)))
			if err != nil {
				return &storage.DamageError{Path: path, Offset: offset, Reason: err.Error()}
			}
			if err := visit(record); err != nil {
				return err
			}
			payload = reader.ReadRest()
		}
		return nil
	})
}

// Prune removes the oldest segments whose records are all at or below height. It keeps the newest
// record, which carries the vote sequence. During a Replay it leaves the work to the next call.
func (l *Log) Prune(height uint64) error {
	if !l.removalMutex.TryLock() {
		return nil
	}
	defer l.removalMutex.Unlock()
	for segments := l.listSegments(); len(segments) > 1 && segments[1].length > 0 && segments[0].maxHeight <= height; segments = segments[1:] {
		if err := l.retireOldestSegment(segments[0]); err != nil {
			return err
		}
	}
	return nil
}

// findUniqueBlock returns a block of which segment may hold the only copy, or nil.
func (l *Log) findUniqueBlock(segment logSegment) *acceptedBlock {
	for _, block := range slices.Backward(segment.unprovenBlocks) {
		if !l.options.IsRedundant(block.height, block.id) {
			return &block
		}
	}
	return nil
}

// retireOldestSegment makes the file a spare, or deletes it if there are enough. It quarantines one that
// may hold the only copy of another branch's block.
func (l *Log) retireOldestSegment(oldest logSegment) (err error) {
	unique := l.findUniqueBlock(oldest)
	l.mutex.Lock()
	isKept := unique == nil && len(l.sparePaths) < maxSpareCount
	l.mutex.Unlock()
	sparePath := filepath.Join(l.directory, fmt.Sprintf(spareNameFormat, oldest.number))
	switch {
	case unique != nil:
		reason := fmt.Sprintf("it accepts block %d (%s), which the history lacks, and which is no proven ancestor of the node's head", unique.height, unique.id)
		err = l.options.Quarantine.MoveFiles(&storage.DamageError{Path: l.formatPath(oldest), Reason: reason}, l.formatPath(oldest))
	case isKept:
		err = vfs.RenameDurably(l.files, l.formatPath(oldest), sparePath)
	default:
		err = vfs.RemoveDurably(l.files, l.formatPath(oldest))
	}
	if err != nil {
		return err
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.segments = l.segments[1:]; isKept {
		l.sparePaths = append(l.sparePaths, sparePath)
	}
	return nil
}

// Close records that the last commit is synced, makes the mark final and closes both files.
func (l *Log) Close() (err error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.GetFailure() == nil {
		// The marker only improves the detection of damage, so a full disk is no error.
		if err = l.file.write(frame.EncodeMarker(frame.Synced, l.getActive().getEnd())); storage.IsDiskFull(err) {
			err = nil
		}
		if err == nil && l.mark != nil {
			err = l.syncMark(true)
		}
	}
	if l.mark != nil {
		err = errors.Join(err, l.mark.close())
	}
	return errors.Join(err, l.file.Close())
}
