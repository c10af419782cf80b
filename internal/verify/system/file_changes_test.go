package system

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"rowena.example/snownet/internal/storage"
)

// fileCheckTimeout exceeds the interval at which a running node checks its files.
const fileCheckTimeout = 5 * time.Second

// listFileChanges returns the mistakes that operators make with the files of one node.
func listFileChanges() []action {
	return []action{
		{name: "delete-expendable-files", weight: 2, isExclusive: true, run: (*world).deleteExpendableFiles},
		{name: "replace-open-file", weight: 2, isExclusive: true, run: (*world).replaceOpenFile},
		{name: "mix-histories", weight: 6, isExclusive: true, needsIntactLabels: true, run: (*world).mixHistories},
	}
}

// deleteExpendableFiles justifies no exit and no remedy.
func (w *world) deleteExpendableFiles(random *rand.Rand) {
	if directory, isFound := w.drawNodeDirectory(random); isFound && !w.mayLedgerCommandFail() {
		w.requireSuccess(directory.machine.ChangeDisk(func() (err error) {
			paths, _ := filepath.Glob(filepath.Join(directory.getDataPath(), "snapshots", "*.snapshot"))
			if len(paths) > 2 { // A node may still be installing the newest.
				err = os.Remove(paths[0])
			}
			return cmp.Or(err, os.RemoveAll(filepath.Join(directory.getDataPath(), storage.QuarantineDirectoryName)))
		}))
		w.sleep(drawFaultDuration(random))
		if random.IntN(2) == 0 { // The repair needs the quarantine.
			drawElement(random, func() { w.damageFile(random, directory, "history") }, func() { w.degradeDisk(random, syscall.ENOSPC) })()
		}
	}
}

// replaceOpenFile renames a copy over the key, the active log or the newest snapshot. The node must stop.
func (w *world) replaceOpenFile(random *rand.Rand) {
	target := drawElement(random, w.listRunningNodes()...)
	directories := filterSlice(w.listNodeDirectories(), func(directory nodeDirectory) bool { return directory.getDataPath() == target.config.DataDirectory })
	pattern := filepath.Join(target.config.DataDirectory, drawElement(random, "log/identity", "log/*.log", "snapshots/*.snapshot"))
	listPaths := func() []string {
		paths, _ := filepath.Glob(pattern)
		return paths
	}
	if len(directories) == 0 || len(listPaths()) == 0 {
		return
	}
	w.requireOperator()
	defer w.disturbMachine(directories[0].machine)()
	var path string
	w.destroyData(directories[0].machine, func() error {
		path = slices.Max(listPaths())
		return cmp.Or(copyTree(path, path+".copy"), os.Rename(path+".copy", path))
	})
	// A node that has begun a newer file no longer depends on this one.
	if !w.waitUntil(fileCheckTimeout, func() bool { return isClosed(target.Exited()) }) && slices.Max(append(listPaths(), "")) == path {
		w.fail("P1", "%s still runs %s after %s was replaced", target.config.Name, fileCheckTimeout, path)
	}
}

// mixHistories gives a stopped node the history of another network, or copies a backup of its own over it.
func (w *world) mixHistories(random *rand.Rand) {
	directory, _ := w.drawNodeDirectory(random)
	if !w.hasWholeHistory() {
		return
	} else if directory.isArchive && len(w.listArchives()) == 1 {
		w.requireCommand(w.operators[0], "add", "--archive")
		w.restoreHealth()
	}
	historyPath, isForeign := filepath.Join(directory.getDataPath(), "history"), random.IntN(3) > 0
	var sourcePath string
	if isForeign {
		sourcePath = w.generateHistory(random)
	} else {
		sourcePath = w.takeImageOf(directory.machine).path + strings.TrimPrefix(historyPath, directory.machine.directory)
		w.sleep(drawFaultDuration(random))
	}
	w.requireOperator()
	w.requireCommand(w.operators[0], "fault", "kill", directory.name)
	listSegments := func(path string) []string {
		paths, _ := filepath.Glob(filepath.Join(path, "0*"))
		return paths
	}
	w.writeLine("test", "copying %s to %s", sourcePath, historyPath)
	w.destroyData(directory.machine, func() (err error) {
		for _, path := range filterSlice(listSegments(historyPath), func(string) bool { return isForeign }) {
			err = cmp.Or(err, os.Remove(path))
		}
		for _, path := range listSegments(sourcePath) {
			err = cmp.Or(err, copyTree(path, filepath.Join(historyPath, filepath.Base(path))))
		}
		return err
	})
	w.continueEpisode()
	w.startCommand(w.operators[0], "fault", "start", directory.name, "--timeout=10s").wait()
	for range 30 {
		w.readBlock(random, w.findProcess(directory.name))
		w.lookUpAnswer(random, w.findProcess(directory.name))
		w.sleep(100 * time.Millisecond)
	}
}

// generateHistory returns the history directory of another network, whose chain may be longer or shorter than this one's.
func (w *world) generateHistory(random *rand.Rand) string {
	directory := w.local.Root + fmt.Sprint(restoredDirectoryPrefix, random.Uint32())
	w.requireCommand(w.local, "generate", "--nodes=1", "--accounts", fmt.Sprint(accountCount), "--block-transfers=1", "--transfers", fmt.Sprint(1+random.Uint64N(1+2*readLocked(w, w.chain.getHeight))),
		"--depth", fmt.Sprint(w.depth), "--snapshot-interval", fmt.Sprint(w.snapshotInterval), "--dir", directory)
	return filepath.Join(directory, "nodes", "n0", "data", "history")
}
