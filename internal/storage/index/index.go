// Package index finds the blocks of an account or of a nonce, in a Pebble database. It stores only heights,
// so the blocks supply every answer, and the index can be rebuilt from them.
//
// Blocks are added in runs of consecutive heights. Each run becomes one sorted table, which Pebble ingests
// atomically and without a log. A number in a key is its length and its big-endian bytes, so keys sort by it.
//
//	0                           formatVersion(4), and the coverage: first(8) last(8) lastID(32) epoch(4) for each range of heights
//	account(4) 1 lastHeight     the heights of one run with a transfer from or to the account, as differences from the last
//	account(4) 2 lastNonce      consecutive nonces that one run used, last first: a height's difference and a count for each group
//
// A nonce is used once, so the ranges of nonces are disjoint, and a look-up is one seek.
package index

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"math/bits"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	pebblevfs "github.com/cockroachdb/pebble/v2/vfs"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/chain/ancestry"
	"rowena.example/snownet/internal/chain/wire"
	"rowena.example/snownet/internal/platform/interval"
	"rowena.example/snownet/internal/platform/vfs"
	"rowena.example/snownet/internal/storage"
)

const (
	// formatVersion must change with the meaning of any key or value, since an entry that a seek misses looks like no transfer.
	formatVersion = 0x69647801

	heightsKind = 1
	noncesKind  = 2

	runFileName = "run.tmp"
	// cacheBytes holds the upper levels of the tables' own indexes. The page cache holds the rest.
	cacheBytes   = 8 << 20
	maxOpenFiles = 96
	// A compaction merges compactedRunCount runs at a time, and IsBusy holds from maxUncompactedRuns on.
	compactedRunCount  = 8
	maxUncompactedRuns = 32
)

var (
	coverageKey = []byte{0}
	errClosed   = errors.New("the index is closed")
)

// Coverage is a range of indexed heights. Head is its last block, and the others are its ancestors.
type Coverage struct {
	interval.Range
	Head ancestry.Head
}

// Index is an open database. Its methods are safe for concurrent use, but only one call of AddRun may run at a time.
type Index struct {
	options   *pebble.Options
	directory string
	coverage  atomic.Pointer[[]Coverage]
	failure   atomic.Pointer[error]
	scheduler compactionScheduler
	pacer     Pacer
	// isClosing fails the writes of tables, since a compaction can take minutes.
	isClosing atomic.Bool

	// Each call holds mutex for reading, since Pebble panics after its Close.
	mutex    sync.RWMutex
	database *pebble.DB
}

// Open opens or creates the index in directory. The caller must keep other processes from it.
func Open(files vfs.FileSystem, directory string) (*Index, error) {
	x := &Index{directory: directory}
	x.options = &pebble.Options{
		FS: fileSystem{files, x}, Logger: failureLogger{x}, FormatMajorVersion: pebble.FormatColumnarBlocks, DisableWAL: true,
		CacheSize: cacheBytes, MemTableSize: 64 << 10, MaxOpenFiles: maxOpenFiles, MaxManifestFileSize: 4 << 20, DisableTableStats: true,
		L0CompactionThreshold: compactedRunCount, L0StopWritesThreshold: 1 << 20, LBaseMaxBytes: 64 << 20,
		EventListener: &pebble.EventListener{BackgroundError: x.recordFailure, DataCorruption: func(info pebble.DataCorruptionInfo) { x.recordFailure(info.Details) }},
	}
	x.options.CompactionConcurrencyRange = func() (lower, upper int) { return 1, getMaxCompactions() }
	x.options.Experimental.CompactionScheduler = &x.scheduler
	x.options.Experimental.FileCacheShards, x.options.Experimental.ReadSamplingMultiplier = 1, -1
	x.options.Levels[0].BlockSize, x.options.TargetFileSizes[0] = 16<<10, 8<<20
	x.options.ApplyCompressionSettings(func() pebble.DBCompressionSettings { return pebble.DBCompressionFastest })
	// Zstandard saves a fifth of the last level, which holds most keys, and adds up to 170 µs to a seek. See journal/history-tiering.md.
	x.options.Levels[len(x.options.Levels)-1].Compression = func() *sstable.CompressionProfile { return sstable.ZstdCompression }
	x.options.EnsureDefaults()
	var err error
	if x.database, err = pebble.Open(directory, x.options); err != nil {
		return nil, fmt.Errorf("open the index in %s: %w", directory, err)
	}
	if err := cmp.Or(x.checkSequenceNumbers(), x.loadCoverage(), x.GetFailure()); err != nil {
		return nil, errors.Join(fmt.Errorf("read the index in %s: %w", directory, err), x.Close())
	}
	x.scheduler.startCompactions()
	return x, nil
}

// failureLogger keeps a failed write from ending the process. Pebble then returns the error too.
type failureLogger struct{ index *Index }

func (failureLogger) Infof(string, ...any)  {}
func (failureLogger) Errorf(string, ...any) {}

func (l failureLogger) Fatalf(format string, arguments ...any) {
	cause := errors.New("pebble failed")
	for _, argument := range arguments {
		if err, isError := argument.(error); isError {
			cause = err
		}
	}
	l.index.recordFailure(fmt.Errorf("%w (%s)", cause, fmt.Sprintf(format, arguments...)))
}

func (x *Index) recordFailure(err error) {
	if err != nil {
		x.failure.CompareAndSwap(nil, &err)
		x.scheduler.hasFailed.Store(true)
	}
}

// GetFailure returns the first error of a read, a write or a compaction. The Index must then be closed.
func (x *Index) GetFailure() error {
	if failure := x.failure.Load(); failure != nil {
		return *failure
	}
	return nil
}

// Close cancels the compactions, and waits for the calls in progress.
func (x *Index) Close() (err error) {
	x.isClosing.Store(true)
	x.scheduler.Unregister()
	x.mutex.Lock()
	defer x.mutex.Unlock()
	if x.database != nil {
		err, x.database = x.database.Close(), nil
	}
	return err
}

// Delete removes the index in directory, which must not be open. An interrupted call leaves none, or one that Open refuses.
func Delete(files vfs.FileSystem, directory string) error {
	entries, err := files.ListFiles(directory)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	for _, entry := range entries {
		if fileNamePattern.MatchString(entry.Name) {
			err = errors.Join(err, storage.RemoveIfExists(files, filepath.Join(directory, entry.Name)))
		}
	}
	return err
}

// useDatabase records an error of use as the failure.
func (x *Index) useDatabase(use func() error) error {
	x.mutex.RLock()
	defer x.mutex.RUnlock()
	if x.database == nil {
		return errClosed
	} else if x.GetFailure() == nil {
		x.recordFailure(use())
	}
	if err := x.GetFailure(); err != nil {
		return fmt.Errorf("the index in %s: %w", x.directory, err)
	}
	return nil
}

// checkSequenceNumbers verifies that every table is visible. Pebble takes a damaged record for the end of its MANIFEST, and
// can then list tables without their last sequence number. Reads would omit their entries, and a compaction would panic.
func (x *Index) checkSequenceNumbers() error {
	snapshot := x.database.NewSnapshot()
	nextNumber := x.database.Metrics().Snapshots.EarliestSeqNum
	levels, err := x.database.SSTables()
	for _, table := range slices.Concat(levels...) {
		if table.LargestSeqNum >= nextNumber {
			err = &storage.DamageError{Path: x.directory, Reason: fmt.Sprintf("table %s has sequence number %d, expected less than %d", table.FileNum, table.LargestSeqNum, nextNumber)}
		}
	}
	return errors.Join(err, snapshot.Close())
}

func (x *Index) loadCoverage() error {
	var coverage []Coverage
	x.coverage.Store(&coverage)
	value, closer, err := x.database.Get(coverageKey)
	if errors.Is(err, pebble.ErrNotFound) {
		return nil
	} else if err != nil {
		return err
	}
	reader := wire.NewReader(value)
	if version := reader.ReadUint32(); version != formatVersion {
		reader.Fail("it has format %#x, expected %#x", version, formatVersion)
	}
	for range reader.ReadCount(16 + len(chain.Hash{})) {
		heights := interval.Range{First: reader.ReadUint64(), Last: reader.ReadUint64()}
		coverage = append(coverage, Coverage{heights, ancestry.Head{Height: heights.Last, BlockID: reader.ReadHash(), Epoch: reader.ReadUint32()}})
	}
	return errors.Join(reader.Finish(), closer.Close())
}

// ListCoverage returns the indexed heights, in ascending order. The caller must not modify the result.
func (x *Index) ListCoverage() []Coverage { return *x.coverage.Load() }

// ListRanges is ListCoverage without the IDs.
func (x *Index) ListRanges() (ranges []interval.Range) {
	for _, covered := range x.ListCoverage() {
		ranges = append(ranges, covered.Range)
	}
	return ranges
}

// IsBusy reports whether further runs should wait for a compaction, since each one slows every seek.
func (x *Index) IsBusy() (isBusy bool) {
	_ = x.useDatabase(func() error { // The next AddRun reports a failure.
		x.scheduler.grantWaiting()
		isBusy = x.database.Metrics().Levels[0].Sublevels >= maxUncompactedRuns
		return nil
	})
	return isBusy
}

// AddRun durably adds run, which must not be empty, and whose heights the index must lack.
func (x *Index) AddRun(run *Run) error {
	if len(interval.Intersect(x.ListRanges(), []interval.Range{run.heights.Range})) > 0 {
		return fmt.Errorf("some of heights %d to %d are indexed already", run.heights.First, run.heights.Last)
	}
	coverage := addCoverage(x.ListCoverage(), run.heights)
	return x.useDatabase(func() error {
		path := filepath.Join(x.directory, runFileName)
		err := x.writeTable(path, coverage, run)
		if err == nil {
			err = x.database.Ingest(context.Background(), []string{path})
		}
		if err != nil {
			_ = x.options.FS.Remove(path) // The next run replaces it.
			return err
		}
		x.coverage.Store(&coverage)
		return nil
	})
}

func addCoverage(coverage []Coverage, added Coverage) (merged []Coverage) {
	for _, next := range slices.SortedFunc(slices.Values(append(slices.Clone(coverage), added)), func(a, b Coverage) int { return cmp.Compare(a.First, b.First) }) {
		if last := len(merged) - 1; last >= 0 && merged[last].Last+1 == next.First {
			merged[last].Last, merged[last].Head = next.Last, next.Head
		} else {
			merged = append(merged, next)
		}
	}
	return merged
}

func (x *Index) writeTable(path string, coverage []Coverage, run *Run) error {
	file, err := x.options.FS.Create(path, pebblevfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	writer := sstable.NewWriter(objstorageprovider.NewFileWritable(file), x.options.MakeWriterOptions(0, x.database.TableFormat()))
	value := binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(nil, formatVersion), uint32(len(coverage)))
	for _, covered := range coverage {
		value = append(binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(value, covered.First), covered.Last), covered.Head.BlockID[:]...)
		value = binary.BigEndian.AppendUint32(value, covered.Head.Epoch)
	}
	if err = writer.Set(coverageKey, value); err == nil {
		err = run.writeEntries(writer.Set)
	}
	return errors.Join(err, writer.Close())
}

func appendKey(buffer []byte, account uint32, kind byte, number uint64) []byte {
	length := (bits.Len64(number) + 7) / 8
	buffer = append(binary.BigEndian.AppendUint32(buffer, account), kind<<4|byte(length))
	return binary.BigEndian.AppendUint64(buffer, number<<(64-8*length))[:len(buffer)+length]
}

// visitEntries calls visit for the entries of one account and kind from minNumber on, until it returns false.
func (x *Index) visitEntries(account uint32, kind byte, minNumber uint64, visit func(number uint64, value *valueReader) bool) error {
	return x.useDatabase(func() error {
		iterator, err := x.database.NewIter(&pebble.IterOptions{LowerBound: appendKey(nil, account, kind, minNumber), UpperBound: appendKey(nil, account, kind+1, 0)})
		if err != nil {
			return err
		}
		for hasNext := iterator.First(); hasNext; hasNext = iterator.Next() {
			var number uint64
			for _, digit := range iterator.Key()[5:] {
				number = number<<8 | uint64(digit)
			}
			value := valueReader(iterator.Value())
			if !visit(number, &value) {
				break
			}
		}
		return iterator.Close()
	})
}

// valueReader is the rest of a value, whose checksum Pebble has verified.
type valueReader []byte

func (r *valueReader) readUnsigned() uint64 {
	number, length := binary.Uvarint(*r)
	*r = (*r)[length:]
	return number
}

func (r *valueReader) readSigned() int64 {
	number, length := binary.Varint(*r)
	*r = (*r)[length:]
	return number
}

// FindNonceHeight returns the height of the block that used key, or 0 if no indexed block did.
func (x *Index) FindNonceHeight(key chain.NonceKey) (height uint64, err error) {
	err = x.visitEntries(key.Account, noncesKind, key.Nonce, func(lastNonce uint64, value *valueReader) bool {
		groupHeight := uint64(0)
		for distance := lastNonce - key.Nonce; len(*value) > 0; {
			groupHeight += uint64(value.readSigned())
			count := max(value.readUnsigned(), 1) // The last group omits a count of 1.
			if distance < count {
				height = groupHeight
				break
			}
			distance -= count
		}
		return false
	})
	return height, err
}

// ListAccountHeights returns the first maxCount indexed heights within heights that have a transfer from or to account.
func (x *Index) ListAccountHeights(account uint32, heights interval.Range, maxCount int) (found []uint64, err error) {
	err = x.visitEntries(account, heightsKind, heights.First, func(lastHeight uint64, value *valueReader) bool {
		entryStart := len(found)
		for height := lastHeight; height >= heights.First; height -= value.readUnsigned() {
			if height <= heights.Last {
				found = append(found, height)
			}
			if len(*value) == 0 {
				break
			}
		}
		slices.Reverse(found[entryStart:])
		return len(found) < maxCount && lastHeight < heights.Last
	})
	return found[:min(len(found), maxCount)], err
}
