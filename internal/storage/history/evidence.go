package history

import (
	"errors"
	"fmt"
	"slices"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/chain/ancestry"
	"rowena.example/snownet/internal/platform/interval"
)

const (
	// A node that is not an archive keeps one file of ID lists for each retentionPerListFile, which is 16 files
	// and 29 hours by default. It keeps at least minListFiles, and those that its blocks need.
	retentionPerListFile = 32 << 20
	minListFiles         = 2
	// MinListedHeights is the number of heights below its head whose ID lists every node keeps.
	MinListedHeights = (minListFiles - 1) * heightsPerListFile
)

// FindIDList implements ancestry.Evidence. It derives a list that is not stored from the blocks, withheld or not.
func (h *History) FindIDList(span ancestry.Span) ancestry.IDList {
	if ids := h.lists.readList(span); ids != nil {
		return ids
	}
	if ids := h.ListStoredIDs(span); span.Matches(ids) {
		return ids
	}
	return nil
}

// FindParentID implements ancestry.Evidence. It reads withheld blocks too, since blockID verifies the header.
func (h *History) FindParentID(height uint64, blockID chain.Hash) (chain.Hash, bool) {
	for _, stored := range h.listSegments() {
		if stored.getRange().Contains(height) {
			if header, id := stored.readUncheckedHeader(stored.getOrdinal(height)); id == blockID {
				return header.Parent, true
			}
		}
	}
	return chain.Hash{}, false
}

// ListProvenIDs returns the IDs of span that the proven blocks and their parent links give. The others are zero.
func (h *History) ListProvenIDs(span ancestry.Span) ancestry.IDList {
	ids := make(ancestry.IDList, span.Last-span.First+1)
	for _, stored := range slices.Backward(h.listSegments()) {
		h.fillIDs(ids, span, stored, stored.getProvenRange())
	}
	return ids
}

// ListStoredIDs is ListProvenIDs, and takes the other IDs from the blocks that are neither proven nor refuted.
func (h *History) ListStoredIDs(span ancestry.Span) ancestry.IDList {
	ids := h.ListProvenIDs(span)
	for _, stored := range slices.Backward(h.listSegments()) {
		h.fillIDs(ids, span, stored, stored.getUnknownRange())
	}
	return ids
}

// fillIDs sets those zero elements of ids, the list of span, that the blocks of stored at heights give.
func (h *History) fillIDs(ids ancestry.IDList, span ancestry.Span, stored *segment, heights interval.Range) {
	height := min(heights.Last, span.Last+1)
	if height < max(heights.First, span.First) {
		return
	}
	_, id, err := h.readSegmentHeader(stored, height)
	for isLinked := err == nil; isLinked && height >= span.First; height-- {
		if height <= span.Last && ids[height-span.First].IsZero() {
			ids[height-span.First] = id
		}
		if height < heights.First {
			return
		}
		header, storedID := stored.readUncheckedHeader(stored.getOrdinal(height))
		id, isLinked = header.Parent, storedID == id
	}
}

// HasIDList reports whether the list of span is stored.
func (h *History) HasIDList(span ancestry.Span) bool { return h.lists.readList(span) != nil }

// StoreIDList durably stores ids, which must match span.
func (h *History) StoreIDList(span ancestry.Span, ids ancestry.IDList) error {
	if !span.Matches(ids) {
		return fmt.Errorf("the ID list for heights %d to %d does not have hash %s", span.First, span.Last, span.Hash)
	}
	return h.lists.writeList(span, ids)
}

// FindAncestorID returns the ID of the accepted block at height, or zero unless the accumulator, a stored ID list or
// a proven block gives it. Unlike the History as ancestry.Evidence, it reads at most one list and one block.
func (h *History) FindAncestorID(height uint64) chain.Hash {
	accumulator := h.accumulator.Load()
	if accumulator == nil {
		return chain.Hash{}
	}
	if provenHeight, id := accumulator.FindNearestAncestor(height); provenHeight == height {
		return id
	}
	var listedID chain.Hash
	if span := accumulator.GetSpan(max(height, 1)); height > 0 {
		if ids := h.lists.readList(span); ids != nil {
			listedID = ids[height-span.First]
		}
	}
	if listedID.IsZero() || height <= accumulator.GetBase().Height { // A parent link overrides the list of a base span.
		if id, err := h.readLinkedID(height); err == nil {
			return id
		}
	}
	return listedID
}

// CheckHead says whether the accepted chain has the block head, by FindAncestorID and by epochs. A block above
// the accumulator's head is a fork if its epoch has ended.
func (h *History) CheckHead(head ancestry.Head) ancestry.Verdict {
	accumulator := h.accumulator.Load()
	if accumulator == nil {
		return ancestry.Unknown
	} else if head.Height == 0 {
		return ancestry.Ancestor
	} else if own := accumulator.GetHead(); head.Height > own.Height && head.Epoch < own.Epoch {
		return ancestry.Fork
	} else if id := h.FindAncestorID(head.Height); !id.IsZero() {
		return ancestry.CompareIDs(id, head.BlockID)
	}
	return accumulator.CheckHead(head)
}

// FindHighestDescendant returns the highest stored block that descends from head, or head. It is above
// head after the loss of the log.
func (h *History) FindHighestDescendant(head ancestry.Head) ancestry.Head {
	for _, stored := range h.listSegments() {
		if !stored.getRange().Contains(head.Height + 1) {
			continue
		}
		if child, _, err := h.readSegmentHeader(stored, head.Height+1); err != nil || child.Parent != head.BlockID {
			continue
		}
		if top, id, err := h.readSegmentHeader(stored, stored.getRange().Last); err == nil {
			head = ancestry.Head{Height: top.Height, BlockID: id, Epoch: top.Epoch}
		}
	}
	return head
}

// maintainLists stores the lists of the spans that were completed since SetAccumulator, and deletes the
// expired ones. It requires maintenanceMutex.
func (h *History) maintainLists() (err error) {
	accumulator := h.accumulator.Load()
	if accumulator == nil {
		return nil
	}
	h.listedHeight = max(h.listedHeight, accumulator.GetBase().Height)
	for span := accumulator.GetSpan(h.listedHeight + 1); !span.Hash.IsZero(); span = accumulator.GetSpan(span.Last + 1) {
		if ids := h.FindIDList(span); ids != nil && !h.HasIDList(span) {
			err = errors.Join(err, h.lists.writeList(span, ids))
		}
		h.listedHeight = span.Last
		if stored := h.listStoredRanges(); len(stored) > 0 && !h.isArchive.Load() {
			keptHeights := uint64(max(h.retentionBytes/retentionPerListFile, minListFiles)-1) * heightsPerListFile
			err = errors.Join(err, h.lists.deleteBelow(accumulator.GetSpan(min(stored[0].First, max(span.Last, keptHeights+1)-keptHeights)).First))
		}
	}
	return err
}
