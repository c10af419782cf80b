package history

import (
	"cmp"
	"errors"
	"io/fs"
	"slices"
	"syscall"

	"rowena.example/snownet/internal/platform/interval"
)

// ListRangesByAge returns the heights in the history files of a node: newer for the files that fit into its
// newest limitBytes, and older for the rest. It fails on an I/O error, takes no lock and writes nothing.
func ListRangesByAge(dataDirectory string, limitBytes int64) (newer, older []interval.Range, err error) {
	segments, err := listSegmentFiles(dataDirectory)
	slices.SortFunc(segments, func(a, b *segment) int { return cmp.Compare(b.startHeight, a.startHeight) })
	for _, stored := range segments {
		readErr := stored.useReadOnly(func() error {
			size, err := stored.file.GetSize()
			switch limitBytes -= size; {
			case len(stored.offsets) <= 1:
			case limitBytes >= 0:
				newer = append(newer, stored.getRange())
			default:
				older = append(older, stored.getRange())
			}
			return err
		})
		// A damaged file is no copy, and a running node may have pruned a file since.
		if errors.As(readErr, new(syscall.Errno)) && !errors.Is(readErr, fs.ErrNotExist) {
			return nil, nil, readErr
		}
	}
	return newer, older, err
}
