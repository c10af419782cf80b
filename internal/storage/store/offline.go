package store

import (
	"errors"
	"io/fs"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/platform/collections"
	"rowena.example/snownet/internal/platform/interval"
	"rowena.example/snownet/internal/platform/vfs"
	"rowena.example/snownet/internal/storage/history"
	"rowena.example/snownet/internal/storage/snapshot"
	"rowena.example/snownet/internal/storage/wal"
)

// ReadHead returns the highest accepted block in the log or the newest snapshot of a stopped or
// paused node, or height 0 if there is none. It takes no lock and writes nothing.
func ReadHead(dataDirectory string) (height uint64, blockID chain.Hash, err error) {
	snapshotPaths, err := snapshot.ListFiles(dataDirectory)
	if err != nil && !errors.Is(err, fs.ErrNotExist) { // The subdirectories are missing until the first Open.
		return 0, chain.Hash{}, err
	}
	if len(snapshotPaths) > 0 {
		manifest, err := snapshot.ReadFileManifest(vfs.OS{}, snapshotPaths[0])
		if err != nil {
			return 0, chain.Hash{}, err
		}
		height, blockID = manifest.Height, manifest.BlockID
	}
	err = wal.ScanHeaders(dataDirectory, func(record chain.Record) {
		if record.Kind == chain.AcceptRecord && record.Height > height {
			height, blockID = record.Height, record.BlockID
		}
	})
	return height, blockID, err
}

// ListLoggedRanges returns the heights of the blocks that wal.ReadAcceptedHeaders finds, in ascending order.
// The history lacks the last ones after a power loss, or if the node exited before it executed them.
func ListLoggedRanges(dataDirectory string) ([]interval.Range, error) {
	blocks, err := wal.ReadAcceptedHeaders(dataDirectory)
	return interval.Merge(collections.Map(blocks, func(block *chain.Block) interval.Range {
		return interval.Range{First: block.Height, Last: block.Height}
	})), err
}

// ReadAcceptedHeader returns the header of the accepted block at height from a node's history, or from
// its log if a crash has cut the history short. It takes no lock and writes nothing.
func ReadAcceptedHeader(dataDirectory string, height uint64) (chain.Header, error) {
	block, err := history.ReadStoredBlock(dataDirectory, height)
	if err == nil {
		return block.Header, nil
	}
	headers, acceptedID := map[chain.Hash]chain.Header{}, chain.Hash{}
	err = errors.Join(err, wal.ScanHeaders(dataDirectory, func(record chain.Record) {
		if record.Height == height && record.Kind == chain.BlockRecord {
			headers[record.Block.ID] = record.Block.Header
		} else if record.Height == height && record.Kind == chain.AcceptRecord {
			acceptedID = record.BlockID
		}
	}))
	if header, isFound := headers[acceptedID]; isFound {
		return header, nil
	}
	return chain.Header{}, err
}
