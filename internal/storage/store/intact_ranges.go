package store

import (
	"context"
	"errors"
	"io/fs"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/platform/vfs"
)

// ListIntactRanges reads a node's whole history, and returns the heights whose checksums match, in any order.
// It takes no lock and writes nothing. It may omit blocks that a running node writes or salvages during the call.
func ListIntactRanges(ctx context.Context, dataDirectory string) (ranges []Range, err error) {
	segments, err := listSegmentFiles(dataDirectory)
	if err != nil {
		return nil, err
	}
	for _, stored := range segments {
		data, err := stored.readCurrentFile()
		if err := errors.Join(err, ctx.Err()); err != nil {
			return nil, err
		}
		for parsed := range findValidFrames(data, position{stored.startHeight, 0}) {
			if parsed.kind != dataFrame {
				continue
			}
			if header, _, err := chain.DecodeHeader(parsed.payload[min(len(parsed.payload), blockLengthSize):]); err == nil {
				ranges = extendRanges(ranges, header.Height)
			}
		}
	}
	return ranges, nil
}

// readCurrentFile reads the segment's file, which its node may have renamed. A deleted file is empty.
func (s *segment) readCurrentFile() ([]byte, error) {
	for _, suffix := range []string{s.getSuffix(), sealedSuffix, damagedSuffix} {
		if data, _, err := readFileAroundErrors(vfs.OS{}, s.formatPath(suffix)); !errors.Is(err, fs.ErrNotExist) {
			return data, err
		}
	}
	return nil, nil
}

// extendRanges adds height to the last of ranges if it is adjacent, and otherwise as a new range.
func extendRanges(ranges []Range, height uint64) []Range {
	if len(ranges) > 0 {
		if last := &ranges[len(ranges)-1]; height == last.Last+1 || height+1 == last.First {
			*last = Range{min(last.First, height), max(last.Last, height)}
			return ranges
		}
	}
	return append(ranges, Range{height, height})
}
