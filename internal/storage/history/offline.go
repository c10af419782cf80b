package history

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/platform/interval"
	"rowena.example/snownet/internal/platform/vfs"
	"rowena.example/snownet/internal/storage"
	"rowena.example/snownet/internal/storage/frame"
)

// ListStoredRanges returns the heights that the history of a stopped node may hold, in any order. A
// file that cannot be read counts as every height that its name allows. It takes no lock and writes nothing.
func ListStoredRanges(dataDirectory string) (ranges []interval.Range, err error) {
	segments, err := listSegmentFiles(dataDirectory)
	for _, stored := range segments {
		switch readErr := stored.useReadOnly(func() error { return nil }); {
		case readErr != nil:
			ranges = append(ranges, stored.getMaxRange())
		case len(stored.offsets) > 1:
			ranges = append(ranges, stored.getRange())
		}
	}
	return ranges, err
}

// ReadHead returns the highest block up to maxHeight in a node's history, or height 0 if there is none.
// It is above ReadHead once the log has been quarantined. It takes no lock and writes nothing.
func ReadHead(dataDirectory string, maxHeight uint64) (height uint64, blockID chain.Hash, err error) {
	ranges, err := ListStoredRanges(dataDirectory)
	for _, stored := range ranges {
		if stored.First <= maxHeight {
			height = max(height, min(stored.Last, maxHeight))
		}
	}
	if err != nil || height == 0 {
		return 0, chain.Hash{}, err
	}
	if blockID, err = readStored(dataDirectory, height, (*segment).readID); err != nil {
		return 0, chain.Hash{}, err
	}
	return height, blockID, nil
}

// ReadStoredBlock returns a block at height in a node's history, which the caller must prove. It takes no lock and writes nothing.
func ReadStoredBlock(dataDirectory string, height uint64) (chain.ExecutedBlock, error) {
	return readStored(dataDirectory, height, func(stored *segment, ordinal int) (chain.ExecutedBlock, error) {
		if !stored.isStub() {
			return stored.readBlock(ordinal)
		}
		stores, err := openRecordedStores(context.Background(), stored.directory)
		if err != nil {
			return chain.ExecutedBlock{}, err
		}
		defer stores.cancel()
		payload, err := stores.readEncoded(stored, ordinal, ordinal)
		if err != nil {
			return chain.ExecutedBlock{}, err
		}
		return stored.decodeBlock(payload, ordinal, 0)
	})
}

// readEncoded returns the blocks of stub between two ordinals, for DecodeBlocks. Once no store answers, it asks none again.
func (s *storeSet) readEncoded(stub *segment, firstOrdinal, lastOrdinal int) (encoded []byte, err error) {
	if !s.preferResponsive(stub.object.Key) {
		s.members = nil
		return nil, storage.ErrStoresUnavailable
	}
	blocks, err := s.readBlocks(stub, firstOrdinal, lastOrdinal)
	for _, block := range slices.Backward(blocks) {
		encoded = append(encoded, block.payload...)
	}
	return encoded, err
}

// readStored returns the first result of read for a segment with height.
func readStored[T any](dataDirectory string, height uint64, read func(*segment, int) (T, error)) (value T, err error) {
	segments, err := listSegmentFiles(dataDirectory)
	for _, stored := range slices.Backward(segments) {
		if stored.getMaxRange().Contains(height) && stored.useReadOnly(func() (err error) {
			if len(stored.offsets) < 2 || !stored.getRange().Contains(height) {
				return storage.ErrNotStored
			}
			value, err = read(stored, stored.getOrdinal(height))
			return err
		}) == nil {
			return value, nil
		}
	}
	return value, errors.Join(fmt.Errorf("block at height %d: %w", height, storage.ErrNotStored), err)
}

// listSegmentFiles returns the segments of a data directory's history, without opening them.
func listSegmentFiles(dataDirectory string) (segments []*segment, err error) {
	directory := filepath.Join(dataDirectory, storage.HistoryDirectoryName)
	entries, err := vfs.OS{}.ListFiles(directory)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	for _, entry := range entries {
		if parsed := parseSegmentName(directory, entry.Name); parsed != nil {
			segments = append(segments, parsed)
		}
	}
	return segments, err
}

// parseSegmentName returns the unopened segment in the named file, or nil if no segment has such a name.
func parseSegmentName(directory, name string) *segment {
	suffix := filepath.Ext(name)
	heightText, order, _ := strings.Cut(strings.TrimSuffix(name, suffix), ".")
	parsed := &segment{directory: directory, direction: direction(order)}
	parsed.startHeight, _ = strconv.ParseUint(heightText, 10, 64) // The comparison below rejects a bad number.
	if filepath.Join(directory, name) != parsed.formatPath(suffix) || !slices.Contains([]string{openSuffix, sealedSuffix, damagedSuffix, stubSuffix}, suffix) ||
		parsed.direction != ascending && parsed.direction != descending {
		return nil
	}
	parsed.suffix.Store(suffix)
	return parsed
}

// getMaxRange returns the heights that the segment would hold with maxSegmentBlocks blocks.
func (s *segment) getMaxRange() interval.Range {
	if s.direction == descending {
		return interval.Range{First: max(s.startHeight, maxSegmentBlocks) - maxSegmentBlocks + 1, Last: s.startHeight}
	}
	return interval.Range{First: s.startHeight, Last: s.startHeight + maxSegmentBlocks - 1}
}

// useReadOnly loads the offsets of the segment's blocks, and calls use while its file is open.
func (s *segment) useReadOnly(use func() error) error {
	if err := s.openFile(vfs.OS{}, vfs.ReadOnly); err != nil {
		return err
	}
	defer func() { _ = s.file.Close() }() // Nothing was written to it.
	if err := s.loadOffsets(); err != nil {
		return err
	}
	return use()
}

// hasTable reports whether the name is that of a sealed file or of a stub.
func (s *segment) hasTable() bool {
	return s.getSuffix() == sealedSuffix || s.getSuffix() == stubSuffix
}

func (s *segment) loadOffsets() error {
	size, err := s.file.GetSize()
	if err != nil {
		return err
	} else if s.hasTable() {
		return s.loadSealed(size)
	}
	data, err := storage.ReadRange(s.file, s.getPath(), 0, size)
	if err != nil {
		return err
	}
	length, _, err := frame.Scan(data, s.getPath(), s.startHeight, func(offset int64, _ []byte) error {
		s.offsets = append(s.offsets, uint32(offset))
		return nil
	})
	s.offsets = append(s.offsets, uint32(length))
	return err
}

// ListQuarantinedRanges returns those of heights for which a quarantined segment of a node has an intact block, of any branch. The node may be running.
func ListQuarantinedRanges(dataDirectory string, heights []interval.Range) (held []interval.Range, err error) {
	sources, err := listQuarantinedFiles(vfs.OS{}, filepath.Join(dataDirectory, storage.QuarantineDirectoryName), filepath.Join(dataDirectory, storage.HistoryDirectoryName))
	if err != nil {
		return nil, err
	}
	for _, source := range sources {
		if source.name.getSuffix() == stubSuffix || len(interval.Intersect(heights, []interval.Range{source.heights})) == 0 {
			continue
		}
		blocks, err := source.readBlocks(vfs.OS{}, heights)
		if err != nil {
			return nil, err
		}
		for _, block := range blocks {
			held = append(held, interval.Range{First: block.Height, Last: block.Height})
		}
	}
	return interval.Merge(held), nil
}
