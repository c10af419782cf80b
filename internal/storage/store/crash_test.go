package store_test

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
	"rowena.example/snownet/internal/platform/interval"
	"rowena.example/snownet/internal/platform/vfs"
	"rowena.example/snownet/internal/storage"
	"rowena.example/snownet/internal/storage/snapshot"
	"rowena.example/snownet/internal/storage/store"
	"rowena.example/snownet/internal/storage/storetest"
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
	return &workload{blocks: storetest.BuildChain(workloadHeight), retry: func(step func() error) error { return step() }}
}

func (w *workload) buildSnapshot(height uint64) (snapshot.Manifest, []byte) {
	data := bytes.Repeat(w.blocks[height].ID[:], 40)
	return snapshot.NewManifest(height, w.blocks[height].ID, data), data
}

// run continues from the contents of files to workloadHeight, or to the first error.
func (w *workload) run(t *testing.T, files vfs.FileSystem) (err error) {
	options := storetest.NewTestOptions(files)
	options.ReportDamage = func(damage *storage.DamageError) { t.Errorf("a crash was taken for damage: %v", damage) }
	options.MarkDirectory = "/marks"
	options.ReportOldDisk = func(_ chain.ValidatorID, evidence string) {
		t.Errorf("a crash was taken for an old disk: %s", evidence)
	}
	var dataStore *store.Store
	if err := w.retry(func() (err error) { dataStore, err = store.Open(storetest.TestDirectory, options); return err }); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, dataStore.Close()) }()
	logHeight := w.checkAcknowledged(t, dataStore)
	var steps []func() error
	if w.snapshotHeight == 0 {
		steps = append(steps, func() error { return w.downloadSnapshot(dataStore) })
	}
	for _, block := range w.blocks[max(w.snapshotHeight, workloadSyncHeight)+1:] {
		steps = append(steps, w.listBlockSteps(dataStore, block, logHeight)...)
	}
	for _, step := range steps {
		if err := w.retry(step); err != nil {
			return err
		}
	}
	return w.retry(func() error { return w.backfillBlocks(dataStore, workloadHeight) })
}

func (w *workload) listBlockSteps(dataStore *store.Store, block chain.ExecutedBlock, logHeight uint64) (steps []func() error) {
	if block.Height > logHeight {
		steps = append(steps, func() (err error) {
			if err = dataStore.Log.Commit(storetest.BuildRecords(block)); err == nil {
				w.committedHeight = block.Height
			}
			return err
		})
	}
	steps = append(steps, func() error { return dataStore.History.Append(block) }, func() error { return w.backfillBlocks(dataStore, 1) })
	if block.Height%workloadSnapshotInterval == 0 {
		steps = append(steps, func() (err error) {
			if err = dataStore.SaveSnapshot(w.buildSnapshot(block.Height)); err == nil {
				w.snapshotHeight = block.Height
			}
			return err
		})
	}
	return steps
}

func (w *workload) downloadSnapshot(dataStore *store.Store) error {
	manifest, data := w.buildSnapshot(workloadSyncHeight)
	download, err := dataStore.BeginDownload(manifest)
	if err != nil {
		return err
	}
	if err = download.WriteChunk(0, data); err == nil {
		err = download.Install()
	}
	if err == nil {
		w.snapshotHeight = workloadSyncHeight
	}
	return errors.Join(err, download.Close())
}

func (w *workload) backfillBlocks(dataStore *store.Store, count int) error {
	for gaps := dataStore.History.ListBackfillRanges(); len(gaps) > 0 && count > 0; gaps = dataStore.History.ListBackfillRanges() {
		if err := storetest.BackfillBelowChild(dataStore.History, w.blocks[gaps[0].Last:gaps[0].Last+1]); err != nil {
			return err
		}
		count--
	}
	return nil
}

// checkAcknowledged checks a reopened Store, and returns the height of its log.
func (w *workload) checkAcknowledged(t *testing.T, dataStore *store.Store) uint64 {
	if w.identity != 0 && dataStore.GetIdentity() != w.identity {
		t.Fatalf("key is %s, expected %s", dataStore.GetIdentity(), w.identity)
	}
	log, snapshotHeight := storetest.ReplayRange(t, dataStore, w.blocks), dataStore.Snapshots.GetNewestHeight()
	if log.Last < w.committedHeight || log.First > snapshotHeight+1 || snapshotHeight < w.snapshotHeight {
		t.Fatalf("log %v and snapshot %d lack acknowledged commit %d or snapshot %d", log, snapshotHeight, w.committedHeight, w.snapshotHeight)
	}
	w.identity, w.committedHeight, w.snapshotHeight = dataStore.GetIdentity(), log.Last, snapshotHeight
	for _, manifest := range dataStore.Snapshots.List() {
		_, expected := w.buildSnapshot(manifest.Height)
		if actual, err := dataStore.Snapshots.Read(manifest.Height); err != nil || !bytes.Equal(actual, expected) {
			t.Fatalf("snapshot %d is wrong: %v", manifest.Height, err)
		}
	}
	ranges := dataStore.History.ListRanges()
	if snapshotHeight > workloadSyncHeight && !slices.ContainsFunc(ranges, func(r interval.Range) bool { return r.Contains(workloadSyncHeight+1) && r.Contains(snapshotHeight) }) {
		t.Fatalf("history %v lacks blocks below snapshot %d, which no replay restores", ranges, snapshotHeight)
	}
	storetest.CheckHistory(t, dataStore.History, w.blocks)
	return log.Last
}

// finish runs the workload without faults and checks that nothing is missing.
func (w *workload) finish(t *testing.T, files *vfs.Memory) {
	files.SetFault(nil)
	require.NoError(t, w.run(t, files))
	storetest.UseStore(t, storetest.NewTestOptions(files), func(dataStore *store.Store) {
		if height := w.checkAcknowledged(t, dataStore); height != workloadHeight {
			t.Fatalf("log height is %d, expected %d", height, workloadHeight)
		}
		storetest.RequireRanges(t, dataStore.History, interval.Range{First: 1, Last: workloadHeight})
	})
}

// runUntilCrash reports whether the workload needed more than operationCount operations.
func (w *workload) runUntilCrash(t *testing.T, files *vfs.Memory, operationCount int) bool {
	storetest.FailOperationsAfter(files, operationCount)
	err := w.run(t, files)
	if err != nil {
		storetest.RequireErrorIs(t, err, storetest.ErrCrashed)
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
			if !storage.IsDiskFull(err) {
				return err
			}
			// Nothing unwritten was acknowledged, even if the power fails now.
			crashed := &workload{w.blocks, w.identity, w.committedHeight, w.snapshotHeight, newWorkload().retry}
			crashed.finish(t, files.CutPower(rand.New(rand.NewPCG(uint64(capacity), 0)), 0.5))
			wasFull = true
			files.SetCapacity(math.MaxInt64)
			return step()
		}
		if err := w.run(t, files); storage.IsDiskFull(err) {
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
	files, blocks := vfs.NewMemory(), storetest.BuildChain(2)
	dataStore, err := store.Open(storetest.TestDirectory, storetest.NewTestOptions(files))
	require.NoError(t, err)
	var isFailing atomic.Bool
	files.SetFault(func(operation vfs.Operation, _ string) error {
		if operation == vfs.SyncOperation && isFailing.Load() {
			return syscall.ENOSPC
		}
		return nil
	})
	isFailing.Store(true)
	require.NoError(t, dataStore.History.Append(blocks[1]))
	storetest.RequireErrorIs(t, dataStore.History.Sync(), storage.ErrSyncFailed)
	if err := dataStore.Log.Commit(storetest.BuildRecords(blocks[1])); !errors.Is(err, storage.ErrSyncFailed) || storage.IsDiskFull(err) {
		t.Fatalf("error is %v, expected a failed sync that is not retryable", err)
	}
	isFailing.Store(false)
	storetest.RequireErrorIs(t, dataStore.Log.Commit(storetest.BuildRecords(blocks[1])), storage.ErrSyncFailed)
	storetest.RequireErrorIs(t, dataStore.History.Append(blocks[2]), storage.ErrSyncFailed)
	storetest.RequireErrorIs(t, dataStore.SaveSnapshot(snapshot.NewManifest(1, blocks[1].ID, nil), nil), storage.ErrSyncFailed)
	storetest.RequireErrorIs(t, dataStore.Close(), storage.ErrSyncFailed)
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
		storetest.RequireErrorIs(t, err, storage.ErrSyncFailed)
		files.SetFault(nil)
		storetest.UseStore(t, storetest.NewTestOptions(files), func(dataStore *store.Store) { w.checkAcknowledged(t, dataStore) })
		stopsAfterRestart := *w
		stopsAfterRestart.finish(t, files.CutPower(rand.New(rand.NewPCG(0, 0)), 0))
		require.NoError(t, w.run(t, files))
		w.finish(t, files.CutPower(rand.New(rand.NewPCG(0, 0)), 0))
	}
}
