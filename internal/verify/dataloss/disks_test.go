package dataloss

import (
	"encoding/binary"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"time"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/platform/vfs"
	"rowena.example/snownet/internal/storage/frame"
	"rowena.example/snownet/internal/storage/snapshot"
)

// location is the part of a data directory that holds a blockCopy.
type location string

const (
	inHistory    location = "history"
	inLog        location = "log"
	inQuarantine location = "quarantine"
	// inPrunedLog is the newest snapshot's block and its ancestors in a log, which stay only until their segment is full.
	// A block of another branch is inLog at any height.
	inPrunedLog location = "pruned log"
)

// blockCopy is an intact copy of a block.
type blockCopy struct {
	node     string
	location location
	// isAccepted says that the node has accepted the block. A log also holds undecided ones.
	isAccepted bool
}

// diskContents lists the copies of each stored block.
type diskContents map[*block][]blockCopy

// segment is what one file of a history or of a log holds.
type segment struct {
	info        fs.FileInfo
	blocks      []*block
	acceptedIDs []chain.Hash
}

// segmentPattern captures the quarantine's prefix, the file's number, and the suffix of a log segment.
var segmentPattern = regexp.MustCompile(`^(\d{4}-)?(\d{5,})(?:(-\d+\.log)|\.\w+\.(?:open|sealed|damaged))$`)

// diskReader reads the data directories of running or stopped nodes, and adds their blocks to tree.
type diskReader struct {
	tree  *blockTree
	cache map[string]segment
}

// readDisks reads the data directories that match pattern. A file that is renamed meanwhile may be missed.
func (r *diskReader) readDisks(pattern string) (diskContents, error) {
	directories, err := filepath.Glob(pattern)
	contents := diskContents{}
	for _, directory := range directories {
		err = errors.Join(err, r.readDisk(directory, contents))
	}
	return contents, err
}

func (r *diskReader) readDisk(dataDirectory string, contents diskContents) error {
	paths, err := filepath.Glob(filepath.Join(dataDirectory, "*", "*"))
	blocks, isAccepted := map[location][]*block{}, map[chain.Hash]bool{}
	var newest snapshot.Manifest
	for _, path := range paths {
		if height, err := strconv.ParseUint(strings.TrimSuffix(filepath.Base(path), snapshot.SnapshotSuffix), 10, 64); err == nil && height > newest.Height {
			if manifest, err := snapshot.ReadFileManifest(vfs.OS{}, path); err == nil { // The node cannot use a damaged one either.
				newest = manifest
			}
		}
		match := segmentPattern.FindStringSubmatch(filepath.Base(path))
		if match == nil {
			continue
		}
		fileNumber, _ := strconv.ParseUint(match[2], 10, 64) // The pattern admits only digits.
		read, err := r.readSegment(path, fileNumber, match[3] != "")
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		part := location(filepath.Base(filepath.Dir(path)))
		if match[1] != "" {
			part = inQuarantine
		}
		blocks[part] = append(blocks[part], read.blocks...)
		for _, id := range read.acceptedIDs {
			isAccepted[id] = true
		}
	}
	for part, list := range blocks {
		for _, stored := range list {
			held := blockCopy{filepath.Base(filepath.Dir(dataDirectory)), part, isAccepted[stored.id]}
			if part == inLog && stored.height <= newest.Height && r.tree.isAncestor(stored, r.tree.blocks[newest.BlockID]) {
				held.location = inPrunedLog
			}
			contents[stored] = append(contents[stored], held)
		}
	}
	return err
}

func (r *diskReader) readSegment(path string, fileNumber uint64, isLog bool) (read segment, err error) {
	if read.info, err = os.Stat(path); err != nil {
		return segment{}, err
	}
	if cached, ok := r.cache[path]; ok && os.SameFile(cached.info, read.info) && cached.info.ModTime().Equal(read.info.ModTime()) {
		return cached, nil
	}
	// Two writes within one tick of the file system's clock have the same time.
	isCacheable := time.Since(read.info.ModTime()) > 5*time.Second
	data, err := os.ReadFile(path)
	if err != nil {
		return segment{}, err
	}
	for found := range frame.FindValid(data, frame.Position{FileNumber: fileNumber}) {
		// A log's frame is a list of length(4) record, and a history's begins with length(4) block.
		for payload := found.Payload; found.Kind == frame.Data && len(payload) > 0; {
			end := 4 + binary.BigEndian.Uint32(payload)
			var record chain.Record
			if isLog {
				record, err = chain.DecodeRecord(payload[4:end])
				payload = payload[end:]
			} else if record.Block, err = chain.DecodeBlock(payload[4:end]); err == nil {
				record.Kind, record.BlockID, payload = chain.AcceptRecord, record.Block.ID, nil
			}
			if err != nil {
				return segment{}, err
			}
			if record.Block != nil {
				read.blocks = append(read.blocks, r.tree.addBlock(record.Block))
			}
			if record.Kind == chain.AcceptRecord {
				read.acceptedIDs = append(read.acceptedIDs, record.BlockID)
			}
		}
	}
	if isCacheable {
		r.cache[path] = read
	}
	return read, nil
}
