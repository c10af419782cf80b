package store

import (
	"errors"
	"fmt"
	"io"
	"io/fs"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/chain/ancestry"
	"rowena.example/snownet/internal/payments/execution"
	"rowena.example/snownet/internal/platform/interval"
	"rowena.example/snownet/internal/platform/vfs"
	"rowena.example/snownet/internal/storage/history"
	"rowena.example/snownet/internal/storage/snapshot"
	"rowena.example/snownet/internal/storage/wal"
)

// DiskAncestry is the accepted chain of a data directory, and its ancestry.Evidence.
type DiskAncestry struct {
	// Accumulator ends at the highest accepted block of the log or the newest snapshot. It lacks the
	// hashes of the base spans that were recorded after that snapshot.
	Accumulator *ancestry.Accumulator

	history    *history.Reader
	logHeaders map[chain.Hash]*chain.Block
}

// ReadAncestry reads a stopped node's data directory. It takes no lock and writes nothing.
func ReadAncestry(dataDirectory string, genesis *chain.Genesis) (disk *DiskAncestry, err error) {
	disk = &DiskAncestry{logHeaders: map[chain.Hash]*chain.Block{}}
	if disk.Accumulator, err = readSnapshotAccumulator(dataDirectory, genesis); err != nil {
		return nil, err
	}
	err = wal.ScanHeaders(dataDirectory, func(record chain.Record) {
		if record.Kind == chain.BlockRecord {
			disk.logHeaders[record.Block.ID] = record.Block
		} else if block := disk.logHeaders[record.BlockID]; record.Kind == chain.AcceptRecord && block != nil && block.Parent == disk.Accumulator.GetHead().BlockID {
			disk.Accumulator = disk.Accumulator.Append(block)
		}
	})
	if err != nil {
		return nil, err
	}
	if disk.history, err = history.NewReader(dataDirectory); err != nil {
		return nil, err
	}
	return disk, nil
}

func readSnapshotAccumulator(dataDirectory string, genesis *chain.Genesis) (*ancestry.Accumulator, error) {
	paths, err := snapshot.ListFiles(dataDirectory)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	} else if len(paths) == 0 {
		return ancestry.New(ancestry.GetSpanLength(genesis.Parameters), ancestry.Head{BlockID: genesis.Hash}), nil
	}
	var summary execution.Summary
	manifest, err := snapshot.ReadFileManifest(vfs.OS{}, paths[0])
	if err == nil {
		err = snapshot.NewFileSource(vfs.OS{}, paths[0], manifest)(func(input io.Reader) (err error) {
			summary, err = execution.ReadSummary(genesis, input)
			return err
		})
	}
	if err != nil {
		return nil, fmt.Errorf("%s: %w", paths[0], err)
	}
	return summary.Ancestry, nil
}

// FindIDList implements ancestry.Evidence.
func (d *DiskAncestry) FindIDList(span ancestry.Span) ancestry.IDList {
	return d.history.FindIDList(span)
}

// FindParentID implements ancestry.Evidence.
func (d *DiskAncestry) FindParentID(height uint64, blockID chain.Hash) (chain.Hash, bool) {
	if block := d.logHeaders[blockID]; block != nil {
		return block.Parent, true
	}
	return d.history.FindParentID(height, blockID)
}

// ListProvenRanges returns the heights in the history whose blocks d and evidence prove to be ancestors of head.
func (d *DiskAncestry) ListProvenRanges(head *ancestry.Accumulator, evidence ...ancestry.Evidence) []interval.Range {
	return d.history.ListProvenRanges(head, append([]ancestry.Evidence{d}, evidence...)...)
}
