package history

import (
	"errors"
	"io/fs"
	"path/filepath"
	"sync"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/chain/ancestry"
	"rowena.example/snownet/internal/platform/interval"
	"rowena.example/snownet/internal/platform/vfs"
	"rowena.example/snownet/internal/storage"
)

// Reader is the ancestry.Evidence in a node's history. It takes no lock, writes nothing and keeps no file open.
type Reader struct {
	history *History
	// mutex guards the verdicts in the segments of history.
	mutex sync.Mutex
}

// NewReader lists the blocks in the history of dataDirectory. It omits those that only a salvage could find.
func NewReader(dataDirectory string) (*Reader, error) {
	files, err := listSegmentFiles(dataDirectory)
	if err != nil {
		return nil, err
	}
	var segments []*segment
	for _, stored := range files {
		err := stored.useReadOnly(func() error { return nil })
		if err != nil && !storage.IsDamage(err) && !errors.Is(err, fs.ErrNotExist) {
			return nil, err
		}
		if len(stored.offsets) > 1 && (err == nil || !stored.hasTable()) {
			stored.file = &segmentHandle{files: vfs.OS{}, getPath: stored.getPath}
			segments = append(segments, stored)
		}
	}
	h := &History{lists: idLists{files: vfs.OS{}, directory: filepath.Join(dataDirectory, storage.HistoryDirectoryName)}}
	h.storeSegments(segments)
	return &Reader{history: h}, nil
}

// FindIDList implements ancestry.Evidence.
func (r *Reader) FindIDList(span ancestry.Span) ancestry.IDList {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.history.FindIDList(span)
}

// FindParentID implements ancestry.Evidence.
func (r *Reader) FindParentID(height uint64, blockID chain.Hash) (chain.Hash, bool) {
	return r.history.FindParentID(height, blockID)
}

// ListProvenRanges returns the stored heights whose blocks r and evidence prove to be ancestors of head, which
// may be that of another disk. It does not verify each block's checksum, as ListIntactRanges does.
func (r *Reader) ListProvenRanges(head *ancestry.Accumulator, evidence ...ancestry.Evidence) []interval.Range {
	known := r.history.findRangeEnds(head, evidence)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.history.withholdAll()
	_ = r.history.classifySegments(head, known) // An unreadable block proves nothing.
	ranges := r.history.ListRanges()
	for _, stored := range r.history.listSegments() {
		stored.withheldFrom.Store(0)
	}
	return ranges
}
