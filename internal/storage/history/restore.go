package history

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/chain/wire"
	"rowena.example/snownet/internal/platform/interval"
	"rowena.example/snownet/internal/platform/vfs"
	"rowena.example/snownet/internal/storage"
	"rowena.example/snownet/internal/storage/frame"
)

// quarantineRetryInterval separates two reads of a quarantined file for the same gaps.
const quarantineRetryInterval = 30 * time.Second

// unreadableQuarantineTimeout is how long I/O errors in a quarantined file must last to count as a bad sector.
const unreadableQuarantineTimeout = time.Minute

// quarantinedFile is a segment or a stub in quarantine. It may hold the last copy of a block: a read error can be
// transient, and the history of an abandoned branch begins with blocks of the accepted one.
type quarantinedFile struct {
	path string
	// name has only the fields of parseSegmentName.
	name *segment
	// heights contains those of the file's blocks.
	heights interval.Range
	// The last read was at readAt, for the heights in readGaps.
	readGaps []interval.Range
	readAt   time.Time
	// isExhausted says that the last read has restored every block of readGaps that the file can supply.
	isExhausted bool
	// isIncomplete says that the last read skipped pages. unreadableSince is the start of the first read with an I/O error.
	isIncomplete    bool
	unreadableSince time.Time
}

// recordRead sets isExhausted for a read that returned err. An error proves nothing about the file, unless it is a lasting I/O error.
func (f *quarantinedFile) recordRead(err error) {
	f.isExhausted = err == nil || storage.IsDamage(err)
	if storage.IsUnreadable(err) || err == nil && f.isIncomplete {
		f.unreadableSince = cmp.Or(f.unreadableSince, f.readAt)
		f.isExhausted = f.readAt.Sub(f.unreadableSince) >= unreadableQuarantineTimeout
	} else if storage.IsDiskFull(err) {
		f.readGaps = nil // The file is not at fault, so the next call reads it again.
	}
}

func (h *History) listQuarantined() ([]*quarantinedFile, error) {
	return listQuarantinedFiles(h.files, h.quarantine.GetPath(), h.directory)
}

// listQuarantinedFiles returns the files in the quarantine, and those that stayed on the history's own file system, highest first.
func listQuarantinedFiles(files vfs.FileSystem, quarantineDirectory, historyDirectory string) (found []*quarantinedFile, err error) {
	for _, directory := range []string{quarantineDirectory, historyDirectory} {
		entries, err := files.ListFiles(directory)
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return nil, err
		}
		for _, entry := range entries {
			_, name, _ := strings.Cut(strings.TrimSuffix(entry.Name, storage.UnreadableSuffix), "-")
			if parsed := parseSegmentName(historyDirectory, name); parsed != nil {
				found = append(found, &quarantinedFile{path: filepath.Join(directory, entry.Name), name: parsed, heights: parsed.getMaxRange()})
			}
		}
	}
	slices.SortStableFunc(found, func(a, b *quarantinedFile) int { return cmp.Compare(b.name.startHeight, a.name.startHeight) })
	return found, nil
}

// RestoreQuarantined fills the gaps up to maxHeight from history files in quarantine, where release 1 moves
// each file that has a version-2 block. It takes only blocks whose ID a snapshot or a stored descendant proves.
func (h *History) RestoreQuarantined(maxHeight uint64) error {
	sources, err := h.listQuarantined()
	for _, source := range sources {
		// A file with damagedSuffix has been salvaged, and may have outcomes that were corrected since.
		if err == nil && source.name.getSuffix() != damagedSuffix {
			err = h.restoreFile(source, interval.Subtract([]interval.Range{{First: 1, Last: maxHeight}}, h.ListRanges()))
		}
	}
	return err
}

// ListQuarantinedGaps returns the heights of ListBackfillRanges that a quarantined file may hold, in ascending order.
func (h *History) ListQuarantinedGaps() []interval.Range {
	var heights []interval.Range
	sources, err := h.listQuarantined()
	if err != nil {
		heights = append(heights, interval.All)
	}
	for _, source := range sources {
		heights = append(heights, source.heights)
	}
	return interval.Intersect(interval.Merge(h.ListBackfillRanges()), interval.Merge(heights))
}

// BackfillFromQuarantine fills ListBackfillRanges with the proven blocks of quarantined files, while canContinue
// returns true. It changes none of those files. isExhausted says that they can supply no further block.
// Only one call may run at a time.
func (h *History) BackfillFromQuarantine(canContinue func() bool) (isExhausted bool, err error) {
	gaps := h.ListBackfillRanges()
	if len(gaps) == 0 || h.GetAccumulator() == nil {
		h.quarantinedFiles = nil
		return len(gaps) == 0, nil
	}
	sources, err := h.listQuarantined()
	isExhausted = err == nil
	previous := h.quarantinedFiles
	h.quarantinedFiles = map[string]*quarantinedFile{}
	for _, listed := range sources {
		source := cmp.Or(previous[listed.path], listed)
		h.quarantinedFiles[source.path] = source
		// The child of the file's last block can prove it.
		missing := interval.Intersect(interval.Merge(gaps), []interval.Range{{First: source.heights.First, Last: source.heights.Last + 1}})
		isRepeated := slices.Equal(missing, source.readGaps) && time.Since(source.readAt) < quarantineRetryInterval
		if len(missing) > 0 && !isRepeated && canContinue() {
			source.readGaps, source.readAt = missing, time.Now()
			restoreErr := h.restoreFile(source, missing)
			source.recordRead(restoreErr)
			err, gaps = errors.Join(err, restoreErr), h.ListBackfillRanges()
		}
		isExhausted = isExhausted && (len(missing) == 0 || source.isExhausted && slices.Equal(missing, source.readGaps))
	}
	return isExhausted, err
}

// restoreFile stores the proven blocks of source within gaps.
func (h *History) restoreFile(source *quarantinedFile, gaps []interval.Range) error {
	if source.name.getSuffix() == stubSuffix {
		return h.restoreStub(source, gaps)
	}
	missing, err := source.readBlocks(h.files, gaps)
	if err != nil {
		return err
	}
	return h.restoreBlocks(h.selectAncestors(missing))
}

// readBlocks returns the intact blocks of the segment f within gaps, and sets f.heights and f.isIncomplete.
func (f *quarantinedFile) readBlocks(files vfs.FileSystem, gaps []interval.Range) (missing []chain.ExecutedBlock, err error) {
	data, isComplete, err := storage.ReadFileAroundErrors(files, f.path)
	if err != nil {
		return nil, err
	}
	heights := interval.Range{First: f.name.startHeight, Last: f.name.startHeight}
	for parsed := range frame.FindValid(data, frame.Position{FileNumber: f.name.startHeight, Offset: 0}) {
		if parsed.Kind != frame.Data {
			continue
		}
		reader := wire.NewReader(parsed.Payload)
		if block := readExecuted(&reader); reader.Finish() == nil {
			heights = interval.Range{First: min(heights.First, block.Height), Last: max(heights.Last, block.Height)}
			if interval.Contains(gaps, block.Height) {
				missing = append(missing, block)
			}
		}
	}
	if f.isIncomplete = !isComplete; isComplete {
		f.heights = heights
	}
	return missing, nil
}

// restoreStub writes a stub for the proven headers of source within gaps. Those may be the only record of
// their object, since no listing proves one that ends on an abandoned branch.
func (h *History) restoreStub(source *quarantinedFile, gaps []interval.Range) error {
	generation, stub := h.GetGeneration(), &segment{directory: h.directory, startHeight: source.name.startHeight, direction: ascending}
	stub.suffix.Store(stubSuffix)
	stub.file = &segmentHandle{files: h.files, getPath: func() string { return source.path }}
	size, err := stub.file.GetSize()
	if err == nil {
		err = stub.loadSealed(size)
	}
	var headers []chain.Header
	if err == nil {
		headers, err = stub.readStubHeaders()
	}
	if storage.IsDamage(err) {
		return nil
	} else if err != nil {
		return err
	}
	source.heights = stub.getRange()
	unlisted := interval.Subtract([]interval.Range{source.heights}, mergeRanges(*h.stubs.Load(), (*segment).getRange))
	for _, heights := range interval.Intersect(gaps, unlisted) {
		first, end := stub.getOrdinal(heights.First), stub.getOrdinal(heights.Last)+1
		for ; end > first; end-- {
			if id, err := stub.readID(end - 1); err == nil && id == h.FindAncestorID(stub.getHeight(end-1)) {
				break
			}
		}
		if end > first {
			err = errors.Join(err, h.addStub(generation, stub.object.BlockObject, stub.object.size, headers[first:end], stub.object.bounds[first:end+1]))
		}
	}
	return errors.Join(err, h.ProveWithheld())
}

// selectAncestors returns, in descending order, the candidates that the head descends from. Before SetAccumulator,
// a snapshot or any stored block takes the head's role.
func (h *History) selectAncestors(candidates []chain.ExecutedBlock) (ancestors []chain.ExecutedBlock) {
	isAncestor := map[chain.Hash]bool{}
	for _, manifest := range h.snapshots.List() {
		isAncestor[manifest.BlockID] = h.GetAccumulator() == nil
	}
	slices.SortFunc(candidates, func(a, b chain.ExecutedBlock) int { return cmp.Compare(b.Height, a.Height) })
	for _, block := range candidates {
		child, _, err := h.ReadHeader(block.Height + 1)
		if isAncestor[block.ID] || err == nil && child.Parent == block.ID || h.FindAncestorID(block.Height) == block.ID {
			ancestors, isAncestor[block.Parent] = append(ancestors, block), true
		}
	}
	return ancestors
}

// restoreBlocks durably stores blocks, which are proven and descend.
func (h *History) restoreBlocks(blocks []chain.ExecutedBlock) error {
	if len(blocks) == 0 {
		return nil
	} else if err := h.withdrawConfirmations(blocks); err != nil {
		return err
	}
	return h.storeAncestors(blocks)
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
