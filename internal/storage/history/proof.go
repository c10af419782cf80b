package history

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/chain/ancestry"
	"rowena.example/snownet/internal/platform/interval"
	"rowena.example/snownet/internal/storage"
)

// Each block of a segment is the parent of the next higher one. So one proven block proves those below
// it, and one refuted block refutes those above it:
//
//	first .. proven .. | withheldFrom .. unknown .. | refutedFrom .. refuted .. last
//
// No verdict is stored. SetAccumulator derives them all, with about two reads for each segment.

// ancestorIDs holds IDs of the accepted chain by height.
type ancestorIDs map[uint64]chain.Hash

// SetAccumulator limits the History to the ancestors of accumulator's head, and to the blocks that are stored
// afterwards. It withholds the blocks that it cannot prove, and quarantines those that it refutes.
// Until the first call, reads return whatever the files hold, which only a tool that salvages a disk may use.
func (h *History) SetAccumulator(accumulator *ancestry.Accumulator, evidence ...ancestry.Evidence) error {
	h.maintenanceMutex.Lock()
	defer h.maintenanceMutex.Unlock()
	h.accumulator.Store(nil)
	h.generation.Add(1)
	h.withholdAll()
	h.listedHeight = accumulator.GetHead().Height
	defer h.accumulator.Store(accumulator)
	return h.proveSegments(accumulator, h.findRangeEnds(accumulator, evidence))
}

// AdvanceAccumulator replaces the accumulator by that of the block appended last. It reads no file.
func (h *History) AdvanceAccumulator(accumulator *ancestry.Accumulator) {
	previousHeight := h.accumulator.Swap(accumulator).GetHead().Height
	if !accumulator.GetSpan(previousHeight + 1).Hash.IsZero() {
		h.RequestMaintenance() // It stores the IDList of the span that is now complete.
	}
}

// GetAccumulator returns the accumulator whose ancestors the History holds, or nil if it has none yet.
func (h *History) GetAccumulator() *ancestry.Accumulator { return h.accumulator.Load() }

// GetGeneration counts the calls of SetAccumulator. Each may replace the chain, and so voids cached proofs.
func (h *History) GetGeneration() uint32 { return h.generation.Load() }

// ListWithheldRanges returns the heights at which only a block without a proof is stored, in ascending order.
func (h *History) ListWithheldRanges() []interval.Range {
	return interval.Subtract(h.listStoredRanges(), mergeRanges(h.listSegments(), (*segment).getProvenRange))
}

// GetStoredHeight returns the height of the highest block in the files, proven or not.
func (h *History) GetStoredHeight() (height uint64) {
	for _, stored := range h.listSegments() {
		height = max(height, stored.getRange().Last)
	}
	return height
}

func (h *History) listStoredRanges() []interval.Range {
	return mergeRanges(h.listSegments(), (*segment).getRange)
}

// ProveWithheld decides the withheld blocks anew, as after StoreIDList.
func (h *History) ProveWithheld() error { return h.proveWith(nil) }

func (h *History) proveWith(known ancestorIDs) error {
	if !slices.ContainsFunc(h.listSegments(), (*segment).hasWithheld) {
		return nil
	}
	h.maintenanceMutex.Lock()
	defer h.maintenanceMutex.Unlock()
	return h.proveSegments(h.accumulator.Load(), known)
}

// proveSegments requires maintenanceMutex.
func (h *History) proveSegments(accumulator *ancestry.Accumulator, known ancestorIDs) error {
	err := h.classifySegments(accumulator, known)
	for ; storage.IsDamage(err); err = h.classifySegments(accumulator, known) {
		if err := errors.Join(h.unlistDeletedLocked(), h.salvageDamaged()); err != nil {
			return err
		}
	}
	return errors.Join(err, h.quarantineRefuted())
}

func (h *History) withholdAll() {
	h.writeMutex.Lock()
	defer h.writeMutex.Unlock()
	for _, stored := range h.listSegments() {
		stored.withheldFrom.Store(stored.getRange().First)
		stored.refutedFrom.Store(0)
	}
}

// findRangeEnds returns the IDs that evidence from outside the History proves at the end of each stored range.
func (h *History) findRangeEnds(accumulator *ancestry.Accumulator, evidence []ancestry.Evidence) ancestorIDs {
	known := ancestorIDs{}
	for _, stored := range h.listStoredRanges() {
		height, id := accumulator.FindNearestAncestor(stored.Last, evidence...)
		known[height] = id
	}
	return known
}

// classifySegments marks the withheld blocks that are proven or refuted. It writes nothing.
func (h *History) classifySegments(accumulator *ancestry.Accumulator, known ancestorIDs) (err error) {
	withheld := slices.DeleteFunc(slices.Clone(h.listSegments()), func(s *segment) bool { return !s.hasWithheld() })
	slices.SortFunc(withheld, func(a, b *segment) int { return cmp.Compare(a.getRange().Last, b.getRange().Last) })
	for _, stored := range slices.Backward(withheld) { // A proof passes from a child to its parent.
		err = errors.Join(err, h.classifySegment(stored, accumulator, known))
	}
	isRefuted := map[chain.Hash]bool{}
	for _, stored := range withheld { // A refutation passes from a parent to its child.
		heights := stored.getRange()
		if len(isRefuted) > 0 && stored.withheldFrom.Load() == heights.First {
			if header, _, err := h.readSegmentHeader(stored, heights.First); err == nil && isRefuted[header.Parent] {
				stored.refutedFrom.Store(heights.First)
			}
		}
		if stored.refutedFrom.Load() != 0 {
			if _, id, err := h.readSegmentHeader(stored, heights.Last); err == nil {
				isRefuted[id] = true
			}
		}
	}
	return err
}

// classifySegment compares the unknown blocks of stored with the accepted chain, from the highest down to
// the first that matches. The last comparison is that of the lowest one's parent.
func (h *History) classifySegment(stored *segment, accumulator *ancestry.Accumulator, known ancestorIDs) error {
	unknown := stored.getUnknownRange()
	finder := ancestorFinder{history: h, accumulator: accumulator, known: known, proven: h.ListRanges()}
	for height := unknown.Last; unknown.First <= unknown.Last && height+1 >= unknown.First; height-- {
		expectedID, canRefute, err := finder.findID(height)
		if err != nil {
			return err
		} else if expectedID.IsZero() {
			continue
		}
		header, storedID, err := h.readSegmentHeader(stored, max(height, unknown.First))
		if err != nil {
			return err
		} else if height < unknown.First {
			storedID = header.Parent
		}
		if storedID == expectedID {
			h.markProven(stored, height)
			return nil
		} else if canRefute {
			stored.refutedFrom.Store(header.Height)
		}
	}
	return nil
}

// ancestorFinder finds the IDs of the accepted chain at descending heights.
type ancestorFinder struct {
	history     *History
	accumulator *ancestry.Accumulator
	known       ancestorIDs
	proven      []interval.Range
	// spanIDs is the result of ListKnownIDs for span.
	span    ancestry.Span
	spanIDs ancestry.IDList
}

// findID returns zero if the ID is unknown. A base span's list cannot refute a block: one node derived its
// hash, and that node may have run a faulty release.
func (f *ancestorFinder) findID(height uint64) (id chain.Hash, canRefute bool, err error) {
	switch {
	case !f.known[height].IsZero():
		return f.known[height], true, nil
	case interval.Contains(f.proven, height) || interval.Contains(f.proven, height+1):
		id, err = f.history.readLinkedID(height)
		return id, true, err
	case height == f.accumulator.GetBase().Height:
		return f.accumulator.GetBase().BlockID, true, nil
	case height == 0 || height > f.accumulator.GetHead().Height:
		return chain.Hash{}, false, nil
	case f.spanIDs == nil || height < f.span.First:
		f.span = f.accumulator.GetSpan(height)
		f.spanIDs = f.accumulator.ListKnownIDs(f.span, f.history.lists.readList(f.span))
	}
	return f.spanIDs[height-f.span.First], height > f.accumulator.GetBase().Height, nil
}

// readLinkedID returns the ID at height that the proven block there or its child has.
func (h *History) readLinkedID(height uint64) (chain.Hash, error) {
	if h.HoldsHeight(height) {
		_, id, err := h.ReadHeader(height)
		return id, err
	}
	child, _, err := h.ReadHeader(height + 1)
	return child.Parent, err
}

// markProven stops withholding the blocks of stored up to height.
func (h *History) markProven(stored *segment, height uint64) {
	h.writeMutex.Lock()
	defer h.writeMutex.Unlock()
	if withheldFrom := stored.withheldFrom.Load(); height >= stored.getRange().Last {
		stored.withheldFrom.Store(0)
	} else if withheldFrom != 0 {
		stored.withheldFrom.Store(max(withheldFrom, height+1))
	}
}

// proveAppended decides the withheld blocks at the height of block, which is accepted. Another child of its
// parent is ErrForked: this disk accepted that one before it lost its log.
func (h *History) proveAppended(block *chain.Block) error {
	var holders []*segment
	hasConflict := false
	for _, stored := range h.listSegments() {
		if !stored.hasWithheld() || !stored.getUnknownRange().Contains(block.Height) {
			continue
		}
		if _, id := stored.readUncheckedHeader(stored.getOrdinal(block.Height)); id == block.ID {
			holders = append(holders, stored)
		} else if header, id, err := h.readSegmentHeader(stored, block.Height); err == nil && header.Parent == block.Parent {
			return fmt.Errorf("%w: height %d holds %s, not %s", storage.ErrForked, block.Height, id, block.ID)
		} else {
			hasConflict = true
		}
	}
	for _, stored := range holders { // After ErrForked the head stays below block, so no copy of it may be served.
		h.markProven(stored, block.Height)
	}
	if !hasConflict {
		return nil
	}
	return h.proveWith(ancestorIDs{block.Height: block.ID, block.Height - 1: block.Parent})
}

// quarantineRefuted quarantines each segment that has refuted blocks and no unknown ones. The newest comes
// first, so that an interrupted call leaves the evidence against the others. It requires maintenanceMutex.
func (h *History) quarantineRefuted() error {
	for _, stored := range slices.Backward(h.listSegments()) {
		if refutedFrom := stored.refutedFrom.Load(); refutedFrom != 0 && refutedFrom == stored.withheldFrom.Load() {
			if err := h.quarantineSegment(stored); err != nil {
				return err
			}
		}
	}
	return nil
}

// quarantineSegment moves the file of stored to quarantine, and keeps a copy of its blocks below refutedFrom.
func (h *History) quarantineSegment(stored *segment) error {
	refuted := interval.Range{First: stored.refutedFrom.Load(), Last: stored.getRange().Last}
	if len(*h.confirmed.Load()) > 0 { // The confirmations may have come with the file.
		for _, heights := range interval.Subtract([]interval.Range{refuted}, h.ListRanges()) {
			if err := h.ReplaceConfirmations(heights, nil); err != nil {
				return err
			}
		}
	}
	var err error
	reason := &storage.DamageError{Path: stored.getPath(), Reason: fmt.Sprintf("blocks %d to %d belong to another chain than the node's head", refuted.First, refuted.Last)}
	if refuted.First > stored.getRange().First && stored.isStub() {
		err = h.truncateStub(stored, refuted.First-1)
	} else if refuted.First > stored.getRange().First {
		stored.damage.Store(reason)
		err = h.salvageSegment(stored, nil)
	} else if err = h.quarantine.RenameFile(reason); err == nil {
		err = h.replaceSegment(stored)
	}
	if err != nil || h.version1Height.Load() < refuted.First {
		return err
	}
	h.writeMutex.Lock()
	defer h.writeMutex.Unlock()
	return h.loadVersion1Height() // The other chain may have reached version 2 at another height.
}

func (s *segment) hasWithheld() bool { return s.withheldFrom.Load() != 0 }

// getProvenRange returns the heights that reads may return. It is empty if Last is below First.
func (s *segment) getProvenRange() interval.Range {
	heights := s.getRange()
	if withheldFrom := s.withheldFrom.Load(); withheldFrom != 0 {
		heights.Last = withheldFrom - 1
	}
	return heights
}

// getUnknownRange returns the heights that are neither proven nor refuted. It is empty if Last is below First.
func (s *segment) getUnknownRange() interval.Range {
	heights := interval.Range{First: s.getProvenRange().Last + 1, Last: s.getRange().Last}
	if refutedFrom := s.refutedFrom.Load(); refutedFrom != 0 {
		heights.Last = refutedFrom - 1
	}
	return heights
}
