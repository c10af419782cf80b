package store

import (
	"cmp"
	"fmt"
	"slices"

	"rowena.example/snownet/internal/chain"
)

// A segment is foreign if its last block is on another chain than the newest snapshot, as after a restore
// of the wrong backup. Its blocks descend from each other, so each check reads at most three blocks for it.

// QuarantineForeign moves to quarantine the segments that block IDs prove foreign. The newest snapshot must
// descend from genesisHash. Without a snapshot it does nothing, since the log's replay then checks the history.
func (h *History) QuarantineForeign(genesisHash chain.Hash) error {
	if len(h.snapshots.List()) == 0 {
		return nil
	}
	if err := h.quarantineSegments(h.findOtherNetworkSegments(genesisHash)); err != nil {
		return err
	}
	return h.quarantineSegments(h.findContradictedSegments(nil))
}

// readBlockID returns the ID at height, which is in the segment or just below it. It is zero after a read error.
func (s *segment) readBlockID(height uint64) chain.Hash {
	firstHeight := s.getRange().First
	payload, err := s.appendPayload(nil, s.getOrdinal(max(height, firstHeight)))
	if err != nil {
		return chain.Hash{}
	}
	header, id, err := chain.DecodeHeader(payload[min(len(payload), blockLengthSize):])
	if err != nil {
		return chain.Hash{}
	} else if height < firstHeight {
		return header.Parent
	}
	return id
}

// findOtherNetworkSegments returns the segments that descend from another genesis than genesisHash. The
// newest comes first, so that an interrupted quarantine leaves the evidence against the others.
func (h *History) findOtherNetworkSegments(genesisHash chain.Hash) (foreign []*segment) {
	segments := slices.Clone(h.listSegments())
	slices.SortFunc(segments, func(a, b *segment) int { return cmp.Compare(a.getRange().First, b.getRange().First) })
	for _, current := range segments {
		parentHeight := current.getRange().First - 1
		index := slices.IndexFunc(foreign, func(other *segment) bool { return other.getRange().Contains(parentHeight) })
		if parentHeight > 0 && index < 0 {
			continue
		}
		parentID := current.readBlockID(parentHeight)
		if !parentID.IsZero() && (parentHeight == 0 && parentID != genesisHash || index >= 0 && parentID == foreign[index].readBlockID(parentHeight)) {
			foreign = slices.Insert(foreign, 0, current)
		}
	}
	return foreign
}

// findContradictedSegments follows the ancestors of the newest snapshot down to the first gap or read error, and
// returns the segments below the snapshot that end in another block. unstored, unless nil, counts as stored.
func (h *History) findContradictedSegments(unstored *chain.Block) (foreign []*segment) {
	manifests := h.snapshots.List()
	if len(manifests) == 0 {
		return nil
	}
	segments := slices.Clone(h.listSegments())
	slices.SortFunc(segments, func(a, b *segment) int { return cmp.Compare(b.getRange().Last, a.getRange().Last) })
	snapshotHeight := manifests[0].Height
	// ancestorID is the lowest proven ID, and lowestProven is the segment that holds the blocks above it.
	ancestorHeight, ancestorID := snapshotHeight, manifests[0].BlockID
	var lowestProven *segment
	for _, current := range segments {
		if unstored != nil && unstored.ID == ancestorID {
			ancestorHeight, ancestorID = ancestorHeight-1, unstored.Parent
		}
		heights := current.getRange()
		if heights.First > snapshotHeight+1 {
			continue
		}
		height, expectedID := min(heights.Last, snapshotHeight), ancestorID
		if height != ancestorHeight {
			if lowestProven == nil || !lowestProven.getRange().Contains(height) {
				break
			}
			expectedID = lowestProven.readBlockID(height)
		}
		switch actualID := current.readBlockID(height); {
		case actualID.IsZero() || expectedID.IsZero():
			return foreign
		case actualID != expectedID && height < snapshotHeight: // Append reports a contradiction at snapshotHeight.
			foreign = append(foreign, current)
		case actualID == expectedID && heights.First <= ancestorHeight:
			lowestProven, ancestorHeight, ancestorID = current, heights.First-1, current.readBlockID(heights.First-1)
		}
	}
	return foreign
}

// quarantineSegments moves the segments of foreign that are still listed, in order.
func (h *History) quarantineSegments(foreign []*segment) error {
	if len(foreign) == 0 {
		return nil
	}
	h.maintenanceMutex.Lock()
	defer h.maintenanceMutex.Unlock()
	for _, segment := range foreign {
		if !slices.Contains(h.listSegments(), segment) {
			continue
		}
		path := segment.getPath()
		reason := fmt.Sprintf("block %d belongs to another chain than the node's snapshot", segment.getRange().Last)
		if err := h.quarantine.renameFile(&DamageError{path, 0, reason}); err != nil {
			return err
		}
		if err := h.replaceSegment(segment); err != nil {
			return err
		}
	}
	h.writeMutex.Lock()
	defer h.writeMutex.Unlock()
	return h.loadVersion1Height() // The other chain may have reached version 2 at another height.
}
