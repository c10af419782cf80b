package history

import (
	"context"
	"errors"
	"io/fs"
	"path/filepath"

	"rowena.example/snownet/internal/platform/interval"
	"rowena.example/snownet/internal/platform/vfs"
	"rowena.example/snownet/internal/storage"
	"rowena.example/snownet/internal/storage/frame"
)

// ListIntactRanges reads a node's whole history, and returns the heights whose checksums match, in any order.
// It takes no lock and writes nothing. It may omit blocks that a running node writes or salvages during the call.
func ListIntactRanges(ctx context.Context, dataDirectory string) (ranges []interval.Range, err error) {
	segments, err := listSegmentFiles(dataDirectory)
	if err != nil {
		return nil, err
	}
	stores, err := openStoreSet(vfs.OS{}, filepath.Join(dataDirectory, storage.HistoryDirectoryName), StoreConfig{})
	if err != nil {
		return nil, err
	}
	defer stores.cancel()
	for _, stored := range segments {
		if stored.getSuffix() == stubSuffix {
			if stores.isStubIntact(ctx, stored) {
				ranges = append(ranges, stored.getRange())
			}
			continue
		}
		data, err := stored.readCurrentFile()
		if err := errors.Join(err, ctx.Err()); err != nil {
			return nil, err
		}
		for parsed := range frame.FindValid(data, frame.Position{FileNumber: stored.startHeight, Offset: 0}) {
			if parsed.Kind != frame.Data {
				continue
			}
			if header, _, err := decodePayloadHeader(parsed.Payload); err == nil {
				ranges = extendRanges(ranges, header.Height)
			}
		}
	}
	return ranges, ctx.Err()
}

// isStubIntact verifies the file of stub, and reads its object from as many stores as the drop of a segment requires.
func (s *storeSet) isStubIntact(ctx context.Context, stub *segment) bool {
	return stub.useReadOnly(func() error {
		for _, err := range stub.verifyChecksums {
			if err != nil {
				return err
			}
		}
		if _, intactCount := s.readObject(ctx, s.sortByDelay(), stub.object.Key, s.requiredCopies); intactCount < s.requiredCopies {
			return storage.ErrStoresUnavailable
		}
		return nil
	}) == nil
}

// readCurrentFile reads the segment's file, which its node may have renamed. A deleted file is empty.
func (s *segment) readCurrentFile() ([]byte, error) {
	for _, suffix := range []string{s.getSuffix(), sealedSuffix, damagedSuffix} {
		if data, _, err := storage.ReadFileAroundErrors(vfs.OS{}, s.formatPath(suffix)); !errors.Is(err, fs.ErrNotExist) {
			return data, err
		}
	}
	return nil, nil
}

// extendRanges adds height to the last of ranges if it is adjacent, and otherwise as a new range.
func extendRanges(ranges []interval.Range, height uint64) []interval.Range {
	if len(ranges) > 0 {
		if last := &ranges[len(ranges)-1]; height == last.Last+1 || height+1 == last.First {
			*last = interval.Range{First: min(last.First, height), Last: max(last.Last, height)}
			return ranges
		}
	}
	return append(ranges, interval.Range{First: height, Last: height})
}
