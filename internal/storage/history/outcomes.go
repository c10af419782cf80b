package history

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"path/filepath"
	"slices"
	"sort"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/chain/wire"
	"rowena.example/snownet/internal/platform/interval"
	"rowena.example/snownet/internal/platform/vfs"
	"rowena.example/snownet/internal/storage"
	"rowena.example/snownet/internal/storage/frame"
	"rowena.example/snownet/internal/storage/label"
)

// The header of a version-1 block does not commit to its outcomes, so a release with a wrong ledger may
// have stored wrong ones. Such a block is unchecked until ConfirmOutcomes. Every later block is checked.

// checkedFileName holds a frame with count(4), then first(8) last(8) for each confirmed range, and then
// the result of readOwner.
const checkedFileName = "checked"

// Corrections holds the right outcomes of blocks, by height.
type Corrections map[uint64][]chain.Outcome

// readOwner returns the genesis hash and the node name in the directory's label, or nil without a label.
func (h *History) readOwner() []byte {
	owner, err := label.Read(h.files, h.directory)
	if err != nil {
		return nil
	}
	return append(owner.GenesisHash[:], owner.NodeName...)
}

// loadConfirmed reads checkedFileName. A proof covers one node's copy of the outcomes, so another node's
// file confirms nothing. Nor does a damaged one, and the check is repeated.
func (h *History) loadConfirmed() error {
	h.confirmed.Store(new([]interval.Range))
	path := filepath.Join(h.directory, checkedFileName)
	file, err := h.files.Open(path, vfs.ReadOnly)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	payload, err := frame.Read(file, path, frame.Position{}, frame.Checked)
	if storage.IsDamage(err) {
		return file.Close()
	}
	reader := wire.NewReader(payload)
	ranges := make([]interval.Range, reader.ReadCount(16))
	for index := range ranges {
		ranges[index] = interval.Range{First: reader.ReadUint64(), Last: reader.ReadUint64()}
	}
	storedOwner, owner := reader.ReadRest(), h.readOwner()
	if err := errors.Join(cmp.Or(err, reader.Finish()), file.Close()); err != nil {
		return err
	}
	if bytes.Equal(storedOwner, owner) {
		h.confirmed.Store(&ranges)
	} else if len(storedOwner) == 0 { // The file is older than the label.
		return h.storeConfirmed(ranges)
	}
	return nil
}

// storeConfirmed replaces the confirmed ranges. The caller holds writeMutex.
func (h *History) storeConfirmed(ranges []interval.Range) error {
	payload := binary.BigEndian.AppendUint32(frame.Begin(nil), uint32(len(ranges)))
	for _, heights := range ranges {
		payload = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(payload, heights.First), heights.Last)
	}
	payload = append(payload, h.readOwner()...)
	err := vfs.WriteAtomically(h.files, filepath.Join(h.directory, checkedFileName), frame.Finish(payload, frame.Checked, frame.Position{}, 0))
	if err == nil {
		h.confirmed.Store(&ranges)
	}
	return err
}

// loadVersion1Height finds the highest stored version-1 block. It reads one block if there is none.
func (h *History) loadVersion1Height() (err error) {
	var version1Height uint64
	for _, stored := range h.listStoredRanges() {
		// A damaged block will be dropped, so the next readable one stands for it.
		hasResult := func(offset int) bool {
			for height := stored.First + uint64(offset); height <= stored.Last && err == nil; height++ {
				header, _, readErr := h.ReadStoredHeader(height)
				if !storage.IsDamage(readErr) {
					err = readErr
					return header.HasResult()
				}
			}
			return true
		}
		if !hasResult(0) {
			count := sort.Search(int(stored.Last-stored.First+1), hasResult)
			version1Height = stored.First + uint64(count) - 1
		}
		if err != nil {
			return err
		}
	}
	h.version1Height.Store(version1Height)
	return nil
}

// noteVersion1Block precedes the write of such a block. An appended one comes from an execution that no
// later block has confirmed yet. The caller holds writeMutex.
func (h *History) noteVersion1Block(height uint64, order direction) error {
	h.version1Height.Store(max(h.version1Height.Load(), height))
	if order == ascending && interval.Contains(*h.confirmed.Load(), height) {
		return h.storeConfirmed(nil)
	}
	return nil
}

// isChecked takes the confirmed ranges from before the block was read, since it may be corrected meanwhile.
func (h *History) isChecked(height uint64, confirmed []interval.Range) bool {
	return height > h.version1Height.Load() || interval.Contains(confirmed, height)
}

// ListUncheckedRanges returns the stored heights whose outcomes may be wrong, in ascending order.
func (h *History) ListUncheckedRanges() []interval.Range {
	lastHeight := h.version1Height.Load()
	if lastHeight == 0 {
		return nil
	}
	return interval.Subtract(interval.Subtract(h.ListRanges(), []interval.Range{{First: lastHeight + 1, Last: 1 << 62}}), *h.confirmed.Load())
}

// ListCheckedRanges is ListRanges without ListUncheckedRanges.
func (h *History) ListCheckedRanges() []interval.Range {
	return interval.Subtract(h.ListRanges(), h.ListUncheckedRanges())
}

// ReadCheckedBlock is ReadBlock, and returns ErrUnchecked for an unchecked block.
func (h *History) ReadCheckedBlock(height uint64) (chain.ExecutedBlock, error) {
	if err := h.VerifyLinks(height); err != nil {
		return chain.ExecutedBlock{}, err
	}
	confirmed := *h.confirmed.Load()
	block, err := h.ReadBlock(height)
	if err == nil && len(block.Transfers) > 0 && !h.isChecked(height, confirmed) {
		return chain.ExecutedBlock{}, fmt.Errorf("block at height %d: %w", height, storage.ErrUnchecked)
	}
	return block, err
}

// FindCheckedNonceUse is FindNonceUse, and returns ErrUnchecked for a use in an unchecked block. It is ErrUnchecked
// instead of ErrNotStored until the first ConfirmOutcomes, since a wrong outcome can also hide a use.
func (h *History) FindCheckedNonceUse(key chain.NonceKey) (chain.NonceUse, error) {
	return h.findCheckedNonceUse(key, true)
}

// FindLocalNonceUse is FindCheckedNonceUse, but returns ErrOnlyInStores instead of waiting for a history store.
func (h *History) FindLocalNonceUse(key chain.NonceKey) (chain.NonceUse, error) {
	return h.findCheckedNonceUse(key, false)
}

func (h *History) findCheckedNonceUse(key chain.NonceKey, readsStores bool) (chain.NonceUse, error) {
	confirmed := *h.confirmed.Load()
	use, err := h.findNonceUse(key, readsStores)
	if err == nil {
		err = h.VerifyLinks(use.Height)
	}
	if err == nil && !h.isChecked(use.Height, confirmed) || errors.Is(err, storage.ErrNotStored) && len(confirmed) == 0 && len(h.ListUncheckedRanges()) > 0 {
		return chain.NonceUse{}, storage.ErrUnchecked
	}
	return use, err
}

// ConfirmOutcomes durably marks ranges as checked. First it applies corrections to the stored blocks,
// and moves each file that had wrong outcomes to quarantine.
func (h *History) ConfirmOutcomes(ranges []interval.Range, corrections Corrections) error {
	for _, height := range slices.Sorted(maps.Keys(corrections)) {
		if err := h.correctSegment(height, corrections); err != nil {
			return err
		}
	}
	if err := h.Sync(); err != nil {
		return err
	}
	h.writeMutex.Lock()
	defer h.writeMutex.Unlock()
	return h.storeConfirmed(interval.Merge(*h.confirmed.Load(), ranges))
}

// ReplaceConfirmations durably marks checked, and no other part of heights, as checked. It precedes the backfill
// of heights with a peer's outcomes, since an earlier confirmation may have outlasted its pruned block.
func (h *History) ReplaceConfirmations(heights interval.Range, checked []interval.Range) error {
	h.writeMutex.Lock()
	defer h.writeMutex.Unlock()
	return h.storeConfirmed(interval.Merge(interval.Subtract(*h.confirmed.Load(), []interval.Range{heights}), checked))
}

// correctSegment rewrites the segment that holds height, unless that block's outcomes are right.
func (h *History) correctSegment(height uint64, corrections Corrections) error {
	h.maintenanceMutex.Lock()
	defer h.maintenanceMutex.Unlock()
	block, err := h.ReadBlock(height)
	if errors.Is(err, storage.ErrNotStored) {
		return nil
	} else if err != nil || slices.Equal(block.Outcomes, corrections[height]) {
		return err
	}
	holder := h.findSegment(height)
	at, _ := holder.locateFrame(holder.getOrdinal(height))
	reason := fmt.Sprintf("a faulty release stored wrong outcomes for block %d, which are now corrected", height)
	holder.damage.CompareAndSwap(nil, &storage.DamageError{Path: holder.getPath(), Offset: at.Offset, Reason: reason})
	return h.salvageSegment(holder, corrections)
}

// withdrawConfirmations precedes the storing of blocks without a proof. An earlier one may have covered another copy of their outcomes.
func (h *History) withdrawConfirmations(blocks []chain.ExecutedBlock) error {
	var unchecked []interval.Range
	for _, block := range blocks {
		if !block.HasResult() {
			unchecked = append(unchecked, interval.Range{First: block.Height, Last: block.Height})
		}
	}
	if len(unchecked) == 0 {
		return nil
	}
	h.writeMutex.Lock()
	defer h.writeMutex.Unlock()
	return h.storeConfirmed(interval.Subtract(*h.confirmed.Load(), interval.Merge(unchecked)))
}
