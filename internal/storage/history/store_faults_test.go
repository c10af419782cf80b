package history_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/platform/interval"
	"rowena.example/snownet/internal/platform/knownissue"
	"rowena.example/snownet/internal/platform/vfs"
	"rowena.example/snownet/internal/storage/history"
	"rowena.example/snownet/internal/storage/objectstore"
	"rowena.example/snownet/internal/storage/store"
	"rowena.example/snownet/internal/storage/storetest"
)

// hookedFiles calls beforeAccess with each path that is opened or listed, and fails with its error.
type hookedFiles struct {
	unsyncedFiles
	beforeAccess func(path string, isWrite bool) error
	freeBytes    int64
}

func (f *hookedFiles) Open(path string, mode vfs.OpenMode) (vfs.File, error) {
	if err := f.beforeAccess(path, mode != vfs.ReadOnly); err != nil {
		return nil, err
	}
	return f.unsyncedFiles.Open(path, mode)
}

func (f *hookedFiles) ListFiles(directory string) ([]vfs.Entry, error) {
	if err := f.beforeAccess(directory, false); err != nil {
		return nil, err
	}
	return f.unsyncedFiles.ListFiles(directory)
}

func (f *hookedFiles) GetFreeBytes(string) (int64, error) { return f.freeBytes, nil }

func listObjectHeights(t *testing.T, directory string) (heights []interval.Range) {
	for _, path := range listObjectPaths(t, directory) {
		object, _ := history.ParseBlockObject(history.BlockObjectPrefix + filepath.Base(path))
		heights = append(heights, object.Heights)
	}
	return interval.Merge(heights)
}

// volume is the file system of a store. While it is unmounted, its mount point is another directory.
type volume struct {
	mountPoint string
	// names holds mountPoint and the links to it.
	names     []string
	isMounted bool
	// resumed is nil unless the volume is silent, and is closed when that ends.
	resumed chan struct{}
	// unmountsAtWrite makes the next write find the bare mount point.
	unmountsAtWrite bool
}

func (v *volume) getPath() string {
	if v.isMounted {
		return v.mountPoint
	}
	return v.mountPoint + ".other"
}

func (v *volume) setMounted(isMounted bool) error {
	if v.isMounted == isMounted {
		return nil
	}
	v.isMounted = isMounted
	other, swapped := v.mountPoint+".other", v.mountPoint+".swapped"
	return errors.Join(os.Rename(v.mountPoint, swapped), os.Rename(other, v.mountPoint), os.Rename(swapped, other))
}

// storeScenario is an archive whose stores suffer random faults.
type storeScenario struct {
	*tieredArchive
	random *rand.Rand
	// mutex guards volumes against the calls that a silent store has held up.
	mutex          sync.Mutex
	volumes        []*volume
	requiredCopies int
}

// newStoreScenario names one store for each of volumeIndexes. A repeated index is a symbolic link.
func newStoreScenario(t *testing.T, seed uint64, isDurable bool, volumeIndexes []int) *storeScenario {
	s := &storeScenario{random: rand.New(rand.NewPCG(seed, 2)), requiredCopies: 2}
	config := history.StoreConfig{IsDurable: isDurable}
	if isDurable {
		s.requiredCopies = 1
	}
	for _, index := range volumeIndexes {
		path := filepath.Join(t.TempDir(), "store")
		if index < len(s.volumes) {
			require.NoError(t, os.Symlink(s.volumes[index].mountPoint, path))
		} else {
			require.NoError(t, errors.Join(os.Mkdir(path, 0o700), os.Mkdir(path+".other", 0o700)))
			s.volumes = append(s.volumes, &volume{mountPoint: path, isMounted: true})
		}
		s.volumes[index].names, config.URLs = append(s.volumes[index].names, path), append(config.URLs, "file://"+path)
	}
	files, commandDirectory := &hookedFiles{unsyncedFiles{fullDirectory: new("")}, s.beforeAccess, 1 << 40}, t.TempDir()
	require.NoError(t, os.Mkdir(filepath.Join(commandDirectory, "history"), 0o700))
	var err error
	config.IDs, _, err = history.MarkStores(t.Context(), files, commandDirectory, config, nil)
	require.NoError(t, err)
	s.tieredArchive = &tieredArchive{t: t, directory: t.TempDir(), blocks: extendPaymentChain(seed, nil, 0), options: store.Options{
		Files: files, Archive: true, RetentionBytes: tieredRetention / 2, Stores: config, IsStaged: true,
	}}
	s.openStore()
	t.Cleanup(func() {
		s.changeVolumes(s.healVolume)
		require.NoError(t, s.opened.Close())
	})
	return s
}

func (s *storeScenario) beforeAccess(path string, isWrite bool) (err error) {
	s.mutex.Lock()
	var resumed chan struct{}
	for _, v := range s.volumes {
		if !slices.ContainsFunc(v.names, func(name string) bool { return strings.HasPrefix(path, name) }) {
			continue
		} else if resumed = v.resumed; isWrite && v.unmountsAtWrite {
			v.unmountsAtWrite = false
			err = errors.Join(v.setMounted(false), os.MkdirAll(filepath.Dir(path), 0o700))
		}
	}
	if s.mutex.Unlock(); resumed != nil {
		<-resumed
		return syscall.EIO
	}
	return err
}

func (s *storeScenario) changeVolumes(change func(*volume)) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, v := range s.volumes {
		change(v)
	}
}

func (s *storeScenario) healVolume(v *volume) {
	if v.unmountsAtWrite = false; v.resumed != nil {
		close(v.resumed)
		v.resumed = nil
	}
	require.NoError(s.t, v.setMounted(true))
}

// applyFault changes one volume or the archive's disk.
func (s *storeScenario) applyFault() {
	t, v := s.t, s.volumes[s.random.IntN(len(s.volumes))]
	image := v.mountPoint + ".image"
	s.mutex.Lock()
	fault := []string{"heal", "heal", "heal", "unmount", "unmount at a write", "silence", "empty", "save", "restore", "restart", "wipe"}[s.random.IntN(11)]
	t.Logf("height %d: %s %s", len(s.blocks)-1, fault, v.mountPoint)
	switch fault {
	case "heal":
		s.healVolume(v)
	case "unmount":
		require.NoError(t, v.setMounted(false))
	case "unmount at a write":
		v.unmountsAtWrite = true
	case "silence":
		s.healVolume(v)
		v.resumed = make(chan struct{})
	case "empty":
		for _, path := range listObjectPaths(t, v.getPath()) {
			require.NoError(t, os.Remove(path))
		}
	case "save":
		require.NoError(t, errors.Join(os.RemoveAll(image), os.CopyFS(image, os.DirFS(v.getPath()))))
	case "restore":
		if _, err := os.Stat(image); err == nil {
			require.NoError(t, errors.Join(os.RemoveAll(v.getPath()), os.Rename(image, v.getPath())))
		}
	}
	if s.mutex.Unlock(); fault == "restart" {
		s.restart(func() {})
	} else if fault == "wipe" {
		s.restart(func() { s.directory = t.TempDir() })
		storetest.AppendBlocks(t, s.opened, s.blocks[max(1, len(s.blocks)-10):])
	}
}

func (s *storeScenario) listDiskHeights() []interval.Range {
	return interval.Subtract(s.ListRanges(), s.ListStubRanges())
}

// listVolumeHeights returns the heights that the volumes hold for which isIncluded holds.
func (s *storeScenario) listVolumeHeights(isIncluded func(*volume) bool) (heights []interval.Range) {
	for _, v := range s.volumes {
		if isIncluded(v) {
			heights = interval.Merge(heights, listObjectHeights(s.t, v.getPath()))
		}
	}
	return heights
}

// runStep appends blocks, tiers for long enough to list every store again, and checks the invariants.
func (s *storeScenario) runStep() {
	t, height := s.t, len(s.blocks)
	s.blocks = extendPaymentChain(uint64(height), s.blocks, uint64(height+11))
	storetest.AppendBlocks(t, s.opened, s.blocks[height:])
	require.NoError(t, s.SetAccumulator(storetest.BuildAccumulator(16, s.blocks)))
	before := s.listDiskHeights()
	s.runUpdates(time.Second)
	s.changeVolumes(func(v *volume) { v.unmountsAtWrite = false }) // A listing must follow the last fault.
	s.runUpdates(12 * time.Second)
	disk := s.listDiskHeights()
	for _, dropped := range interval.Subtract(before, disk) {
		holders := slices.DeleteFunc(slices.Clone(s.volumes), func(v *volume) bool {
			return len(interval.Subtract([]interval.Range{dropped}, listObjectHeights(t, v.getPath()))) > 0
		})
		require.GreaterOrEqual(t, len(holders), s.requiredCopies, "the disk has dropped %v", dropped)
	}
	readable := s.listVolumeHeights(func(v *volume) bool { return v.isMounted && v.resumed == nil })
	require.Empty(t, interval.Subtract(s.ListSyncedRanges(), interval.Merge(disk, readable)), "peers may prune heights that no store is known to hold")
	held := s.listVolumeHeights(func(*volume) bool { return true })
	require.Empty(t, interval.Subtract(held, interval.Merge(s.ListSyncedRanges(), s.ListUnprovenRanges())), "heights that a volume holds count as lost")
}

// finishHistory heals the volumes, and backfills only the heights that none of them holds.
func (s *storeScenario) finishHistory() {
	s.changeVolumes(s.healVolume)
	for {
		s.runUpdates(12 * time.Second)
		gaps := interval.Subtract([]interval.Range{{First: 1, Last: uint64(len(s.blocks) - 1)}}, s.ListRanges())
		if len(gaps) == 0 {
			break
		}
		lost := interval.Subtract(gaps, s.listVolumeHeights(func(*volume) bool { return true }))
		require.True(s.t, len(lost) > 0 && lost[len(lost)-1].Last == gaps[len(gaps)-1].Last, "the gaps are %v, and only %v are lost", gaps, lost)
		highest := lost[len(lost)-1]
		require.NoError(s.t, s.BackfillFrom(s.blocks[highest.Last].ID, storetest.ReverseBlocks(s.blocks[highest.First:highest.Last+1])))
	}
	require.Equal(s.t, s.ListRanges(), s.ListSyncedRanges())
	storetest.CheckHistory(s.t, s.History, s.blocks)
	require.Equal(s.t, len(s.volumes) >= s.requiredCopies, s.IsOnlyInStores(1))
}

func TestStoresAreProvenUnderFaults(t *testing.T) {
	layouts := []struct {
		isDurable     bool
		volumeIndexes []int
	}{{true, []int{0}}, {false, []int{0, 1}}, {false, []int{0, 0}}, {false, []int{0}}, {true, []int{0, 1}}, {false, []int{0, 0, 1}}}
	for seed := range uint64(3 * len(layouts)) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				layout := layouts[seed%uint64(len(layouts))]
				s := newStoreScenario(t, seed, layout.isDurable, layout.volumeIndexes)
				for range 12 {
					s.runStep()
					s.applyFault()
				}
				s.finishHistory()
			})
		})
	}
}

// convertToRelease4 tiers and closes a, removes what release 4 did not write, calls change, and opens a as a managed node would.
func (a *tieredArchive) convertToRelease4(directory string, change func()) {
	a.runUpdates(time.Second)
	a.restart(func() {
		markers, _ := filepath.Glob(filepath.Join(directory, history.BlockObjectPrefix, ".store-*"))
		require.NoError(a.t, os.Remove(markers[0]))
		require.NoError(a.t, os.WriteFile(filepath.Join(a.directory, "history", "stores"), fmt.Appendf(nil, `{"urls":["file://%s"],"is_durable":true}`, directory), 0o600))
		a.options.MarksNewStores = false
		change()
	})
}

func TestStoreOfRelease4IsMarkedOnlyByAnObjectOfItsChain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		directory, foreignDirectory := filepath.Join(t.TempDir(), "store"), t.TempDir()
		newTieredArchive(t, extendPaymentChain(2, nil, tieredHeight), 1, true, foreignDirectory).convertToRelease4(foreignDirectory, func() {})
		a := newTieredArchive(t, extendPaymentChain(1, nil, tieredHeight), 1, true, directory)
		a.convertToRelease4(directory, func() {
			require.NoError(t, errors.Join(os.Rename(directory, directory+".volume"), os.Rename(foreignDirectory, directory)))
		})
		foreignPaths := listObjectPaths(t, directory)
		a.runUpdates(15 * time.Second)
		ids, _, err := history.MarkStores(t.Context(), vfs.OS{}, a.directory, a.options.Stores, nil)
		require.NoError(t, err)
		require.Empty(t, ids)
		require.ErrorContains(t, a.ListStoreStatuses()[0].Err, "lacks its marker")
		require.Equal(t, foreignPaths, listObjectPaths(t, directory))
		require.Equal(t, a.ListStubRanges(), a.ListUnprovenRanges())
		require.True(t, a.IsOnlyInStores(1))

		require.NoError(t, errors.Join(os.RemoveAll(directory), os.Rename(directory+".volume", directory)))
		intact, err := history.ListIntactRanges(t.Context(), a.directory)
		require.NoError(t, err)
		require.Equal(t, a.ListRanges(), interval.Merge(intact))
		a.runUpdates(15 * time.Second)
		require.NoError(t, a.ListStoreStatuses()[0].Err)
		require.Empty(t, a.ListUnprovenRanges())
		a.requireWhole()
	})
}

func TestFullDiskDropsSegmentsWithoutRoomForAStubOrTheIndex(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a := newTieredArchive(t, extendPaymentChain(1, nil, tieredHeight), 1, true)
		require.NoError(t, a.Sync())
		sealed, _ := filepath.Glob(filepath.Join(a.directory, "history", "*"+history.SealedSuffix))
		a.restart(func() {
			a.options.Stores.URLs = []string{"file://" + t.TempDir()}
			a.options.Files = &hookedFiles{unsyncedFiles: a.options.Files.(unsyncedFiles), beforeAccess: func(path string, isWrite bool) error {
				if _, err := os.Stat(sealed[0]); err == nil && isWrite && (strings.Contains(path, ".stub") || strings.Contains(path, "history/stores")) {
					return syscall.ENOSPC
				}
				return nil
			}}
		})
		a.runUpdates(2 * time.Second)
		require.Empty(t, a.ListIndexedRanges())
		require.True(t, a.IsOnlyInStores(1) && a.IsOnlyInStores(tieredHeight/2))
		a.restart(func() { a.options.Files = a.options.Files.(*hookedFiles).unsyncedFiles })
		a.runUpdates(2 * time.Second)
		a.requireWhole()
	})
}

func TestLostStubIsReplacedFromAnObjectWithOtherBoundaries(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		directory := t.TempDir()
		a := newTieredArchive(t, extendPaymentChain(1, nil, tieredHeight), 1, true, directory)
		a.runUpdates(time.Second)
		heights := interval.Range{First: 1, Last: 50}
		data := history.EncodeBlocks(storetest.ReverseBlocks(a.blocks[1:51]))
		path := listObjectPaths(t, directory)[2]
		require.NoError(t, os.WriteFile(filepath.Join(directory, history.FormatBlockObjectPrefix(heights, a.blocks[50].ID)+chain.ComputeHash(data).String()), data, 0o600))
		require.NoError(t, os.Remove(path))
		a.runUpdates(15 * time.Second)
		require.FileExists(t, path)
		a.requireWhole()
	})
}

func TestReadBackCountsOnlyIfTheMarkerOutlastsIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		directory := t.TempDir()
		a := newTieredArchive(t, extendPaymentChain(1, nil, tieredHeight), 1, true, directory)
		a.restart(func() {
			a.options.Files = &hookedFiles{a.options.Files.(unsyncedFiles), func(path string, isWrite bool) error {
				if isWrite || !strings.HasPrefix(path, filepath.Join(directory, history.BlockObjectPrefix, "0")) {
					return nil
				}
				markers, _ := filepath.Glob(filepath.Join(directory, history.BlockObjectPrefix, ".store-*"))
				if len(markers) == 0 { // The read-back opens the object more than once.
					return nil
				}
				return os.Remove(markers[0])
			}, 1 << 40}
		})
		a.runUpdates(15 * time.Second)
		require.NotEmpty(t, listObjectPaths(t, directory))
		require.Empty(t, a.ListStubRanges())
	})
}

func TestDamagedObjectOfAKeptStoreIsReplacedBeforeTheOtherIsRemoved(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		old, seeded := filepath.Join(t.TempDir(), "old"), t.TempDir()
		a := newTieredArchive(t, extendPaymentChain(1, nil, tieredHeight), 1, true, old)
		a.runUpdates(time.Second)
		require.NoError(t, os.CopyFS(seeded, os.DirFS(old)))
		kept := []string{"file://" + seeded}
		a.restart(func() { a.options.Stores.URLs = append(a.options.Stores.URLs, kept...) })
		a.runUpdates(time.Second)
		path := listObjectPaths(t, seeded)[15]
		object, _ := history.ParseBlockObject(history.BlockObjectPrefix + filepath.Base(path))
		require.NoError(t, errors.Join(objectFaults["altered"](path), os.Rename(old, old+".volume")))
		uncopied, err := history.CopyToKeptStores(t.Context(), a.directory, kept)
		require.NoError(t, err)
		require.Equal(t, []interval.Range{object.Heights}, uncopied)

		require.NoError(t, os.Rename(old+".volume", old))
		uncopied, err = history.CopyToKeptStores(t.Context(), a.directory, kept)
		require.NoError(t, err)
		require.Empty(t, uncopied)
		a.restart(func() { a.options.Stores.URLs = kept })
		require.NoError(t, a.OpenIndex())
		a.requireWhole()
	})
}

func TestStoreThatIsUnmountedWhenItIsFirstNamedGetsNoLastCopy(t *testing.T) {
	var violation error
	synctest.Test(t, func(t *testing.T) {
		v := &volume{mountPoint: filepath.Join(t.TempDir(), "store")}
		require.NoError(t, errors.Join(os.Mkdir(v.mountPoint, 0o700), os.Mkdir(v.getPath(), 0o700)))
		a := newTieredArchive(t, extendPaymentChain(1, nil, tieredHeight), 1, true, v.mountPoint)
		a.runUpdates(time.Second)
		require.NoError(t, v.setMounted(true))
		_, violation = a.ReadBlock(1)
	})
	knownissue.ExpectFailure(t, "store-unmounted-when-first-named", violation)
}

func TestOnlyACopiedHistoryMarksItsStoreAsShared(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		storeDirectory := t.TempDir()
		a := newTieredArchive(t, extendPaymentChain(1, nil, tieredHeight), 1, true, storeDirectory)
		for _, isCopied := range []bool{false, true} {
			a.restart(func() {
				directory := filepath.Join(t.TempDir(), "data")
				if isCopied {
					require.NoError(t, os.CopyFS(directory, os.DirFS(a.directory)))
				} else {
					require.NoError(t, os.Rename(a.directory, directory))
				}
				a.directory = directory
			})
			a.runUpdates(time.Second)
			listing, err := history.ListStoreObjects(t.Context(), "file://"+storeDirectory, "")
			require.NoError(t, err)
			require.NotEmpty(t, listing.Objects)
			require.Equal(t, isCopied, listing.IsShared)
		}
		require.NoError(t, a.OpenIndex())
		a.requireWhole()
	})
}

// writeObjectsOfEpochs writes an object with one block for each of epochs to the store in directory.
func writeObjectsOfEpochs(t *testing.T, directory string, epochs ...uint32) (keys []string) {
	bucket, err := objectstore.New(vfs.OS{}, directory)
	require.NoError(t, err)
	for _, epoch := range epochs {
		block := chain.NewBlock(chain.Header{Format: chain.Format1, Rules: chain.Rules2, Height: 1, Epoch: epoch}, nil, nil)
		key, err := bucket.Write(t.Context(), history.FormatBlockObjectPrefix(interval.Range{First: 1, Last: 1}, block.ID), history.EncodeBlocks([]chain.ExecutedBlock{{Block: block}}))
		require.NoError(t, err)
		keys = append(keys, key)
	}
	return keys
}

func TestListingHasTheEpochOfEachObjectWithAnIntactHeader(t *testing.T) {
	directory := t.TempDir()
	keys := writeObjectsOfEpochs(t, directory, 7, 8, 9)
	require.NoError(t, os.Truncate(filepath.Join(directory, keys[1]), 0))
	otherData, err := os.ReadFile(filepath.Join(directory, keys[0]))
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(filepath.Join(directory, keys[2]), otherData, 0o600))
	listing, err := history.ListStoreObjects(t.Context(), "file://"+directory, "")
	require.NoError(t, err)
	require.Len(t, listing.Objects, 3)
	require.Equal(t, map[string]uint32{keys[0]: 7}, listing.Epochs)
	require.Equal(t, map[string]bool{keys[1]: true, keys[2]: true}, listing.DamagedHeaders)
}

func TestNoSegmentIsDroppedForAStoreThatIsBeingRemoved(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		removed, kept := t.TempDir(), filepath.Join(t.TempDir(), "kept")
		keptURLs := []string{"file://" + kept}
		a := newTieredArchive(t, extendPaymentChain(1, nil, tieredHeight), 1, true, removed, kept)
		_, err := a.UpdateStores(t.Context()) // This marks both stores. No segment is indexed, so none is dropped.
		require.NoError(t, err)
		uncopied, err := history.CopyToKeptStores(t.Context(), a.directory, keptURLs)
		require.NoError(t, err)
		require.Empty(t, uncopied)
		require.NoError(t, os.Rename(kept, kept+".volume"))
		a.runUpdates(time.Minute)

		require.NoError(t, errors.Join(os.RemoveAll(kept), os.Rename(kept+".volume", kept), os.RemoveAll(removed)))
		a.restart(func() { a.options.Stores.URLs = keptURLs })
		require.NoError(t, a.OpenIndex())
		a.runUpdates(time.Minute)
		a.requireWhole()
		require.NotEmpty(t, a.ListStubRanges())
		require.NoFileExists(t, filepath.Join(a.directory, "history", "kept-stores"))
	})
}
