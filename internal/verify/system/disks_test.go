package system

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/operator/inventory"
	"rowena.example/snownet/internal/platform/statefile"
	"rowena.example/snownet/internal/storage"
	"rowena.example/snownet/internal/storage/history"
	"rowena.example/snownet/internal/storage/snapshot"
	"rowena.example/snownet/internal/storage/store"
)

const (
	// unmountedDirectoryName holds a directory for each unmounted disk, with the layout of the machine's root.
	unmountedDirectoryName = "unmounted"
	// copyLossDelay covers the time for which other nodes may prune because of a copy that a fault has just destroyed.
	copyLossDelay = 10 * time.Second
)

type heights = inventory.Heights

func newHeights(first, last uint64) heights {
	if first > last {
		return nil
	}
	return heights{{First: first, Last: last}}
}

func uniteHeights(sets ...heights) heights { return inventory.NewHeights(slices.Concat(sets...)) }

// blockCustody says which blocks may be missing.
type blockCustody struct {
	// lost are those whose last copy a fault or a forced command has removed.
	lost       heights
	endangered []*endangeredHeights
	// damaged has the heights that a data directory has lost, perhaps without its node noticing, by its path.
	damaged map[string]heights
	// damagedLabels has the names of the nodes with a damaged label that no remedy has replaced.
	damagedLabels map[string]bool
}

// endangeredHeights have lost a copy through a fault or a forced command. They count as lost if they are missing before until.
type endangeredHeights struct {
	heights heights
	until   time.Time
}

// nodeDirectory is a node's directory on a machine, as the test finds it.
type nodeDirectory struct {
	machine            *computer
	name, path         string
	isArchive, hasLeft bool
	instance           string
}

func (d nodeDirectory) getDataPath() string { return filepath.Join(d.path, "data") }

// listNodeDirectories returns the directories of the nodes that have a record and have not drained.
// A superseded copy of a node drains with the current one.
func (w *world) listNodeDirectories() []nodeDirectory {
	directories := w.listAllNodeDirectories()
	return filterSlice(directories, func(directory nodeDirectory) bool {
		_, isSuperseded := w.supersededInstances.Load(directory.instance)
		return !directory.hasLeft && !isSuperseded && !slices.ContainsFunc(directories, func(other nodeDirectory) bool {
			return other.name == directory.name && statefile.Exists(filepath.Join(other.path, "drained"))
		})
	})
}

func (w *world) listAllNodeDirectories() (directories []nodeDirectory) {
	for _, target := range w.listNodeMachines() {
		paths, _ := filepath.Glob(filepath.Join(target.directory, "nodes", "n*"))
		for _, path := range paths {
			stored, err := statefile.ReadJSON[struct {
				Archive, Draining bool
				Instance          string
			}](filepath.Join(path, "record.json"))
			if err == nil {
				directories = append(directories, nodeDirectory{target, filepath.Base(path), path, stored.Archive, stored.Draining || statefile.Exists(filepath.Join(path, "drained")), stored.Instance})
			}
		}
	}
	return directories
}

// listDataPaths includes the unmounted directories of target.
func listDataPaths(target *computer) []string {
	mounted, _ := filepath.Glob(filepath.Join(target.directory, "nodes", "n*", "data"))
	unmounted, _ := filepath.Glob(filepath.Join(target.Root, unmountedDirectoryName, "*", networkDirectoryName, "nodes", "n*", "data"))
	return slices.Concat(mounted, unmounted)
}

// readIntactHeights must be called while no process changes the disk.
func readIntactHeights(dataPaths ...string) (intact heights) {
	for _, path := range dataPaths {
		ranges, _ := history.ListIntactRanges(context.Background(), path) // An unreadable history holds nothing.
		for _, stored := range ranges {
			intact = append(intact, client.HeightRange(stored))
		}
	}
	return uniteHeights(intact)
}

// checkLastCopies fails if no disk holds a block of which a client had an answer, unless a fault explains that.
func (w *world) checkLastCopies() {
	missing := w.findMissingHeights(nil)
	w.runLocked(func() {
		unexplained := missing.Subtract(newHeights(w.chain.answered.Height+1, math.MaxUint64-1)).Subtract(w.blocks.listExcused())
		if len(unexplained) > 0 && w.archiveCount > 0 {
			w.failLocked("last-copy", "no disk holds heights %s, and no fault has removed their last copy", unexplained)
		} else if len(missing) > 0 {
			w.writeLine("test", "heights %s are lost", missing)
			w.blocks.lost = uniteHeights(w.blocks.lost, missing)
		}
		w.blocks.endangered = filterSlice(w.blocks.endangered, func(endangered *endangeredHeights) bool { return time.Now().Before(endangered.until) })
	})
}

// checkHandOver fails if only the disks of the drained nodes hold a block, unless a fault has destroyed a copy.
func (w *world) checkHandOver(drainedNames []string) {
	missing := w.findMissingHeights(drainedNames)
	w.runLocked(func() {
		if missing = missing.Subtract(w.blocks.listExcused()); len(missing) > 0 && w.archiveCount > 0 && w.episode.destroyedDiskCount == 0 {
			w.failLocked("last-copy", "%v have drained, although no other disk holds heights %s", drainedNames, missing)
		}
	})
}

// findMissingHeights returns the answered heights that are not known to be lost, and that only the nodes of ignoredNames may hold.
func (w *world) findMissingHeights(ignoredNames []string) heights {
	missing := readLocked(w, func() heights { return newHeights(1, w.chain.answered.Height).Subtract(w.blocks.lost) })
	machines := w.listNodeMachines()
	listDataPaths := func(target *computer) []string {
		return filterSlice(listDataPaths(target), func(path string) bool { return !slices.Contains(ignoredNames, filepath.Base(filepath.Dir(path))) })
	}
	subtractHistory := func(missing heights, dataPath string) heights { return missing.Subtract(readIntactHeights(dataPath)) }
	for _, subtractHeld := range []func(heights, string) heights{subtractHistory, subtractLoggedHeights} {
		for _, target := range machines {
			if len(missing) == 0 {
				break
			}
			target.ReadDisk(func() {
				for _, path := range listDataPaths(target) {
					shared := missing.Subtract(w.listDroppedHeights(path))
					missing = uniteHeights(missing.Subtract(shared), subtractHeld(shared, path))
				}
			})
		}
	}
	if len(missing) > 0 {
		missing = missing.Subtract(w.readStoredHeights())
	}
	// A hand-started node may be ahead of the others. Its copy counts only while it runs.
	for _, running := range w.listRunningNodes() {
		if path := running.config.DataDirectory; len(missing) > 0 && strings.HasPrefix(running.Machine.Name, manualMachinePrefix) {
			running.Machine.ReadDisk(func() { missing = missing.Subtract(readHeldHeights(path)) })
		}
	}
	// A forced resync moves a forked history to the quarantine. The check of the archive nodes requires that its blocks return.
	for _, target := range machines {
		if unexplained := missing.Subtract(readLocked(w, w.blocks.listExcused)); len(unexplained) > 0 && w.archiveCount > 0 {
			target.ReadDisk(func() {
				missing = missing.Subtract(unexplained.Subtract(unexplained.Subtract(w.readQuarantinedHeights(listDataPaths(target)...))))
			})
		}
	}
	return missing
}

// readQuarantinedHeights returns the intact blocks of the history files in the quarantines of dataPaths.
func (w *world) readQuarantinedHeights(dataPaths ...string) (intact heights) {
	for _, dataPath := range dataPaths {
		paths, _ := filepath.Glob(filepath.Join(dataPath, storage.QuarantineDirectoryName, "*-*scending.*"))
		for _, path := range paths {
			directory, err := os.MkdirTemp(w.directory, "quarantined")
			_, name, _ := strings.Cut(filepath.Base(path), "-")
			w.requireSuccess(cmp.Or(err, os.Link(path, filepath.Join(ensureDirectory(filepath.Join(directory, "history")), name))))
			intact = uniteHeights(intact, readIntactHeights(directory))
			w.requireSuccess(os.RemoveAll(directory))
		}
	}
	return intact
}

// readStoredHeights returns the heights in the history stores, which their objects' names begin with.
func (w *world) readStoredHeights() (stored heights) {
	paths, _ := filepath.Glob(filepath.Join(w.directory, "store*", "blocks", "*"))
	for _, path := range paths {
		var held client.HeightRange
		if _, err := fmt.Sscanf(filepath.Base(path), "%d-%d-", &held.First, &held.Last); err == nil {
			stored = append(stored, held)
		}
	}
	return uniteHeights(stored)
}

// listDroppedHeights returns the heights at which a drained node can hold only blocks that a later epoch has dropped.
func (w *world) listDroppedHeights(dataPath string) heights {
	directory := filepath.Dir(dataPath)
	if !statefile.Exists(filepath.Join(directory, "drained")) {
		return nil
	}
	return readLocked(w, func() (dropped heights) {
		for _, start := range w.chain.epochStarts {
			if !slices.ContainsFunc(w.nodes, func(started *nodeProcess) bool {
				return started.config.Name == filepath.Base(directory) && (started.exitedAt.IsZero() || started.exitedAt.After(start.seenAt))
			}) {
				dropped = uniteHeights(dropped, newHeights(start.height, math.MaxUint64-1))
			}
		}
		return dropped
	})
}

// subtractLoggedHeights leaves out the blocks in the log of dataPath, from which a start restores the history, or 'up' that of a drained node.
func subtractLoggedHeights(missing heights, dataPath string) heights {
	head, _, _ := store.ReadHead(dataPath)
	for _, gap := range missing.Subtract(newHeights(1, min(readSnapshotHeight(dataPath), getLastHeight(readIntactHeights(dataPath))))) {
		last := min(gap.Last, head)
		first := last + 1
		for ; first > gap.First; first-- {
			if _, err := store.ReadAcceptedHeader(dataPath, first-1); err != nil {
				break
			}
		}
		missing = missing.Subtract(newHeights(first, last))
	}
	return missing
}

// readSnapshotHeight returns the height of the newest snapshot, or 0. A start executes the log from there.
func readSnapshotHeight(dataPath string) (height uint64) {
	if paths, _ := snapshot.ListFiles(dataPath); len(paths) > 0 { // An unmounted directory has none.
		_, _ = fmt.Sscanf(filepath.Base(paths[0]), "%d", &height)
	}
	return height
}

// endangerHeights records that a fault or a forced command removes a copy of some blocks. Call the result afterwards.
func (w *world) endangerHeights(removed heights) (finish func()) {
	endangered := &endangeredHeights{removed, time.Now().Add(time.Hour)}
	w.runLocked(func() { w.blocks.endangered = append(w.blocks.endangered, endangered) })
	return func() {
		w.runLocked(func() {
			// A command that runs may have counted on the copy, and deletes another one later.
			if w.episode.actionCount == 1 {
				endangered.until = time.Now().Add(copyLossDelay)
			}
		})
	}
}

// destroyData calls change, which may destroy anything on target, and records its effect.
func (w *world) destroyData(target *computer, change func() error) {
	w.runLocked(func() { w.episode.destroyedDiskCount++ })
	target.isDiskReplaced.Store(true)
	w.requireSuccess(target.ChangeDisk(func() error {
		paths := listDataPaths(target)
		before := make([]heights, len(paths))
		for index, path := range paths {
			before[index] = readHeldHeights(path)
		}
		err := change()
		var removed heights
		for index, path := range paths {
			removed = uniteHeights(removed, before[index].Subtract(readIntactHeights(path)))
		}
		w.writeLine("test", "%s has lost its copy of heights %s", target.Name, removed)
		w.endangerHeights(removed)()
		return err
	}))
}

// readHeldHeights is readIntactHeights, with the newer blocks that only the log has.
func readHeldHeights(dataPath string) heights {
	held := readIntactHeights(dataPath)
	head, _, _ := store.ReadHead(dataPath)
	return uniteHeights(held, newHeights(getLastHeight(held)+1, head))
}

func getLastHeight(set heights) uint64 {
	if len(set) == 0 {
		return 0
	}
	return set[len(set)-1].Last
}

// checkAnswersSurvivedPowerLoss checks P1 on the disk of a machine that is off.
func (w *world) checkAnswersSurvivedPowerLoss(target *computer) {
	w.sleep(time.Millisecond) // The exits of its nodes are recorded.
	for _, killed := range readLocked(w, func() []*nodeProcess { return w.nodes }) {
		answeredHeight := readLocked(w, func() uint64 {
			if killed.Machine != target.Machine || !killed.exitedAt.Equal(*target.poweredOffAt.Load()) {
				return 0
			}
			return killed.answeredHeight
		})
		if answeredHeight == 0 || target.isDiskReplaced.Load() || readLocked(w, func() bool { return w.episode.hasDeletingCommand }) {
			continue
		}
		if height, _, err := store.ReadHead(killed.config.DataDirectory); height < answeredHeight {
			w.fail("P1", "%s has answered at height %d, but after a power loss its disk has height %d (error: %v)", killed.config.Name, answeredHeight, height, err)
		}
	}
}

// findSurvivingHeight returns the highest block of the reference that a node's disk has accepted, among the machines
// whose files no fault of this episode has touched, and whose agents are not at destroyedAddresses.
func (w *world) findSurvivingHeight(destroyedAddresses ...string) (highest uint64) {
	for _, directory := range w.listNodeDirectories() {
		if slices.Contains(destroyedAddresses, directory.machine.getAgentAddress()) {
			continue
		}
		directory.machine.ReadDisk(func() {
			height, blockID, err := store.ReadHead(directory.getDataPath())
			if err == nil && !directory.machine.isDiskReplaced.Load() && height <= readLocked(w, w.chain.getHeight) &&
				readLocked(w, func() string { return w.chain.getBlock(height).id }) == blockID.String() {
				highest = max(highest, height)
			}
		})
	}
	return highest
}

// listExcused returns the heights whose absence a fault explains.
func (b *blockCustody) listExcused() heights {
	excused := b.lost
	for _, endangered := range b.endangered {
		excused = uniteHeights(excused, endangered.heights)
	}
	for _, damaged := range b.damaged {
		excused = uniteHeights(excused, damaged)
	}
	return excused
}

func (b *blockCustody) mayHaveLoss() bool { return len(b.listExcused()) > 0 }

func (b *blockCustody) mayLack(height uint64) bool { return b.listExcused().Contains(height) }

// isDamaged reports whether a fault has ever damaged a file of the data directory at path.
func (w *world) isDamaged(path string) (isDamaged bool) {
	w.runLocked(func() { _, isDamaged = w.blocks.damaged[path] })
	return isDamaged
}
