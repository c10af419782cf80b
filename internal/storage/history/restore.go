package history

import (
	"cmp"
	"fmt"
	"path/filepath"
	"slices"
	"strings"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/chain/wire"
	"rowena.example/snownet/internal/storage"
	"rowena.example/snownet/internal/storage/frame"
)

// RestoreQuarantined fills the gaps up to maxHeight from history files in quarantine, where release 1 moves
// each file that has a version-2 block. It takes only blocks whose ID a snapshot or a stored descendant proves.
func (h *History) RestoreQuarantined(maxHeight uint64) error {
	type segmentFile struct {
		path        string
		startHeight uint64
	}
	entries, err := h.files.ListFiles(h.quarantine.GetPath())
	if err != nil {
		return err
	}
	var sources []segmentFile
	for _, entry := range entries {
		_, name, _ := strings.Cut(entry.Name, "-")
		// A file with damagedSuffix has been salvaged, and may have outcomes that were corrected since.
		if parsed := parseSegmentName(h.directory, name); parsed != nil && parsed.getSuffix() != damagedSuffix {
			sources = append(sources, segmentFile{filepath.Join(h.quarantine.GetPath(), entry.Name), parsed.startHeight})
		}
	}
	slices.SortStableFunc(sources, func(a, b segmentFile) int { return cmp.Compare(b.startHeight, a.startHeight) })
	for _, source := range sources {
		data, _, err := storage.ReadFileAroundErrors(h.files, source.path)
		if err != nil {
			return err
		}
		var missing []chain.ExecutedBlock
		for parsed := range frame.FindValid(data, frame.Position{FileNumber: source.startHeight, Offset: 0}) {
			if parsed.Kind != frame.Data {
				continue
			}
			reader := wire.NewReader(parsed.Payload)
			if block := readExecuted(&reader); reader.Finish() == nil && block.Height <= maxHeight && !h.HoldsHeight(block.Height) {
				missing = append(missing, block)
			}
		}
		if err := h.restoreBlocks(h.selectAncestors(missing)); err != nil {
			return err
		}
	}
	return nil
}

// selectAncestors returns, in descending order, the candidates that a snapshot or a stored block descends from.
func (h *History) selectAncestors(candidates []chain.ExecutedBlock) (ancestors []chain.ExecutedBlock) {
	isAncestor := map[chain.Hash]bool{}
	for _, manifest := range h.snapshots.List() {
		isAncestor[manifest.BlockID] = true
	}
	slices.SortFunc(candidates, func(a, b chain.ExecutedBlock) int { return cmp.Compare(b.Height, a.Height) })
	for _, block := range candidates {
		if child, _, err := h.ReadHeader(block.Height + 1); isAncestor[block.ID] || err == nil && child.Parent == block.ID {
			ancestors, isAncestor[block.Parent] = append(ancestors, block), true
		}
	}
	return ancestors
}

// restoreBlocks durably stores blocks, which descend.
func (h *History) restoreBlocks(blocks []chain.ExecutedBlock) error {
	if err := h.withdrawConfirmations(blocks); err != nil {
		return err
	}
	for _, block := range blocks {
		if err := h.storeBlock(block, descending, maxUnsealedSegments/2); err != nil {
			return err
		}
	}
	return h.Sync()
}

// QuarantineFrom moves each segment that holds a block at or above height to quarantine, the newest first.
func (h *History) QuarantineFrom(height uint64) error {
	h.maintenanceMutex.Lock()
	defer h.maintenanceMutex.Unlock()
	for _, segment := range slices.Backward(h.listSegments()) {
		if segment.getRange().Last < height {
			continue
		} else if segment.isStub() && segment.startHeight < height {
			if err := h.truncateStub(segment, height-1); err != nil {
				return err
			}
			continue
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
