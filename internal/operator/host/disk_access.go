package host

import (
	"context"
	"path/filepath"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/node/lineage"
	"rowena.example/snownet/internal/node/nodeconfig"
	"rowena.example/snownet/internal/node/p2p"
	"rowena.example/snownet/internal/platform/interval"
	"rowena.example/snownet/internal/platform/vfs"
	"rowena.example/snownet/internal/storage/history"
	"rowena.example/snownet/internal/storage/snapshot"
	"rowena.example/snownet/internal/storage/store"
)

// Disk is the only access of other packages to a node's data directory. It exists only for a directory
// whose labels were checked, and does not reveal its path. Its methods only read, so the node may be running.
type Disk struct{ directory string }

// StoppedDisk is the Disk of a node that cannot start. It is valid only within RunWhileStopped.
type StoppedDisk struct {
	Disk
	files         vfs.FileSystem
	markDirectory string
}

// InspectDisk returns the Disk of the named node, or a *label.UnavailableError.
func (l *Local) InspectDisk(name string) (Disk, error) {
	current, err := l.readRecord(name)
	if err != nil {
		return Disk{}, err
	}
	if err := l.inspectLabels(current).checkUsable(); err != nil {
		return Disk{}, err
	}
	return Disk{current.DataDirectory}, nil
}

// RunWhileStopped calls run with the node's disk, and keeps the node from starting
// meanwhile. It fails if the node runs, or its data directory is unavailable.
func (l *Local) RunWhileStopped(ctx context.Context, name string, run func(StoppedDisk) error) error {
	return l.runNodeStopped(ctx, name, func(current *record) error {
		if err := l.finishInterruptedWipe(current); err != nil {
			return err
		}
		disk, err := l.InspectStoppedDisk(name)
		if err != nil {
			return err
		}
		return run(disk)
	})
}

// InspectStoppedDisk is for a process whose parent is within RunWhileStopped for the named node.
func (l *Local) InspectStoppedDisk(name string) (StoppedDisk, error) {
	disk, err := l.InspectDisk(name)
	if err != nil {
		return StoppedDisk{}, err
	}
	return StoppedDisk{disk, l.Environment.Files, l.getMarkDirectory(name)}, nil
}

// ReadHead is store.ReadHead.
func (d Disk) ReadHead() (height uint64, blockID chain.Hash, err error) {
	return store.ReadHead(d.directory)
}

// ReadAcceptedHeader is store.ReadAcceptedHeader.
func (d Disk) ReadAcceptedHeader(height uint64) (chain.Header, error) {
	return store.ReadAcceptedHeader(d.directory, height)
}

// ReadAncestry is store.ReadAncestry.
func (d Disk) ReadAncestry(genesis *chain.Genesis) (*store.DiskAncestry, error) {
	return store.ReadAncestry(d.directory, genesis)
}

// ReadHistoryHead is history.ReadHead.
func (d Disk) ReadHistoryHead(maxHeight uint64) (height uint64, blockID chain.Hash, err error) {
	return history.ReadHead(d.directory, maxHeight)
}

// ListIntactRanges is history.ListIntactRanges.
func (d Disk) ListIntactRanges(ctx context.Context) ([]interval.Range, error) {
	return history.ListIntactRanges(ctx, d.directory)
}

// ReadHighestRun is history.ReadHighestRun.
func (d Disk) ReadHighestRun(ctx context.Context, heights interval.Range, maxBytes int) (encoded []byte, err error) {
	return history.ReadHighestRun(ctx, d.directory, heights, maxBytes)
}

// NewHistoryReader is history.NewReader.
func (d Disk) NewHistoryReader() (*history.Reader, error) { return history.NewReader(d.directory) }

// ListSnapshotFiles is snapshot.ListFiles.
func (d Disk) ListSnapshotFiles() ([]string, error) { return snapshot.ListFiles(d.directory) }

// ReadVerdict is lineage.ReadVerdict.
func (d Disk) ReadVerdict() *lineage.Verdict { return lineage.ReadVerdict(d.directory) }

// ReadPeers is p2p.ReadPeerFile.
func (d Disk) ReadPeers(genesisHash chain.Hash) ([]p2p.Peer, error) {
	return p2p.ReadPeerFile(filepath.Join(d.directory, nodeconfig.PeerFileName), genesisHash)
}

// UseStore opens the data directory as its node would, except that it prunes no history.
func (d StoppedDisk) UseStore(use func(*store.Store) error) error {
	return store.Use(d.directory, store.Options{Files: d.files, Archive: true, RepairLog: true, MarkDirectory: d.markDirectory}, use)
}

// UseNewStore is UseStore for a node that has never run, and so has no marks and no log to repair.
func (d StoppedDisk) UseNewStore(use func(*store.Store) error) error {
	return store.Use(d.directory, store.Options{Files: d.files, Archive: true}, use)
}

// LinkHistory is history.Link from the store in sourceDirectory.
func (d StoppedDisk) LinkHistory(sourceDirectory string) error {
	return history.Link(sourceDirectory, d.directory)
}

// CopyHistory is history.Copy from the store in sourceDirectory.
func (d StoppedDisk) CopyHistory(sourceDirectory string) error {
	return history.Copy(sourceDirectory, d.directory)
}

// RemoveVerdict is lineage.RemoveVerdict.
func (d StoppedDisk) RemoveVerdict() error { return lineage.RemoveVerdict(d.files, d.directory) }
