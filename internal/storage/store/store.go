package store

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"sync"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/platform/vfs"
	"rowena.example/snownet/internal/storage"
	"rowena.example/snownet/internal/storage/history"
	"rowena.example/snownet/internal/storage/quarantine"
	"rowena.example/snownet/internal/storage/snapshot"
	"rowena.example/snownet/internal/storage/wal"
)

const (
	// DefaultRetentionBytes leaves half of a validator's 1 GiB to the log and the snapshots.
	DefaultRetentionBytes = 512 << 20

	defaultLogSegmentBytes = 8 << 20
)

// Options configure a Store. The zero value is the default.
type Options struct {
	// Files defaults to the operating system's file system.
	Files vfs.FileSystem
	// Archive keeps all history instead of RetentionBytes of it.
	Archive        bool
	RetentionBytes int64
	// RequiresCopies limits pruning to the heights that History.Prune is given.
	RequiresCopies bool
	// MinBackfillHeight is the lowest height in GetBackfillRange, unless the history is an archive.
	MinBackfillHeight uint64
	// Stores are those to which an archive tiers its history. The default is those of the last Open.
	Stores history.StoreConfig
	// MarksNewStores says that an operator has just named Stores, so those without an ID on which no stub relies get a marker.
	MarksNewStores bool
	// IsStaged says that no node runs on the history, so its newest blocks may be tiered although no snapshot covers them.
	IsStaged bool
	// LogSegmentBytes is the size at which the log starts a new file.
	LogSegmentBytes int64
	// InitialID is the key for a directory that has none. The default is a random key.
	InitialID chain.ValidatorID
	// RepairLog lets Open quarantine a damaged log together with its key, and continue as a new
	// validator that catches up from peers. Without it Open returns the *DamageError.
	RepairLog bool
	// OmitsLog leaves the log unread and Store.Log nil, for a caller that uses only the history and reads snapshots.
	OmitsLog bool
	// MarkDirectory is where the log's high-water mark is kept, outside the data directory. Without it
	// Open can compare the log only with the history.
	MarkDirectory string
	// ReportOldDisk is called by Open after it replaced a key whose log may lack votes.
	ReportOldDisk func(retiredID chain.ValidatorID, evidence string)
	// ReportDamage is called, on any goroutine, after a damaged file is moved to quarantine. It
	// must not use the Store.
	ReportDamage func(*storage.DamageError)
}

// Store is an open data directory.
type Store struct {
	Log       *wal.Log
	Snapshots *snapshot.Directory
	History   *history.History

	directory string
	options   Options
	lock      io.Closer
	// instances maps each directory that had a label in Open to its instance.
	instances map[string]chain.InstanceID
	// pruneMutex keeps CheckFiles from missing a file that a new snapshot has made obsolete.
	pruneMutex sync.Mutex
}

// Open locks a data directory, creating it if necessary, and recovers from any crash. A directory
// without a log, without a key or with an old log gets a new key. A damaged snapshot or block is dropped
// whenever it is found, since peers can replace it.
func Open(directory string, options Options) (*Store, error) {
	if options.RetentionBytes < 0 || options.LogSegmentBytes < 0 {
		return nil, fmt.Errorf("retention of %d bytes and log segments of %d bytes must not be negative", options.RetentionBytes, options.LogSegmentBytes)
	}
	options.Files = cmp.Or[vfs.FileSystem](options.Files, vfs.OS{})
	options.RetentionBytes = cmp.Or(options.RetentionBytes, DefaultRetentionBytes)
	options.LogSegmentBytes = cmp.Or(options.LogSegmentBytes, defaultLogSegmentBytes)
	store := &Store{directory: filepath.Clean(directory), options: options}
	if err := store.openParts(); err != nil {
		return nil, fmt.Errorf("open data directory %s: %w", directory, errors.Join(err, store.Close()))
	}
	return store, nil
}

// Use opens a data directory, calls use and closes it.
func Use(directory string, options Options, use func(*Store) error) error {
	store, err := Open(directory, options)
	if err != nil {
		return err
	}
	return errors.Join(use(store), store.Close())
}

func (s *Store) openParts() (err error) {
	files := s.options.Files
	if err := files.MakeDirectory(s.directory); err != nil {
		return err
	}
	if s.lock, err = files.Lock(filepath.Join(s.directory, storage.LockFileName)); err != nil {
		return err
	}
	if err := s.readInstances(); err != nil {
		return err
	}
	for _, name := range storage.SubdirectoryNames {
		path := filepath.Join(s.directory, name)
		if err := files.MakeDirectory(path); err != nil {
			return err
		}
		// The last process may have exited between a rename and its sync.
		if err := files.SyncDirectory(path); err != nil {
			return err
		}
	}
	damagedFiles := quarantine.New(files, filepath.Join(s.directory, storage.QuarantineDirectoryName), s.options.ReportDamage)
	if s.Snapshots, err = snapshot.Open(files, filepath.Join(s.directory, storage.SnapshotDirectoryName), damagedFiles); err != nil {
		return err
	}
	historyOptions := history.Options{
		Files: files, Archive: s.options.Archive, RetentionBytes: s.options.RetentionBytes,
		RequiresCopies: s.options.RequiresCopies, MinBackfillHeight: s.options.MinBackfillHeight, Stores: s.options.Stores,
		MarksNewStores: s.options.MarksNewStores, IsStaged: s.options.IsStaged,
	}
	if s.History, err = history.Open(filepath.Join(s.directory, storage.HistoryDirectoryName), historyOptions, s.Snapshots, damagedFiles); err != nil {
		return err
	}
	if s.options.OmitsLog {
		return nil
	}
	logOptions := wal.Options{
		Files: files, SegmentBytes: s.options.LogSegmentBytes, InitialID: s.options.InitialID,
		MarkDirectory: s.options.MarkDirectory, ReportOldDisk: s.options.ReportOldDisk,
		GetSnapshotBlock: s.Snapshots.GetNewestBlock, GetHistoryHeight: s.History.GetStoredHeight,
		IsRedundant: s.isRedundant, Quarantine: damagedFiles,
	}
	s.Log, err = wal.Open(s.directory, logOptions)
	if damage, ok := errors.AsType[*storage.DamageError](err); ok && s.options.RepairLog {
		if err = damagedFiles.MoveLog(filepath.Join(s.directory, storage.LogDirectoryName), damage); err == nil {
			s.Log, err = wal.Open(s.directory, logOptions)
		}
	}
	return err
}

// isRedundant is wal.Options.IsRedundant.
func (s *Store) isRedundant(height uint64, id chain.Hash) bool {
	_, isStored := s.History.FindParentID(height, id)
	return isStored || s.History.FindAncestorID(height) == id
}

// GetIdentity returns the validator's key.
func (s *Store) GetIdentity() chain.ValidatorID { return s.Log.GetIdentity() }

// BeginDownload starts or resumes the download of a snapshot. Its installation has the effects of SaveSnapshot.
func (s *Store) BeginDownload(manifest snapshot.Manifest) (*snapshot.Download, error) {
	return s.Snapshots.BeginDownload(manifest, s.installSnapshot)
}

// SetSchedule sets the heights of the chain's snapshots and of their commitments. Until then every
// snapshot counts as scheduled, and no history is pruned.
func (s *Store) SetSchedule(parameters chain.Parameters) {
	s.Snapshots.SetSchedule(parameters)
	s.History.RequestMaintenance() // The retention may be lower than at the last start.
}

// SaveSnapshot is WriteSnapshot for an encoded state in memory, whose Manifest comes from NewManifest.
func (s *Store) SaveSnapshot(manifest snapshot.Manifest, data []byte) error {
	return s.WriteSnapshot(snapshot.Encoder{Height: manifest.Height, BlockID: manifest.BlockID, Size: manifest.Size, Write: func(output io.Writer) error {
		_, err := output.Write(data)
		return err
	}})
}

// WriteSnapshot durably stores a state, and prunes the log up to it. A restart replays nothing at or
// below the snapshot, so append those blocks to the History first; WriteSnapshot syncs them.
func (s *Store) WriteSnapshot(encoder snapshot.Encoder) error {
	err := s.Snapshots.WriteSnapshot(encoder, s.installSnapshot)
	s.Log.RecordFailure(err)
	return err
}

// installSnapshot passes ErrSyncFailed on to Commit and CheckFiles, so the node stops even if the caller retries.
func (s *Store) installSnapshot(manifest snapshot.Manifest, createFile func(path string) error) (err error) {
	defer func() { s.Log.RecordFailure(err) }()
	if err := s.History.Sync(); err != nil {
		return err
	}
	s.pruneMutex.Lock()
	defer s.pruneMutex.Unlock()
	if err := s.Snapshots.AddSnapshot(manifest, createFile); err != nil {
		return err
	}
	return s.Log.Prune(s.Snapshots.GetNewestHeight())
}

// Usage is the size of a data directory and the space left on the fullest of its file systems, in bytes.
type Usage struct{ UsedBytes, FreeBytes int64 }

// GetUsage measures the data directory, quarantine included. It lists every file. A subdirectory that
// cannot be listed adds nothing to UsedBytes, so that FreeBytes never depends on a listing.
func (s *Store) GetUsage() (usage Usage, err error) {
	usage.FreeBytes, err = s.GetFreeBytes()
	for _, name := range append([]string{storage.IndexDirectoryName}, storage.SubdirectoryNames...) {
		path := filepath.Join(s.directory, name)
		entries, _ := s.options.Files.ListFiles(path)
		for _, entry := range entries {
			usage.UsedBytes += entry.Size
		}
	}
	return usage, err
}

// GetFreeBytes returns Usage.FreeBytes, and lists no files.
func (s *Store) GetFreeBytes() (int64, error) {
	minFreeBytes, err := s.options.Files.GetFreeBytes(s.directory)
	for _, name := range storage.SubdirectoryNames {
		if freeBytes, err := s.options.Files.GetFreeBytes(filepath.Join(s.directory, name)); err == nil {
			minFreeBytes = min(minFreeBytes, freeBytes)
		}
	}
	return minFreeBytes, err
}

// Close syncs the history, closes every file and releases the lock. Call it once.
func (s *Store) Close() (err error) {
	if s.History != nil {
		err = s.History.Close()
	}
	if s.Log != nil {
		err = errors.Join(err, s.Log.Close())
	}
	if s.lock != nil {
		err = errors.Join(err, s.lock.Close())
	}
	return err
}

// CreateIdentity prepares the data directory of a genesis validator: an empty log with the key
// id. Repeating the call is harmless. It refuses a directory that has another key. Never call it
// for a validator that has run, since a key must not outlive its votes.
func CreateIdentity(directory string, id chain.ValidatorID) error {
	if id == 0 {
		return errors.New("validator ID must not be 0")
	}
	return Use(directory, Options{InitialID: id, Archive: true}, func(store *Store) error {
		if existing := store.GetIdentity(); existing != id {
			return fmt.Errorf("%s already belongs to validator %s, not %s", directory, existing, id)
		}
		return nil
	})
}

// RestoreQuarantinedHistory calls History.RestoreQuarantined. If that puts the history ahead of the log, it
// replaces the key, which the next Open would otherwise do after the caller has read it.
func (s *Store) RestoreQuarantinedHistory(maxHeight uint64) error {
	previousHeight := s.History.GetNewestRange().Last
	_ = s.History.RestoreQuarantined(maxHeight) // After a failure the files stay in quarantine, and an archive node reports the gap.
	if s.History.GetNewestRange().Last <= max(previousHeight, s.Log.GetAcceptedHeightAtOpen()) {
		return nil
	}
	_, err := s.Log.ReplaceIdentity()
	return err
}
