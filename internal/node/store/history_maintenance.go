package store

import (
	"errors"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"rowena.example/snownet/internal/node/store/vfs"
)

const (
	// maxHistorySegmentBytes makes 133 segments of 50 million transfers, and an index of 2.4 MB each.
	maxHistorySegmentBytes = 32 << 20
	// minSegmentsInRetention makes pruning remove at most an eighth of the history at a time.
	minSegmentsInRetention = 8
	// maxUnsealedSegments bounds the indexes in memory. Past it, Append waits for the sealing.
	maxUnsealedSegments = 8
	// meanSyncIntervalBytes keeps each background sync short.
	meanSyncIntervalBytes = 2 << 20
)

// drawSyncInterval is random, so that the validators of one host, which append the same blocks,
// do not sync at the same moment.
func drawSyncInterval() int64 { return meanSyncIntervalBytes/2 + rand.Int64N(meanSyncIntervalBytes) }

func openHistory(directory string, options Options, quarantine *quarantine) (*History, error) {
	h := &History{
		files: options.Files, directory: directory, quarantine: quarantine, retentionBytes: options.RetentionBytes,
		segmentBytes: min(maxHistorySegmentBytes, options.RetentionBytes/minSegmentsInRetention),
		writable:     map[direction]*segment{}, bytesUntilSync: drawSyncInterval(),
		wake: make(chan struct{}, 1), stop: make(chan struct{}),
	}
	h.isArchive.Store(options.Archive)
	h.prunedHeight.Store(max(options.MinBackfillHeight, 1) - 1)
	h.segments.Store(new([]*segment))
	entries, err := h.files.ListFiles(directory)
	for index := 0; err == nil && index < len(entries); index++ {
		err = h.loadSegment(entries[index])
	}
	if err != nil {
		return nil, errors.Join(err, h.closeFiles())
	}
	h.maintainer.Go(func() {
		for {
			select {
			case <-h.wake:
				_ = h.Sync() // The next Sync repeats failed work, and reports its error.
			case <-h.stop:
				return
			}
		}
	})
	return h, nil
}

// loadSegment lists the segment in a file. It ignores other names, removes an empty segment and
// quarantines a damaged one.
func (h *History) loadSegment(entry vfs.Entry) (err error) {
	path, suffix := filepath.Join(h.directory, entry.Name), filepath.Ext(entry.Name)
	heightText, order, _ := strings.Cut(strings.TrimSuffix(entry.Name, suffix), ".")
	loaded := &segment{directory: h.directory, direction: direction(order)}
	loaded.startHeight, _ = strconv.ParseUint(heightText, 10, 64) // The comparison below rejects a bad number.
	if path != loaded.formatPath(suffix) || suffix != openSuffix && suffix != sealedSuffix ||
		loaded.direction != ascending && loaded.direction != descending {
		return nil
	}
	if loaded.file, err = h.files.Open(path, vfs.ReadWrite); err != nil {
		return err
	}
	if suffix == sealedSuffix {
		err = loaded.loadSealed(entry.Size)
	} else {
		err = loaded.loadOpen(entry.Size, h.segmentBytes)
	}
	if err == nil && len(loaded.offsets) > 1 {
		h.addSegment(loaded)
		return nil
	}
	if damage, ok := errors.AsType[*DamageError](err); ok {
		err = h.quarantine.moveFiles(damage, path)
	} else if err == nil {
		err = vfs.RemoveDurably(h.files, path)
	}
	return errors.Join(err, loaded.file.Close())
}

func (h *History) requestMaintenance() {
	select {
	case h.wake <- struct{}{}:
	default: // A request is already waiting.
	}
}

func (h *History) countUnsealed() (count int) {
	for _, segment := range h.listSegments() {
		if !segment.isSealed() {
			count++
		}
	}
	return count
}

// Sync makes every block stored so far durable, and finishes the pending quarantine, pruning and sealing.
func (h *History) Sync() error {
	h.maintenanceMutex.Lock()
	defer h.maintenanceMutex.Unlock()
	if failure := h.syncFailed.Load(); failure != nil {
		return *failure
	}
	// Removal comes first, since it needs no space and frees some.
	err := errors.Join(h.quarantineDamaged(), h.pruneSegments(), h.syncSegments())
	if errors.Is(err, ErrSyncFailed) {
		h.syncFailed.Store(&err)
	}
	return err
}

func (h *History) quarantineDamaged() error {
	for _, segment := range h.listSegments() {
		if damage := segment.damage.Load(); damage != nil {
			if err := h.quarantine.moveFiles(damage, segment.getPath()); err != nil {
				return err
			}
			if err := h.unlistSegment(segment); err != nil {
				return err
			}
		}
	}
	return nil
}

// pruneSegments removes the oldest segments until the writable ones can fill up within the
// retention limit. The newest segment always stays.
func (h *History) pruneSegments() error {
	for !h.isArchive.Load() && len(h.listSegments()) > 1 && h.sumSizesAbove(0)+h.getHeadroom() > h.retentionBytes {
		oldest := h.listSegments()[0]
		if err := vfs.RemoveDurably(h.files, oldest.getPath()); err != nil {
			return err
		}
		h.prunedHeight.Store(max(h.prunedHeight.Load(), oldest.getRange().Last))
		if err := h.unlistSegment(oldest); err != nil {
			return err
		}
	}
	return nil
}

// getHeadroom returns how much Append can write before it requests maintenance again.
func (h *History) getHeadroom() int64 { return min(h.segmentBytes, 2*meanSyncIntervalBytes) }

func (h *History) unlistSegment(removed *segment) error {
	h.writeMutex.Lock()
	removed.isFinished.Store(true)
	segments := slices.DeleteFunc(slices.Clone(h.listSegments()), func(other *segment) bool { return other == removed })
	h.segments.Store(&segments)
	h.writeMutex.Unlock()
	return removed.file.Close() // Closing a removed file frees its blocks, which is slow.
}

// syncSegments syncs the unsealed segments, and seals the finished ones.
func (h *History) syncSegments() (err error) {
	for _, segment := range h.listSegments() {
		if segment.isSealed() {
			continue
		}
		isFinished := segment.isFinished.Load()
		h.hasUnsyncedNames = h.hasUnsyncedNames || isFinished || segment.syncedLength.Load() == 0
		if err := segment.syncBlocks(); err != nil {
			return err
		}
		if isFinished {
			err = errors.Join(err, segment.seal(h.files))
		} else {
			h.markSegmentSynced(segment)
		}
	}
	if h.hasUnsyncedNames {
		if err := h.files.SyncDirectory(h.directory); err != nil {
			return err
		}
		h.hasUnsyncedNames = false
	}
	return err
}

// markSegmentSynced records the last sync in the file. If blocks were appended during that sync,
// the next block's frame records it instead.
func (h *History) markSegmentSynced(synced *segment) {
	h.writeMutex.Lock()
	defer h.writeMutex.Unlock()
	if _, length := synced.getExtent(); length == synced.syncedLength.Load() {
		markSynced(synced.file, position{synced.startHeight, length})
	}
}

func (h *History) close() error {
	close(h.stop)
	h.maintainer.Wait()
	return errors.Join(h.Sync(), h.closeFiles())
}

func (h *History) closeFiles() (err error) {
	for _, segment := range h.listSegments() {
		err = errors.Join(err, segment.file.Close())
	}
	return err
}
