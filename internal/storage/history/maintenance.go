package history

import (
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"strings"

	"rowena.example/snownet/internal/platform/collections"
	"rowena.example/snownet/internal/platform/interval"
	"rowena.example/snownet/internal/platform/vfs"
	"rowena.example/snownet/internal/storage"
	"rowena.example/snownet/internal/storage/frame"
	"rowena.example/snownet/internal/storage/quarantine"
	"rowena.example/snownet/internal/storage/snapshot"
)

const (
	// maxHistorySegmentBytes makes 133 segments of 50 million transfers, and an index of 2.4 MB each.
	maxHistorySegmentBytes = 32 << 20
	// minSegmentsInRetention makes pruning remove at most an eighth of the history at a time.
	minSegmentsInRetention = 8
	// maxUnsealedSegments bounds the indexes in memory. Past it, Append waits for the sealing.
	maxUnsealedSegments = 8
	// maxOpenSegments covers the default retention. Older sealed segments are opened for each read.
	maxOpenSegments = 24
	// cachedBytes of the newest blocks stay in the page cache, which is 6 s at 30,000 transfers a second.
	cachedBytes = 16 << 20
	// meanSyncIntervalBytes keeps each background sync short.
	meanSyncIntervalBytes = 2 << 20
)

// drawSyncInterval is random, so that the validators of one host, which append the same blocks,
// do not sync at the same moment.
func drawSyncInterval() int64 { return meanSyncIntervalBytes/2 + rand.Int64N(meanSyncIntervalBytes) }

// Options configure a History. The fields are those of store.Options, without defaults.
type Options struct {
	Files             vfs.FileSystem
	Archive           bool
	RetentionBytes    int64
	RequiresCopies    bool
	MinBackfillHeight uint64
	Stores            StoreConfig
	MarksNewStores    bool
	IsStaged          bool
}

// Open loads the segments in directory, and starts their maintenance.
func Open(directory string, options Options, snapshots *snapshot.Directory, quarantine *quarantine.Directory) (*History, error) {
	h := &History{
		files: options.Files, directory: directory, snapshots: snapshots, quarantine: quarantine, retentionBytes: options.RetentionBytes,
		segmentBytes: min(maxHistorySegmentBytes, options.RetentionBytes/minSegmentsInRetention),
		writable:     map[direction]*segment{}, bytesUntilSync: drawSyncInterval(), downloadBudget: newDownloadBudget(),
		accountSets: collections.GenerationalMap[storedBlockKey, []uint32]{GenerationWeight: accountsPerGeneration},
		lists:       idLists{files: options.Files, directory: directory},
		wake:        make(chan struct{}, 1), stop: make(chan struct{}),
	}
	h.isArchive.Store(options.Archive)
	h.prunedHeight.Store(max(options.MinBackfillHeight, 1) - 1)
	h.storeSegments(nil)
	h.indexing.directory = filepath.Join(filepath.Dir(directory), storage.IndexDirectoryName)
	h.isStaged = options.IsStaged
	h.storeCache = storeCache{files: h.files, directory: directory, capacityBytes: h.retentionBytes / 4}
	if len(options.Stores.URLs) > 0 { // A backfill waits until the stores were listed.
		h.tiering.adoptable.Store(&[]interval.Range{{First: 1, Last: interval.All.Last}})
	}
	h.unsynced.Store(new([]interval.Range))
	if !options.RequiresCopies {
		h.prunableRanges = []interval.Range{interval.All}
	}
	if err := h.load(options); err != nil {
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

func (h *History) load(options Options) (err error) {
	if err := h.loadSegments(); err != nil {
		return err
	}
	if h.stores, err = openStoreSet(h.files, h.directory, options.Stores, options.MarksNewStores, len(*h.stubs.Load()) > 0); err != nil {
		return err
	} else if h.HasStores() {
		h.tiering.offered.Store(&[]interval.Range{interval.All})
		if h.stores.isCopy, err = detectCopy(h.files, h.directory); err != nil && !storage.IsDiskFull(err) { // The next start repeats the write.
			return err
		}
	}
	if len(options.Stores.URLs) > 0 { // A tool opens the history without them, and the removal is then still to come.
		if err := storage.RemoveIfExists(h.files, filepath.Join(h.directory, keptStoresFileName)); err != nil {
			return err
		}
	}
	if err := h.salvageSuperseded(); err != nil {
		return err
	}
	return errors.Join(h.loadConfirmed(), h.loadVersion1Height())
}

// salvageSuperseded salvages each open segment whose sealed name is taken, as after one backup was copied
// over another. Sealing it would replace the sealed file.
func (h *History) salvageSuperseded() error {
	segments := h.listSegments()
	for _, open := range segments {
		if !open.isSealed() && slices.ContainsFunc(segments, func(other *segment) bool { return other.getPath() == open.formatPath(sealedSuffix) }) {
			open.damage.Store(&storage.DamageError{Path: open.getPath(), Offset: 0, Reason: "a sealed segment starts at the same height"})
		}
	}
	return h.salvageDamaged()
}

// loadSegments lists the intact segments, and then salvages the blocks that only damaged ones hold.
func (h *History) loadSegments() error {
	entries, err := h.files.ListFiles(h.directory)
	var damaged, stubs []*segment
	for index := 0; err == nil && index < len(entries); index++ {
		var loaded *segment
		switch loaded, err = h.loadSegment(entries[index], &stubs); {
		case loaded == nil:
		case len(damaged) > 0 && damaged[len(damaged)-1].getPath() == loaded.formatPath(damagedSuffix):
			// An interrupted salvage wrote this file, and is about to write it again.
			err = errors.Join(loaded.file.Close(), vfs.RemoveDurably(h.files, loaded.getPath()))
		default:
			damaged = append(damaged, loaded)
		}
	}
	h.storeSegments(slices.Concat(h.listSegments(), stubs))
	for _, segment := range damaged {
		if err == nil {
			err = h.salvageSegment(segment, nil)
		}
		if err != nil {
			_ = segment.file.Close() // Nothing was written to it.
		}
	}
	return err
}

// loadSegment lists the segment in a file, or returns it if it is damaged. It ignores other names, and
// removes an empty segment. It appends a stub to stubs instead, since listing thousands one by one is slow.
func (h *History) loadSegment(entry vfs.Entry, stubs *[]*segment) (damaged *segment, err error) {
	loaded := parseSegmentName(h.directory, entry.Name)
	if loaded == nil {
		return nil, nil
	}
	path, suffix := loaded.getPath(), loaded.getSuffix()
	if err := loaded.openFile(h.files, vfs.ReadWrite); err != nil {
		return nil, err
	}
	switch suffix {
	case sealedSuffix, stubSuffix:
		err = loaded.loadSealed(entry.Size)
	case openSuffix:
		err = loaded.loadOpen(entry.Size, h.segmentBytes)
	default:
		err = &storage.DamageError{Path: path, Offset: 0, Reason: "the node stopped while it salvaged the file's blocks"}
	}
	if damage, ok := errors.AsType[*storage.DamageError](err); ok {
		loaded.damage.Store(damage)
		return loaded, nil
	}
	if err == nil && loaded.isStub() {
		*stubs = append(*stubs, loaded)
		return nil, loaded.file.releaseDescriptor()
	} else if err == nil && len(loaded.offsets) > 1 {
		h.addSegment(loaded)
		return nil, h.releaseOldDescriptors()
	}
	if err == nil {
		err = vfs.RemoveDurably(h.files, path)
	}
	return nil, errors.Join(err, loaded.file.Close())
}

func (h *History) RequestMaintenance() {
	select {
	case h.wake <- struct{}{}:
	default: // A request is already waiting.
	}
}

func (h *History) countUnsealed() (count int) {
	for _, segment := range *h.localSegments.Load() {
		if !segment.isSealed() {
			count++
		}
	}
	return count
}

// Sync makes every block stored so far durable, and finishes the pending salvage, pruning and sealing.
func (h *History) Sync() error {
	h.maintenanceMutex.Lock()
	defer h.maintenanceMutex.Unlock()
	if failure := h.syncFailed.Load(); failure != nil {
		return *failure
	}
	err := h.maintainSegments()
	if errors.Is(err, fs.ErrNotExist) && !errors.Is(err, storage.ErrSyncFailed) { // A file was deleted since the last CheckFiles.
		if err = h.unlistDeletedLocked(); err == nil {
			err = h.maintainSegments()
		}
	}
	if errors.Is(err, storage.ErrSyncFailed) {
		h.syncFailed.Store(&err)
	}
	return err
}

func (h *History) maintainSegments() error {
	// A list must precede the pruning of its blocks. Peers can replace one that a full disk refused.
	if err := h.maintainLists(); errors.Is(err, storage.ErrSyncFailed) {
		return err
	}
	defer h.dropOldPages()
	h.detectReplacedFiles()
	// Pruning comes next, since it needs no space and frees some.
	return errors.Join(h.pruneSegments(h.prunableRanges), h.salvageDamaged(), h.syncHeights(), h.releaseOldDescriptors())
}

// dropOldPages frees about as many pages after each sync as were written before it, so that the next blocks reuse
// them. A virtual machine pays ten times as much for a page that has been free for long. An archive reads its old blocks.
func (h *History) dropOldPages() {
	keptBytes := int64(cachedBytes)
	for _, segment := range slices.Backward(*h.localSegments.Load()) {
		_, length := segment.getExtent()
		if end := min(length-keptBytes, segment.syncedLength.Load()); end > segment.droppedLength && !h.isArchive.Load() {
			segment.file.DropCache(end)
			segment.droppedLength = end
		}
		keptBytes = max(0, keptBytes-length)
	}
}

// releaseOldDescriptors closes the files of the sealed segments below the newest maxOpenSegments.
func (h *History) releaseOldDescriptors() (err error) {
	segments := *h.localSegments.Load()
	for _, segment := range segments[:max(0, len(segments)-maxOpenSegments)] {
		if segment.isSealed() && segment.damage.Load() == nil {
			err = errors.Join(err, segment.file.releaseDescriptor())
		}
	}
	return err
}

// UnlistDeleted unlists the segments whose files are gone, and schedules the salvage of those that were truncated or replaced.
// So ListSyncedRanges says what a restart would find by the files' paths, whatever a descriptor can still read.
func (h *History) UnlistDeleted() error {
	h.maintenanceMutex.Lock()
	defer h.maintenanceMutex.Unlock()
	h.detectReplacedFiles()
	return h.unlistDeletedLocked()
}

// detectReplacedFiles treats a replaced file as damaged. Its salvage copies the blocks from the descriptor.
func (h *History) detectReplacedFiles() {
	for _, segment := range *h.localSegments.Load() {
		if segment.damage.Load() == nil && segment.file.isReplaced() {
			h.scheduleSalvage(segment, &storage.DamageError{Path: segment.getPath(), Reason: "the file was replaced while the node ran"})
		}
	}
}

func (h *History) scheduleSalvage(damaged *segment, damage *storage.DamageError) {
	damaged.damage.CompareAndSwap(nil, damage)
	h.RequestMaintenance()
}

func (h *History) unlistDeletedLocked() error {
	segments := h.listSegments()
	minSizes := make([]int64, len(segments))
	for index, segment := range segments {
		minSizes[index] = segment.getWrittenSize()
	}
	entries, err := h.files.ListFiles(h.directory)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	} else if err != nil {
		return storage.NewFileRemovedError(h.directory)
	}
	for index, segment := range segments {
		entryIndex, isFound := slices.BinarySearchFunc(entries, filepath.Base(segment.getPath()), func(entry vfs.Entry, name string) int { return strings.Compare(entry.Name, name) })
		if !isFound {
			err = errors.Join(err, h.replaceSegment(segment))
		} else if size := entries[entryIndex].Size; size < minSizes[index] {
			h.scheduleSalvage(segment, &storage.DamageError{Path: segment.getPath(), Offset: size, Reason: fmt.Sprintf("the file has %d bytes, expected %d", size, minSizes[index])})
		} else {
			_ = h.classifyReadError(segment, segment.probeNewFrames()) // The next call repeats the probe after any other error.
		}
	}
	return err
}

// getHeadroom returns how much Append can write before it requests maintenance again.
func (h *History) getHeadroom() int64 { return min(h.segmentBytes, 2*meanSyncIntervalBytes) }

// syncHeights calls syncSegments, and adds the heights that were stored before it to ListSyncedRanges.
func (h *History) syncHeights() error {
	h.writeMutex.Lock()
	covered := *h.unsynced.Load()
	h.writeMutex.Unlock()
	if err := h.syncSegments(); err != nil {
		return err
	}
	h.writeMutex.Lock()
	defer h.writeMutex.Unlock()
	h.unsynced.Store(new(interval.Subtract(*h.unsynced.Load(), covered)))
	return nil
}

// syncSegments syncs the unsealed segments, and seals the finished ones.
func (h *History) syncSegments() (err error) {
	for _, segment := range *h.localSegments.Load() {
		if segment.isSealed() || segment.getSuffix() == damagedSuffix {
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
		frame.MarkSynced(synced.file, frame.Position{FileNumber: synced.startHeight, Offset: length})
	}
}

// GetFailure returns the error of a failed fsync, or nil.
func (h *History) GetFailure() error {
	if failure := h.syncFailed.Load(); failure != nil {
		return *failure
	}
	return nil
}

// Close stops the maintenance, and syncs and closes the segments.
func (h *History) Close() error {
	close(h.stop)
	h.maintainer.Wait()
	return errors.Join(h.Sync(), h.closeFiles())
}

func (h *History) closeFiles() error {
	if h.stores.cancel != nil {
		h.stores.cancel()
	}
	_ = h.closeIndex() // Each run was durable when it was added.
	err := h.storeCache.closeFile()
	for _, segment := range h.listSegments() {
		err = errors.Join(err, segment.file.Close())
	}
	return err
}
