package history

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"sync/atomic"
	"syscall"
	"time"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/chain/ancestry"
	"rowena.example/snownet/internal/chain/wire"
	"rowena.example/snownet/internal/platform/clock"
	"rowena.example/snownet/internal/platform/interval"
	"rowena.example/snownet/internal/storage"
	"rowena.example/snownet/internal/storage/index"
)

const (
	// A run of the index ends after maxRunBytes, which are 280,000 transfers, or after maxRunBlocks. A statement scans the blocks above the last run.
	maxRunBytes            = 24 << 20
	maxRunBlocks           = 2048
	stagedRunFactor        = 16
	compactionPollInterval = 20 * time.Millisecond
	// minFreeIndexBytes is the free space below which the index does not grow, so that it leaves the disk to the log.
	minFreeIndexBytes = 256 << 20
	// minFreeTieredIndexBytes replaces it while the stores accept objects, since each run then lets larger segments go.
	minFreeTieredIndexBytes = 32 << 20
	// An index has a bad sector if I/O errors recur for unreadableIndexTimeout, each within unreadableIndexWindow of the last.
	unreadableIndexTimeout, unreadableIndexWindow = time.Minute, time.Hour
)

// indexState is the index of an archive. Only UpdateIndex changes it.
type indexState struct {
	directory string
	// opened is nil until the first UpdateIndex of an archive, and after a failure.
	opened *index.Index
	// proven is opened, once its blocks are proven.
	proven atomic.Pointer[provenIndex]
	run    index.Run
	// firstUnreadableAt and lastUnreadableAt bound the latest series of I/O errors.
	firstUnreadableAt, lastUnreadableAt time.Time
}

// provenIndex is an index whose blocks were ancestors of the head in one generation.
type provenIndex struct {
	*index.Index
	generation uint32
}

// getIndex returns nil unless the History has an index of its present chain.
func (h *History) getIndex() *index.Index {
	if proven := h.indexing.proven.Load(); proven != nil && proven.generation == h.GetGeneration() {
		return proven.Index
	}
	return nil
}

// ListIndexedRanges returns the heights that the index covers, in ascending order.
func (h *History) ListIndexedRanges() []interval.Range {
	if current := h.getIndex(); current != nil {
		return current.ListRanges()
	}
	return nil
}

// OpenIndex makes the index of an archive usable, and deletes one that is damaged, of another chain or no longer needed.
// It must not run concurrently with itself or with UpdateIndex.
func (h *History) OpenIndex() (err error) {
	state, generation := &h.indexing, h.GetGeneration()
	if !h.IsArchive() && len(*h.stubs.Load()) == 0 {
		if state.opened == nil {
			return nil
		}
		state.run = index.Run{}
		return h.deleteIndex()
	}
	if state.opened != nil {
		if failure := state.opened.GetFailure(); failure != nil {
			return h.handleIndexFailure(failure)
		}
	}
	accumulator := h.GetAccumulator()
	if accumulator == nil || h.getIndex() != nil {
		return nil
	}
	if state.opened == nil {
		if state.opened, err = index.Open(h.files, state.directory); err != nil {
			return h.handleIndexFailure(err)
		}
	}
	for _, covered := range state.opened.ListCoverage() {
		switch verdict := h.CheckHead(covered.Head); {
		case h.GetGeneration() != generation || verdict == ancestry.Unknown && covered.Last > accumulator.GetHead().Height:
			return nil // The replay of the log or a catch-up will decide it.
		case verdict != ancestry.Ancestor:
			return errors.Join(fmt.Errorf("the index has block %d (%s), which is no proven ancestor of the head", covered.Last, covered.Head.BlockID), h.deleteIndex())
		}
	}
	state.proven.Store(&provenIndex{state.opened, generation})
	return nil
}

// handleIndexFailure closes the index, and deletes it only if its contents are at fault, since a rebuild may have to download
// the whole history. A system call's error says nothing about them, unless a file is missing or stays unreadable.
func (h *History) handleIndexFailure(failure error) error {
	state := &h.indexing
	_, isSystemError := errors.AsType[syscall.Errno](failure)
	isDamaged := !isSystemError || errors.Is(failure, fs.ErrNotExist)
	if storage.IsUnreadable(failure) {
		if time.Since(state.lastUnreadableAt) > unreadableIndexWindow {
			state.firstUnreadableAt = time.Now()
		}
		state.lastUnreadableAt, isDamaged = time.Now(), time.Since(state.firstUnreadableAt) >= unreadableIndexTimeout
	}
	if isDamaged {
		return errors.Join(failure, h.deleteIndex())
	}
	return errors.Join(failure, h.closeIndex())
}

func (h *History) closeIndex() (err error) {
	if h.indexing.proven.Store(nil); h.indexing.opened != nil {
		err, h.indexing.opened = h.indexing.opened.Close(), nil
	}
	return err
}

func (h *History) deleteIndex() error {
	_ = h.closeIndex() // Its files are deleted next.
	h.indexing.lastUnreadableAt = time.Time{}
	return index.Delete(h.files, h.indexing.directory)
}

// UpdateIndex calls OpenIndex, adds one run if that is due, and reports whether more may be. Newer blocks come first.
func (h *History) UpdateIndex(ctx context.Context) (hasMore bool, err error) {
	if err := h.OpenIndex(); err != nil {
		return false, err
	}
	current := h.getIndex()
	if current == nil {
		return false, nil
	}
	heights, isDue := h.planRun(current.ListRanges())
	if !isDue {
		return false, nil
	} else if current.IsBusy() {
		return clock.Sleep(ctx, compactionPollInterval), nil
	}
	minFreeBytes := int64(minFreeIndexBytes)
	if h.tiering.dropsSegments.Load() {
		minFreeBytes = minFreeTieredIndexBytes
	}
	if freeBytes, err := h.files.GetFreeBytes(h.indexing.directory); err == nil && freeBytes < minFreeBytes {
		return false, fmt.Errorf("the index waits for %d MiB of free space in %s", minFreeBytes>>20, h.indexing.directory)
	}
	run := &h.indexing.run
	run.Reset()
	var payload []byte
	var pacer index.Pacer
	for height := heights.First; height <= heights.Last && err == nil; height++ {
		if payload, err = h.appendCheckedPayload(payload[:0], height, 1); err == nil {
			err = errors.Join(addToRun(run, payload), ctx.Err())
		}
		pacer.Yield()
	}
	if err != nil || h.getIndex() != current {
		return false, err
	}
	err = current.AddRun(run)
	return err == nil, err
}

func addToRun(run *index.Run, payload []byte) error {
	header, id, err := decodePayloadHeader(payload)
	if err != nil {
		return err
	}
	run.BeginBlock(ancestry.Head{Height: header.Height, BlockID: id, Epoch: header.Epoch})
	_, err = scanPayload(payload, func(_ int, use chain.NonceUse) bool {
		use.Payment.To = use.GetReceiver()
		run.AddTransfer(use.Payment, use.Outcome)
		return true
	})
	return err
}

// planRun returns the start of the highest range of checked heights outside indexed. The newest heights wait until they fill a run,
// unless they have a stub, which only the index makes searchable. A staged History, which has no validator's memory limit, adds a backlog
// in longer runs, since those need fewer compactions.
func (h *History) planRun(indexed []interval.Range) (heights interval.Range, isDue bool) {
	newestHeight, runBytes, factor := h.GetNewestRange().Last, min(maxRunBytes, h.segmentBytes), 1
	if h.isStaged {
		factor = stagedRunFactor
	}
	for _, missing := range slices.Backward(interval.Subtract(h.ListCheckedRanges(), indexed)) {
		var size int64
		heights = interval.Range{First: missing.First, Last: missing.First - 1}
		for heights.Last < missing.Last && size < int64(factor)*runBytes && heights.Last+1-heights.First < uint64(factor)*maxRunBlocks {
			heights.Last++
			size += h.sumPayloadSizes(interval.Range{First: heights.Last, Last: heights.Last})
		}
		hasStub := len(interval.Intersect([]interval.Range{heights}, h.ListStubRanges())) > 0
		if size >= runBytes || heights.Last+1-heights.First >= maxRunBlocks || heights.Last < newestHeight || hasStub {
			return heights, true
		}
	}
	return interval.Range{}, false
}

// sumPayloadSizes returns the encoded size of the stored blocks at heights.
func (h *History) sumPayloadSizes(heights interval.Range) (size int64) {
	for height := heights.First; height <= heights.Last; height++ {
		if holder := h.findSegment(height); holder != nil {
			size += int64(holder.getPayloadSize(holder.getOrdinal(height)))
		}
	}
	return size
}

// appendCheckedPayload is ReadCheckedBlock without the decoding. step is that of appendBlockPayload.
func (h *History) appendCheckedPayload(buffer []byte, height uint64, step int) ([]byte, error) {
	confirmed := *h.confirmed.Load()
	extended, err := readAtHeight(h, height, func(holder *segment, ordinal int) ([]byte, error) {
		if err := holder.verifyLinks(); err != nil {
			return nil, err
		}
		return h.appendBlockPayload(buffer, holder, ordinal, step)
	})
	if err == nil && !h.isChecked(height, confirmed) {
		return nil, fmt.Errorf("block at height %d: %w", height, storage.ErrUnchecked)
	}
	return extended, err
}

// splitPayload returns the inputs of chain.ScanPayments in what appendExecuted wrote.
func splitPayload(payload []byte) (encodedBlock, outcomes []byte, err error) {
	reader := wire.NewReader(payload)
	encodedBlock = reader.ReadBytes(reader.ReadCount(1))
	outcomes = reader.ReadBytes(reader.ReadCount(1))
	return encodedBlock, outcomes, reader.Finish()
}

func scanPayload(payload []byte, visit func(index int, use chain.NonceUse) bool) (chain.Header, error) {
	encodedBlock, outcomes, err := splitPayload(payload)
	if err != nil {
		return chain.Header{}, err
	}
	return chain.ScanPayments(encodedBlock, outcomes, visit)
}

// ListSearchableRanges returns the heights in which FindCheckedNonceUse finds every use, in ascending order.
func (h *History) ListSearchableRanges() []interval.Range {
	if len(*h.stubs.Load()) == 0 {
		return h.ListCheckedRanges()
	}
	return interval.Intersect(h.ListCheckedRanges(), interval.Merge(h.listLocalRanges(), h.ListIndexedRanges()))
}

// findIndexedUse returns the use of key among the stored heights that current covers, or ErrNotStored.
func (h *History) findIndexedUse(current *index.Index, key chain.NonceKey, readsStores bool) (chain.NonceUse, error) {
	height, err := current.FindNonceHeight(key)
	if err != nil {
		return chain.NonceUse{}, err
	} else if height == 0 {
		return chain.NonceUse{}, storage.ErrNotStored
	}
	return readAtHeight(h, height, func(holder *segment, ordinal int) (use chain.NonceUse, err error) {
		if holder.isStub() && !h.isCached(holder, height) {
			if !readsStores {
				return use, storage.ErrOnlyInStores
			}
			release, err := h.downloadBudget.reserveBytes(holder.getPayloadSize(ordinal))
			if err != nil {
				return use, err
			}
			defer release()
		}
		use, isFound, err := h.findUseInBlock(holder, ordinal, key)
		if err == nil && !isFound {
			err = fmt.Errorf("the index has nonce %d of account %d at this height, but the block lacks it", key.Nonce, key.Account)
		}
		return use, err
	})
}

func (h *History) findUseInBlock(holder *segment, ordinal int, key chain.NonceKey) (use chain.NonceUse, isFound bool, err error) {
	err = h.visitCachedPayload(holder, ordinal, func(payload []byte) error {
		encodedBlock, outcomes, err := splitPayload(payload)
		if err == nil {
			use, isFound, err = chain.FindEncodedNonceUse(encodedBlock, outcomes, key)
		}
		if err != nil {
			at, _ := holder.locateFrame(ordinal)
			return &storage.DamageError{Path: holder.getPath(), Offset: at.Offset, Reason: err.Error()}
		}
		return nil
	})
	return use, isFound, err
}
