package store

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/platform/vfs"
)

const (
	workloadHeight           = 24
	workloadSnapshotInterval = 7
	// workloadSyncHeight is the snapshot that the workload downloads. Backfill stores the blocks up to it.
	workloadSyncHeight = 8
)

// workload uses a Store as a node does, and remembers what the Store acknowledged.
type workload struct {
	blocks                          []chain.ExecutedBlock
	identity                        chain.ValidatorID
	committedHeight, snapshotHeight uint64
	// retry runs one step. It may repeat a step that failed.
	retry func(step func() error) error
}

func newWorkload() *workload {
	return &workload{blocks: buildChain(workloadHeight), retry: func(step func() error) error { return step() }}
}

func (w *workload) buildSnapshot(height uint64) (Manifest, []byte) {
	data := bytes.Repeat(w.blocks[height].ID[:], 40)
	return NewManifest(height, w.blocks[height].ID, data), data
}

// run continues from the contents of files to workloadHeight, or to the first error.
func (w *workload) run(t *testing.T, files vfs.FileSystem) (err error) {
	options := newTestOptions(files)
	options.ReportDamage = func(damage *DamageError) { t.Errorf("a crash was taken for damage: %v", damage) }
	options.MarkDirectory = "/marks"
	options.ReportOldDisk = func(_ chain.ValidatorID, evidence string) {
		t.Errorf("a crash was taken for an old disk: %s", evidence)
	}
	var store *Store
	if err := w.retry(func() (err error) { store, err = Open(testDirectory, options); return err }); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, store.Close()) }()
	logHeight := w.checkAcknowledged(t, store)
	var steps []func() error
	if w.snapshotHeight == 0 {
		steps = append(steps, func() error { return w.downloadSnapshot(store) })
	}
	for _, block := range w.blocks[max(w.snapshotHeight, workloadSyncHeight)+1:] {
		steps = append(steps, w.listBlockSteps(store, block, logHeight)...)
	}
	for _, step := range steps {
		if err := w.retry(step); err != nil {
			return err
		}
	}
	return w.retry(func() error { return w.backfillBlocks(store, workloadHeight) })
}

func (w *workload) listBlockSteps(store *Store, block chain.ExecutedBlock, logHeight uint64) (steps []func() error) {
	if block.Height > logHeight {
		steps = append(steps, func() (err error) {
			if err = store.Log.Commit(buildRecords(block)); err == nil {
				w.committedHeight = block.Height
			}
			return err
		})
	}
	steps = append(steps, func() error { return store.History.Append(block) }, func() error { return w.backfillBlocks(store, 1) })
	if block.Height%workloadSnapshotInterval == 0 {
		steps = append(steps, func() (err error) {
			if err = store.SaveSnapshot(w.buildSnapshot(block.Height)); err == nil {
				w.snapshotHeight = block.Height
			}
			return err
		})
	}
	return steps
}

func (w *workload) downloadSnapshot(store *Store) error {
	manifest, data := w.buildSnapshot(workloadSyncHeight)
	download, err := store.BeginDownload(manifest)
	if err != nil {
		return err
	}
	if err = download.WriteChunk(0, data); err == nil {
		_, err = download.Install()
	}
	if err == nil {
		w.snapshotHeight = workloadSyncHeight
	}
	return errors.Join(err, download.Close())
}

func (w *workload) backfillBlocks(store *Store, count int) error {
	for gaps := store.History.ListBackfillRanges(); len(gaps) > 0 && count > 0; gaps = store.History.ListBackfillRanges() {
		if err := backfillBelowChild(store.History, w.blocks[gaps[0].Last:gaps[0].Last+1]); err != nil {
			return err
		}
		count--
	}
	return nil
}

// checkAcknowledged checks a reopened Store, and returns the height of its log.
func (w *workload) checkAcknowledged(t *testing.T, store *Store) uint64 {
	if w.identity != 0 && store.GetIdentity() != w.identity {
		t.Fatalf("key is %s, expected %s", store.GetIdentity(), w.identity)
	}
	log, snapshotHeight := replayRange(t, store, w.blocks), store.Snapshots.getNewestHeight()
	if log.Last < w.committedHeight || log.First > snapshotHeight+1 || snapshotHeight < w.snapshotHeight {
		t.Fatalf("log %v and snapshot %d lack acknowledged commit %d or snapshot %d", log, snapshotHeight, w.committedHeight, w.snapshotHeight)
	}
	w.identity, w.committedHeight, w.snapshotHeight = store.GetIdentity(), log.Last, snapshotHeight
	for _, manifest := range store.Snapshots.List() {
		_, expected := w.buildSnapshot(manifest.Height)
		if actual, err := store.Snapshots.Read(manifest.Height); err != nil || !bytes.Equal(actual, expected) {
			t.Fatalf("snapshot %d is wrong: %v", manifest.Height, err)
		}
	}
	ranges := store.History.ListRanges()
	if snapshotHeight > workloadSyncHeight && !slices.ContainsFunc(ranges, func(r Range) bool { return r.Contains(workloadSyncHeight+1) && r.Contains(snapshotHeight) }) {
		t.Fatalf("history %v lacks blocks below snapshot %d, which no replay restores", ranges, snapshotHeight)
	}
	checkHistory(t, store.History, w.blocks)
	return log.Last
}

// finish runs the workload without faults and checks that nothing is missing.
func (w *workload) finish(t *testing.T, files *vfs.Memory) {
	files.SetFault(nil)
	require.NoError(t, w.run(t, files))
	useStore(t, newTestOptions(files), func(store *Store) {
		if height := w.checkAcknowledged(t, store); height != workloadHeight {
			t.Fatalf("log height is %d, expected %d", height, workloadHeight)
		}
		requireRanges(t, store.History, Range{1, workloadHeight})
	})
}

var errCrashed = errors.New("injected crash")

// failOperationsAfter fails every operation after the first operationCount.
func failOperationsAfter(files *vfs.Memory, operationCount int) {
	files.SetFault(func(vfs.Operation, string) error {
		if operationCount--; operationCount < 0 {
			return errCrashed
		}
		return nil
	})
}

// runUntilCrash reports whether the workload needed more than operationCount operations.
func (w *workload) runUntilCrash(t *testing.T, files *vfs.Memory, operationCount int) bool {
	failOperationsAfter(files, operationCount)
	err := w.run(t, files)
	if err != nil {
		requireErrorIs(t, err, errCrashed)
	}
	return err != nil
}

// Each run crashes once at the chosen operation, and again soon after its recovery began.
func TestCrashAtEveryOperation(t *testing.T) {
	// A survival of -1 is a process crash: the unsynced data stays, and stays unsynced.
	for _, survival := range []float64{-1, 0, 0.5, 0.9} {
		t.Run(fmt.Sprint("survival=", survival), func(t *testing.T) {
			t.Parallel()
			for operationCount := 0; ; operationCount++ {
				random := rand.New(rand.NewPCG(uint64(operationCount), 0))
				w, files := newWorkload(), vfs.NewMemory()
				if !w.runUntilCrash(t, files, operationCount) {
					return
				}
				if survival >= 0 {
					files = files.CutPower(random, survival)
				}
				w.runUntilCrash(t, files, random.IntN(40))
				w.finish(t, files.CutPower(random, max(survival, 0)))
			}
		})
	}
}

func TestFullDiskResumesAtEverySize(t *testing.T) {
	t.Parallel()
	for capacity := int64(0); ; capacity += 1237 {
		w, files, wasFull := newWorkload(), vfs.NewMemory(), false
		files.SetCapacity(capacity)
		w.retry = func(step func() error) error {
			err := step()
			if !IsDiskFull(err) {
				return err
			}
			// Nothing unwritten was acknowledged, even if the power fails now.
			crashed := &workload{w.blocks, w.identity, w.committedHeight, w.snapshotHeight, newWorkload().retry}
			crashed.finish(t, files.CutPower(rand.New(rand.NewPCG(uint64(capacity), 0)), 0.5))
			wasFull = true
			files.SetCapacity(math.MaxInt64)
			return step()
		}
		if err := w.run(t, files); IsDiskFull(err) {
			wasFull = true // Close could not seal the last segment.
		} else {
			require.NoError(t, err)
		}
		files.SetCapacity(math.MaxInt64)
		w.finish(t, files)
		if !wasFull {
			return
		}
	}
}

func TestFailedSyncIsPermanent(t *testing.T) {
	files, blocks := vfs.NewMemory(), buildChain(2)
	store, err := Open(testDirectory, newTestOptions(files))
	require.NoError(t, err)
	var isFailing atomic.Bool
	files.SetFault(func(operation vfs.Operation, _ string) error {
		if operation == vfs.SyncOperation && isFailing.Load() {
			return syscall.ENOSPC
		}
		return nil
	})
	isFailing.Store(true)
	require.NoError(t, store.History.Append(blocks[1]))
	requireErrorIs(t, store.History.Sync(), ErrSyncFailed)
	if err := store.Log.Commit(buildRecords(blocks[1])); !errors.Is(err, ErrSyncFailed) || IsDiskFull(err) {
		t.Fatalf("error is %v, expected a failed sync that is not retryable", err)
	}
	isFailing.Store(false)
	requireErrorIs(t, store.Log.Commit(buildRecords(blocks[1])), ErrSyncFailed)
	requireErrorIs(t, store.History.Append(blocks[2]), ErrSyncFailed)
	requireErrorIs(t, store.SaveSnapshot(NewManifest(1, blocks[1].ID, nil), nil), ErrSyncFailed)
	requireErrorIs(t, store.Close(), ErrSyncFailed)
}

// A restart reads from the page cache what a failed sync did not store, and must not take it for durable.
func TestRestartAfterEveryFailedSyncLosesNothing(t *testing.T) {
	t.Parallel()
	for syncCount := 0; ; syncCount++ {
		w, files, remainingSyncs := newWorkload(), vfs.NewMemory(), syncCount
		files.SetFault(func(operation vfs.Operation, _ string) error {
			if operation == vfs.SyncOperation {
				if remainingSyncs--; remainingSyncs == -1 {
					return syscall.EIO
				}
			}
			return nil
		})
		err := w.run(t, files)
		if remainingSyncs >= 0 {
			return
		}
		requireErrorIs(t, err, ErrSyncFailed)
		files.SetFault(nil)
		useStore(t, newTestOptions(files), func(store *Store) { w.checkAcknowledged(t, store) })
		stopsAfterRestart := *w
		stopsAfterRestart.finish(t, files.CutPower(rand.New(rand.NewPCG(0, 0)), 0))
		require.NoError(t, w.run(t, files))
		w.finish(t, files.CutPower(rand.New(rand.NewPCG(0, 0)), 0))
	}
}
