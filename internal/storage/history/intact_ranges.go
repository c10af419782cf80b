package history

import (
	"context"
	"errors"
	"io/fs"
	"path/filepath"
	"slices"

	"rowena.example/snownet/internal/platform/interval"
	"rowena.example/snownet/internal/platform/vfs"
	"rowena.example/snownet/internal/storage"
	"rowena.example/snownet/internal/storage/frame"
	"rowena.example/snownet/internal/storage/objectstore"
)

// ListIntactRanges reads a node's whole history, and returns the heights whose checksums match, in any order.
// It takes no lock and writes nothing. It may omit blocks that a running node writes or salvages during the call.
func ListIntactRanges(ctx context.Context, dataDirectory string) (ranges []interval.Range, err error) {
	segments, err := listSegmentFiles(dataDirectory)
	if err != nil {
		return nil, err
	}
	stores, err := openRecordedStores(ctx, filepath.Join(dataDirectory, storage.HistoryDirectoryName))
	if err != nil {
		return nil, err
	}
	defer stores.cancel()
	isProbed := false
	for _, stored := range segments {
		if stored.getSuffix() == stubSuffix {
			if !isProbed {
				isProbed = true
				stores.removeUnmarked()
			}
			if stores.isStubIntact(stored) {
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

// removeUnmarked removes the stores that do not answer, or lack the marker that is recorded for them.
func (s *storeSet) removeUnmarked() {
	s.members = slices.DeleteFunc(s.members, func(store *objectStore) bool {
		_, err := store.listObjects(s.ctx)
		return err != nil && (!store.isListed || store.getID() != "")
	})
}

// isStubIntact verifies the file of stub, and reads its object from a store. It removes each store that fails to answer.
func (s *storeSet) isStubIntact(stub *segment) bool {
	return stub.useReadOnly(func() error {
		for _, err := range stub.verifyChecksums {
			if err != nil {
				return err
			}
		}
		for _, store := range s.sortByDelay() {
			if _, err := store.readObject(s.ctx, stub.object.Key, store.getID() != ""); err == nil {
				return nil
			} else if !objectstore.IsRepairable(err) && (!errors.Is(err, errUnmarked) || store.getID() != "") {
				s.members = slices.DeleteFunc(s.members, func(other *objectStore) bool { return other == store })
			}
		}
		return storage.ErrStoresUnavailable
	}) == nil
}

// readCurrentFile reads the segment's file, which its node may have renamed, past the page cache. A deleted file is empty.
func (s *segment) readCurrentFile() ([]byte, error) {
	for _, suffix := range []string{s.getSuffix(), sealedSuffix, damagedSuffix} {
		if file, err := (vfs.OS{}).Open(s.formatPath(suffix), vfs.ReadDirect); err == nil {
			data, _, err := storage.ReadAroundErrors(file)
			return data, errors.Join(err, file.Close())
		} else if !errors.Is(err, fs.ErrNotExist) {
			return nil, err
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
