// Package history stores accepted blocks and their outcomes in indexed segments. What Sync acknowledges
// survives a power loss. All methods but Close are safe for concurrent use.
package history

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"sort"
	"sync"
	"sync/atomic"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/chain/ancestry"
	"rowena.example/snownet/internal/platform/collections"
	"rowena.example/snownet/internal/platform/interval"
	"rowena.example/snownet/internal/platform/vfs"
	"rowena.example/snownet/internal/storage"
	"rowena.example/snownet/internal/storage/frame"
	"rowena.example/snownet/internal/storage/quarantine"
	"rowena.example/snownet/internal/storage/snapshot"
)

// History holds accepted blocks with their outcomes, and finds the use of a nonce among them.
// It may have gaps: below a snapshot from peers, or where a block was damaged. From SetAccumulator on,
// a stored block counts as missing until it is a proven ancestor of the node's head.
//
// A read returns ErrNotStored for what this node lacks. It returns a *DamageError at most until
// the segment is salvaged, which happens by itself and leaves a gap of the damaged blocks for Backfill.
type History struct {
	lookupCache    blockCache
	accountSets    collections.GenerationalMap[storedBlockKey, []uint32]
	lists          idLists
	indexing       indexState
	stores         storeSet
	storeCache     storeCache
	downloadBudget downloadBudget
	tiering        tieringState
	accumulator    atomic.Pointer[ancestry.Accumulator]
	generation     atomic.Uint32
	files          vfs.FileSystem
	directory      string
	snapshots      *snapshot.Directory
	quarantine     *quarantine.Directory
	retentionBytes int64
	segmentBytes   int64
	isArchive      atomic.Bool
	isStaged       bool
	// prunedHeight is the greatest height pruned since Open, or below Options.MinBackfillHeight.
	// Backfill stops above it.
	prunedHeight atomic.Uint64

	// unsynced holds the backfilled heights that no Sync has covered. It changes under writeMutex.
	unsynced atomic.Pointer[[]interval.Range]

	// quarantinedFiles is what BackfillFromQuarantine keeps between its calls, by path.
	quarantinedFiles map[string]*quarantinedFile

	receiverKeyFlag storage.ReceiverKeyFlag

	appendedBytes atomic.Int64
	// version1Height is the greatest height at which a version-1 block has been stored, and confirmed
	// holds the ranges of ConfirmOutcomes.
	version1Height atomic.Uint64
	confirmed      atomic.Pointer[[]interval.Range]

	// segments is sorted by height. Writers replace the slice, so readers take no lock.
	// localSegments and stubs divide it by isStub.
	segments, localSegments, stubs atomic.Pointer[[]*segment]

	// writeMutex guards changes of segments, appends, and the fields below.
	writeMutex sync.Mutex
	writable   map[direction]*segment
	buffer     []byte
	// lastID and lastHeight name the block stored last, which saves reading it back.
	lastID     chain.Hash
	lastHeight uint64
	// bytesUntilSync counts down to the next background sync.
	bytesUntilSync int64

	// maintenanceMutex serializes syncing, sealing and removal. Take it before writeMutex.
	maintenanceMutex sync.Mutex
	// prunableRanges holds the heights that maintenance may prune.
	prunableRanges []interval.Range
	// listedHeight is the height up to which maintainLists has run.
	listedHeight     uint64
	hasUnsyncedNames bool
	syncFailed       atomic.Pointer[error]
	wake, stop       chan struct{}
	maintainer       sync.WaitGroup
}

func (h *History) listSegments() []*segment { return *h.segments.Load() }

// findSegment returns the segment that holds a proven block at height, or nil. It prefers one that is no stub.
func (h *History) findSegment(height uint64) *segment {
	if local := searchSegments(*h.localSegments.Load(), height); local != nil {
		return local
	}
	return searchSegments(*h.stubs.Load(), height)
}

func searchSegments(segments []*segment, height uint64) *segment {
	index := sort.Search(len(segments), func(i int) bool { return segments[i].getRange().Last >= height })
	if index < len(segments) && segments[index].getServedRange().Contains(height) {
		return segments[index]
	}
	// Segments that were copied from another directory may overlap, and the search can then miss.
	if index = slices.IndexFunc(segments, func(s *segment) bool { return s.getServedRange().Contains(height) }); index >= 0 {
		return segments[index]
	}
	return nil
}

// HoldsHeight reports whether the block at height is stored.
func (h *History) HoldsHeight(height uint64) bool { return h.findSegment(height) != nil }

// ListRanges returns the stored heights as maximal ranges, in ascending order.
func (h *History) ListRanges() []interval.Range {
	return mergeRanges(h.listSegments(), (*segment).getServedRange)
}

// mergeRanges returns the union of the results of getHeights, of which some may be empty.
func mergeRanges(segments []*segment, getHeights func(*segment) interval.Range) (ranges []interval.Range) {
	for _, segment := range segments {
		if heights, last := getHeights(segment), len(ranges)-1; heights.Last < heights.First {
			continue
		} else if last >= 0 && ranges[last].Last+1 == heights.First {
			ranges[last].Last = heights.Last
		} else {
			ranges = append(ranges, heights)
		}
	}
	return interval.Merge(ranges)
}

// ListSyncedRanges returns the stored heights that survive a power loss, in ascending order: the appended ones,
// which the log can replay, the backfilled ones that a Sync has covered, and those of the proven stubs.
// A segment that awaits its salvage has none.
func (h *History) ListSyncedRanges() []interval.Range {
	// A height is unsynced before it is stored, so this read comes first.
	stored := mergeRanges(h.listSegments(), func(s *segment) interval.Range {
		if s.damage.Load() != nil {
			return interval.Range{First: 1}
		}
		return s.getServedRange()
	})
	return interval.Subtract(stored, interval.Merge(*h.unsynced.Load(), h.listUnprovenStubRanges()))
}

// GetNewestRange returns the last of ListRanges, or the zero Range if the history is empty.
func (h *History) GetNewestRange() interval.Range {
	if ranges := h.ListRanges(); len(ranges) > 0 {
		return ranges[len(ranges)-1]
	}
	return interval.Range{}
}

// readAtHeight calls read with the segment and the ordinal of height.
func readAtHeight[T any](h *History, height uint64, read func(*segment, int) (T, error)) (value T, err error) {
	err = storage.ErrNotStored
	if segment := h.findSegment(height); segment != nil {
		value, err = read(segment, segment.getOrdinal(height))
		// A stub may have replaced the segment during the read.
		if err = h.classifyReadError(segment, err); errors.Is(err, storage.ErrNotStored) && !segment.isStub() && h.IsOnlyInStores(height) {
			return readAtHeight(h, height, read)
		}
	}
	if err != nil {
		err = fmt.Errorf("block at height %d: %w", height, err)
	}
	return value, err
}

// classifyReadError schedules the salvage of a damaged segment, and turns the error of a segment
// that was pruned during the read into ErrNotStored. A salvaged one keeps its *DamageError, since its
// blocks may still be stored. A deleted file is a *DamageError for as long as ListRanges has its heights.
func (h *History) classifyReadError(segment *segment, err error) error {
	if damage, ok := errors.AsType[*storage.DamageError](err); ok {
		h.scheduleSalvage(segment, damage)
	}
	if errors.Is(err, fs.ErrClosed) {
		if damage := segment.damage.Load(); damage != nil {
			return damage
		}
		if errors.Is(err, fs.ErrNotExist) {
			return &storage.DamageError{Path: segment.getPath(), Offset: 0, Reason: "the file was deleted"}
		}
		return storage.ErrNotStored
	}
	return err
}

// ReadBlock returns the accepted block at height.
func (h *History) ReadBlock(height uint64) (chain.ExecutedBlock, error) {
	return readAtHeight(h, height, h.readWholeBlock)
}

// ReadHeader returns the header and the ID of the accepted block at height.
func (h *History) ReadHeader(height uint64) (chain.Header, chain.Hash, error) {
	return h.readSegmentHeader(h.findSegment(height), height)
}

// ReadStoredHeader is ReadHeader for a block that may be withheld.
func (h *History) ReadStoredHeader(height uint64) (chain.Header, chain.Hash, error) {
	holder := h.findSegment(height)
	for _, stored := range h.listSegments() {
		if holder == nil && stored.getRange().Contains(height) {
			holder = stored
		}
	}
	return h.readSegmentHeader(holder, height)
}

// readSegmentHeader returns ErrNotStored if holder is nil.
func (h *History) readSegmentHeader(holder *segment, height uint64) (chain.Header, chain.Hash, error) {
	payload, err := []byte(nil), storage.ErrNotStored
	if holder != nil {
		buffer := payloadBuffers.Get().(*[]byte)
		defer payloadBuffers.Put(buffer)
		payload, err = holder.appendPayload((*buffer)[:0], holder.getOrdinal(height))
		*buffer, err = payload, h.classifyReadError(holder, err)
	}
	if err != nil {
		return chain.Header{}, chain.Hash{}, fmt.Errorf("block at height %d: %w", height, err)
	}
	return decodePayloadHeader(payload)
}

// ReadHeaders returns the headers of consecutive blocks. It reads only the last block whole. Of each
// other it reads the header, which the hash in its child checks.
func (h *History) ReadHeaders(heights interval.Range) ([]chain.Header, error) {
	headers := make([]chain.Header, heights.Last-heights.First+1)
	for index := range slices.Backward(headers) {
		height := heights.First + uint64(index)
		var id chain.Hash
		if holder := h.findSegment(height); holder != nil && height < heights.Last {
			headers[index], id = holder.readUncheckedHeader(holder.getOrdinal(height))
		}
		if id.IsZero() || id != headers[index+1].Parent {
			var err error
			if headers[index], _, err = h.ReadHeader(height); err != nil {
				return nil, err
			}
		}
	}
	return headers, nil
}

var errReplyFull = errors.New("the block would exceed maxBytes")

// ReadEncoded returns the blocks from height from to height to, for DecodeBlocks, in buffer as far as
// they fit. They descend if to is below from. It stops early at a gap or before it would exceed
// maxBytes, but returns at least the block at from, or an error.
func (h *History) ReadEncoded(buffer []byte, from, to uint64, maxBytes int) ([]byte, error) {
	encoded := buffer[:0]
	for height, step := from, uint64(cmp.Compare(to, from)); ; height += step {
		extended, err := readAtHeight(h, height, func(segment *segment, ordinal int) ([]byte, error) {
			if height != from && len(encoded)+segment.getPayloadSize(ordinal) > maxBytes {
				return nil, errReplyFull
			}
			return h.appendBlockPayload(encoded, segment, ordinal, cmp.Compare(to, height))
		})
		if err != nil && height == from {
			return nil, err
		} else if err != nil {
			return encoded, nil // The caller's next call starts at height, and gets any error.
		}
		if encoded = extended; height == to {
			return encoded, nil
		}
	}
}

// FindNonceUse returns the transfer that used a nonce. ErrNotStored means only that no block of ListSearchableRanges
// used it: the ledger knows whether any block did. It costs one 64-byte read for each segment that the index lacks,
// one seek in the index, and one block read unless that is cached.
func (h *History) FindNonceUse(key chain.NonceKey) (chain.NonceUse, error) {
	return h.findNonceUse(key, true)
}

// findNonceUse returns ErrOnlyInStores for a block of a stub, unless readsStores.
func (h *History) findNonceUse(key chain.NonceKey, readsStores bool) (chain.NonceUse, error) {
	result, current := storage.ErrNotStored, h.getIndex()
	var indexed []interval.Range
	if current != nil {
		indexed = current.ListRanges()
	}
	searchSegments := func(isIndexed bool) (use chain.NonceUse, isFound bool) {
		for _, segment := range slices.Backward(*h.localSegments.Load()) {
			if proven := segment.getProvenRange(); proven.Last < proven.First || containsRange(indexed, proven) != isIndexed {
				continue
			}
			use, isFound, err := h.findUseInSegment(segment, key)
			if isFound && segment.getProvenRange().Contains(use.Height) {
				return use, true
			}
			// A segment that was pruned meanwhile must not replace the error of an unreadable one.
			if err = h.classifyReadError(segment, err); err != nil && !errors.Is(err, storage.ErrNotStored) {
				result = err
			}
		}
		return chain.NonceUse{}, false
	}
	if use, isFound := searchSegments(false); isFound {
		return use, nil
	} else if current == nil {
		return use, result
	}
	use, err := h.findIndexedUse(current, key, readsStores)
	if errors.Is(err, storage.ErrNotStored) {
		return use, result
	} else if err != nil && current.GetFailure() != nil {
		if use, isFound := searchSegments(true); isFound {
			return use, nil
		}
	}
	return use, err
}

func (h *History) findUseInSegment(holder *segment, key chain.NonceKey) (use chain.NonceUse, isFound bool, err error) {
	ordinals, err := holder.findOrdinals(key)
	for _, ordinal := range ordinals {
		if use, isFound, err := h.findUseInBlock(holder, ordinal, key); isFound || err != nil {
			return use, isFound, err
		}
	}
	return use, false, err
}

// Append stores a durably accepted block without a sync, since the log can replay it. A block
// that is already stored is skipped, and one that contradicts the history is ErrForked or, if the
// stored one is checked, ErrOutcomesDiffer. After an error that IsDiskFull, append the same block again.
func (h *History) Append(block chain.ExecutedBlock) error {
	if err := h.proveAppended(block.Block); err != nil {
		return err
	}
	return h.storeBlock(block, ascending, maxUnsealedSegments)
}

// BackfillFrom stores older blocks in descending order, as ReadEncoded returns them. The first must have the ID
// acceptedID, which the caller has proven, and each further one must be the parent of the one before. The outcomes
// are taken on trust. It syncs the blocks, since the log cannot replay them.
func (h *History) BackfillFrom(acceptedID chain.Hash, blocks []chain.ExecutedBlock) error {
	for _, block := range blocks {
		if block.ID != acceptedID {
			return fmt.Errorf("%w: got block %s at height %d, expected %s", storage.ErrForked, block.ID, block.Height, acceptedID)
		}
		acceptedID = block.Parent
	}
	return h.storeAncestors(blocks)
}

// storeAncestors durably stores blocks, which are proven and descend.
func (h *History) storeAncestors(blocks []chain.ExecutedBlock) error {
	known := ancestorIDs{}
	for _, block := range blocks {
		known[block.Height], known[block.Height-1] = block.ID, block.Parent
	}
	if err := h.proveWith(known); err != nil {
		return err
	}
	for _, block := range blocks {
		// The lower limit makes a fast backfill wait for the disk before Append has to.
		if err := h.storeBlock(block, descending, maxUnsealedSegments/2); err != nil {
			return err
		}
	}
	return h.Sync()
}

// ListBackfillRanges returns the gaps below the highest stored block, newest first, as far as the
// retention limit has room for them. Each is filled from its Last height downwards.
// An archive omits the heights that UpdateStores may adopt.
func (h *History) ListBackfillRanges() (gaps []interval.Range) {
	ranges := h.ListRanges()
	if adoptable := h.tiering.adoptable.Load(); adoptable != nil && h.IsArchive() {
		ranges = interval.Merge(ranges, *adoptable)
	}
	ranges = append([]interval.Range{{}}, ranges...)
	for index := len(ranges) - 1; index > 0; index-- {
		gap := interval.Range{First: ranges[index-1].Last + 1, Last: ranges[index].First - 1}
		if !h.isArchive.Load() {
			gap.First = max(gap.First, h.prunedHeight.Load()+1)
			// The last quarter is left empty, so that pruning does not remove what backfill just stored.
			if h.sumSizesAbove(gap.Last) >= h.retentionBytes/4*3 && gap.Last <= h.getPruneLimit() {
				break
			}
		}
		if gap.First <= gap.Last {
			gaps = append(gaps, gap)
		}
	}
	return gaps
}

// getPruneLimit returns the greatest height that may be pruned, whatever the retention limit is.
func (h *History) getPruneLimit() uint64 {
	if h.isStaged {
		return h.GetNewestRange().Last
	}
	return h.snapshots.FindCommittedHeight(h.GetNewestRange().Last)
}

func (h *History) sumSizesAbove(height uint64) (size int64) {
	for _, segment := range h.listSegments() {
		if segment.startHeight > height {
			size += segment.getSize()
		}
	}
	return size
}

// SumBlockBytesAbove returns the size of the stored blocks above height. A block counts once for each segment that has it.
func (h *History) SumBlockBytesAbove(height uint64) (size int64) {
	for _, segment := range h.listSegments() {
		if heights := segment.getRange(); heights.Last > height {
			size += segment.sumBlockBytes(segment.getOrdinal(max(heights.First, height+1)), segment.getOrdinal(heights.Last))
		}
	}
	return size
}

// SumBackfilledBytes returns the size of the blocks in the segments that backfills have written.
func (h *History) SumBackfilledBytes() (size int64) {
	for _, segment := range h.listSegments() {
		if segment.direction == descending {
			_, length := segment.getExtent()
			size += length
		}
	}
	return size
}

// SetArchive switches between keeping all history and keeping Options.RetentionBytes of it.
func (h *History) SetArchive(isArchive bool) { h.isArchive.Store(isArchive) }

// GetAppendedBytes returns the space, index included, that Append has used since Open. While UpdateStores
// can drop segments, it counts only what stays of them.
func (h *History) GetAppendedBytes() int64 { return h.appendedBytes.Load() }

// IsArchive reports whether all history is kept.
func (h *History) IsArchive() bool { return h.isArchive.Load() }

// errNameTaken means that the file of a new segment needs the name of one that the next Sync quarantines.
var errNameTaken = errors.New("a segment of another chain starts at the same height")

func (h *History) storeBlock(block chain.ExecutedBlock, order direction, unsealedLimit int) error {
	if err := validateOutcomes(block); err != nil {
		return err
	}
	if h.syncFailed.Load() == nil && h.countUnsealed() < unsealedLimit {
		if err := h.writeBlock(block, order); !errors.Is(err, errNameTaken) {
			return err
		}
	}
	if err := h.Sync(); err != nil {
		return err
	}
	return h.writeBlock(block, order)
}

func (h *History) writeBlock(block chain.ExecutedBlock, order direction) (err error) {
	h.writeMutex.Lock()
	defer h.writeMutex.Unlock()
	h.buffer = appendExecuted(frame.Begin(h.buffer), block)
	if holder := h.findSegment(block.Height); holder != nil && holder.isStub() {
		return h.checkBlockID(block.Height, block.ID) // The header commits to the outcomes.
	} else if holder != nil {
		if holder.hasFrame(holder.getOrdinal(block.Height), h.buffer) {
			return nil
		}
		if stored, err := h.ReadBlock(block.Height); err == nil && stored.ID == block.ID && !slices.Equal(stored.Outcomes, block.Outcomes) &&
			h.isChecked(block.Height, *h.confirmed.Load()) {
			return storage.ErrOutcomesDiffer
		}
		return h.checkBlockID(block.Height, block.ID)
	}
	if block.Height != h.lastHeight+1 || block.Parent != h.lastID {
		if err := h.checkBlockID(block.Height-1, block.Parent); err != nil {
			return err
		}
	}
	if !block.HasResult() {
		if err := h.noteVersion1Block(block.Height, order); err != nil {
			return err
		}
	}
	if err := h.flagReceiverKeys(block); err != nil {
		h.RequestMaintenance() // Pruning may free space.
		return err
	}
	unsynced := h.unsynced.Load()
	if order == descending {
		h.unsynced.Store(new(interval.Merge(*unsynced, []interval.Range{{First: block.Height, Last: block.Height}})))
	}
	if current := h.writable[order]; current != nil && current.canAppend(block.Block) {
		err = current.appendBlock(block, h.buffer)
	} else {
		err = h.startSegment(block, order)
	}
	if err != nil {
		h.unsynced.Store(unsynced)
		h.RequestMaintenance() // Pruning may free space.
		return err
	}
	h.countStoredBlock(block, order, len(h.buffer))
	return nil
}

// flagReceiverKeys must precede the write of block, which may have passed through no log.
func (h *History) flagReceiverKeys(block chain.ExecutedBlock) error {
	return h.receiverKeyFlag.WriteIfNeeded(h.files, h.directory, block.HasReceiverKey)
}

// countStoredBlock updates the counters for block, which was written as a frame of frameSize bytes.
func (h *History) countStoredBlock(block chain.ExecutedBlock, order direction, frameSize int) {
	h.lastID, h.lastHeight = block.ID, block.Height
	if h.bytesUntilSync -= int64(frameSize); h.bytesUntilSync < 0 {
		h.bytesUntilSync = drawSyncInterval()
		h.RequestMaintenance()
	}
	if order == ascending {
		size := frameSize + len(block.Transfers)*bucketSize/meanBucketLoad
		if h.tiering.dropsSegments.Load() {
			size = len(block.Transfers) * TieredBytesPerTransfer
		}
		h.appendedBytes.Add(int64(size))
	}
}

// checkBlockID returns ErrForked if another block than expected is readable at height.
func (h *History) checkBlockID(height uint64, expected chain.Hash) error {
	if _, id, err := h.ReadHeader(height); err == nil && id != expected {
		return fmt.Errorf("%w: height %d holds %s, not %s", storage.ErrForked, height, id, expected)
	}
	return nil
}

// startSegment writes block, whose encoding is in h.buffer, to a new segment.
func (h *History) startSegment(block chain.ExecutedBlock, order direction) error {
	if refuted := h.findSegmentByName(block.Height, order); refuted != nil {
		refuted.damage.Store(&storage.DamageError{Path: refuted.getPath(), Reason: fmt.Sprintf("block %d belongs to another chain than the node's head", block.Height)})
		return errNameTaken
	}
	created, err := h.createSegment(block.Height, order, max(h.segmentBytes, int64(len(h.buffer))))
	if err != nil {
		return err
	}
	if err := created.appendBlock(block, h.buffer); err != nil {
		return errors.Join(err, created.file.Close(), h.files.Remove(created.getPath()))
	}
	h.addSegment(created)
	h.RequestMaintenance()
	return nil
}

// findSegmentByName returns the listed segment whose file has, or will have, the name of a new one, or nil.
func (h *History) findSegmentByName(startHeight uint64, order direction) *segment {
	for _, stored := range *h.localSegments.Load() {
		if stored.startHeight == startHeight && stored.direction == order && stored.getSuffix() != damagedSuffix {
			return stored
		}
	}
	return nil
}

// createSegment returns an empty segment that is not listed yet.
func (h *History) createSegment(startHeight uint64, order direction, capacityBytes int64) (created *segment, err error) {
	created = &segment{directory: h.directory, startHeight: startHeight, direction: order}
	created.suffix.Store(openSuffix)
	if err := created.openFile(h.files, vfs.Create); err != nil {
		return nil, err
	}
	created.initializeIndex(capacityBytes)
	return created, nil
}

// addSegment lists a segment. An unsealed one finishes and replaces the writable one of its direction.
func (h *History) addSegment(added *segment) {
	if !added.isSealed() {
		if previous := h.writable[added.direction]; previous != nil {
			previous.isFinished.Store(true)
		}
		h.writable[added.direction] = added
	}
	h.storeSegments(append(slices.Clone(h.listSegments()), added))
}

func (h *History) storeSegments(segments []*segment) {
	slices.SortFunc(segments, func(a, b *segment) int { return cmp.Compare(a.startHeight, b.startHeight) })
	// A reader looks at the stubs last, and a block moves only to them.
	h.stubs.Store(new(slices.DeleteFunc(slices.Clone(segments), func(s *segment) bool { return !s.isStub() })))
	h.localSegments.Store(new(slices.DeleteFunc(slices.Clone(segments), (*segment).isStub)))
	h.segments.Store(&segments)
}
