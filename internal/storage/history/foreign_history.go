package history

import (
	"cmp"
	"fmt"
	"slices"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/storage"
)

// A segment is foreign if it descends from another genesis, as after a restore of the wrong backup. Segments
// of an abandoned chain are kept, since they may hold the only copy of the blocks below the fork.

// QuarantineForeign moves to quarantine the segments that block IDs prove foreign. The newest snapshot must
// descend from genesisHash. Without a snapshot it does nothing, since the log's replay then checks the history.
func (h *History) QuarantineForeign(genesisHash chain.Hash) error {
	if len(h.snapshots.List()) == 0 {
		return nil
	}
	return h.quarantineSegments(h.findOtherNetworkSegments(genesisHash))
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
		if err := h.quarantine.RenameFile(&storage.DamageError{Path: path, Offset: 0, Reason: reason}); err != nil {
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

// QuarantineFrom moves each segment that holds a block at or above height to quarantine, the newest first.
func (h *History) QuarantineFrom(height uint64) error {
	h.maintenanceMutex.Lock()
	defer h.maintenanceMutex.Unlock()
	for _, segment := range slices.Backward(h.listSegments()) {
		if segment.getRange().Last < height {
			break
		}
		path := segment.getPath()
		if err := h.quarantine.MoveFiles(&storage.DamageError{Path: path, Offset: 0, Reason: fmt.Sprintf("a recovery dropped the blocks from height %d on", height)}, path); err != nil {
			return err
		}
		if err := h.replaceSegment(segment); err != nil {
			return err
		}
	}
	return nil
}
