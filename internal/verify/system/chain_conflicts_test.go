package system

import (
	"cmp"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/platform/statefile"
	"rowena.example/snownet/internal/platform/vfs"
	"rowena.example/snownet/internal/storage/store"
	"rowena.example/snownet/internal/verify/system/machine"
)

// listChainConflicts returns the actions after which a command could continue the wrong chain, or give it to the wrong release.
func listChainConflicts() []action {
	return []action{
		{name: "restore-network", weight: 8, isExclusive: true, needsIntactLabels: true, run: (*world).restoreNetwork},
		{name: "split-releases", weight: 6, isExclusive: true, needsIntactLabels: true, run: (*world).splitReleases},
		{name: "declare-destroyed", weight: 5, isExclusive: true, needsIntactLabels: true, run: (*world).declareDestroyed},
		{name: "recover-faulty-survivor", weight: 2, isExclusive: true, run: (*world).recoverFaultySurvivor},
	}
}

// restoreNetwork puts back images that were taken of the stopped network. The abandoned run may have had a recovery,
// and a drained node that keeps its blocks.
func (w *world) restoreNetwork(random *rand.Rand) {
	if w.storeCount > 0 || !w.hasWholeHistory() || readLocked(w, func() bool { return w.hasLostDisk }) {
		return
	}
	operator := w.operators[0]
	w.requireOperator()
	w.continueEpisode()
	w.requireCommand(operator, "down")
	var images []diskImage
	var height uint64
	for _, target := range w.listNodeMachines() {
		images = append(images, w.takeImageOf(target))
	}
	for _, directory := range w.listNodeDirectories() {
		head, _, _ := store.ReadHead(directory.getDataPath())
		height = max(height, head)
	}
	w.requireCommand(operator, "up")
	w.sleep(2*time.Second + drawFaultDuration(random))
	if random.IntN(2) == 0 {
		w.requireCommand(operator, w.formatRecovery("--force")...)
	}
	var added struct{ Nodes []string }
	if random.IntN(3) > 0 {
		w.requireCommand(operator, append([]string{"add"}, drawElement(random, nil, []string{"--archive"})...)...).decodeOutput(&added)
		w.sleep(drawFaultDuration(random))
		w.requireCommand(operator, append([]string{"drain"}, added.Nodes...)...)
	}
	w.requireCommand(operator, "down")
	if !w.sleep(readTimeout) {
		return
	}
	leavers := filterSlice(w.listAllNodeDirectories(), func(directory nodeDirectory) bool { return slices.Contains(added.Nodes, directory.name) })
	w.rewindChain(height)
	for _, image := range images {
		restore := func() (err error) {
			for _, leaver := range filterSlice(leavers, func(other nodeDirectory) bool { return other.machine == image.machine }) {
				_, blockID, _ := store.ReadHead(leaver.getDataPath())
				w.abandonedHead, err = blockID.String(), os.Rename(leaver.path, filepath.Join(ensureDirectory(filepath.Join(image.path, "nodes")), leaver.name))
			}
			return cmp.Or(err, os.RemoveAll(image.machine.directory), copyTree(image.path, image.machine.directory))
		}
		w.runWhileOff(restore, image.machine)
	}
	w.hasRivalBranch.Store(true)
	w.requireCommand(operator, "up")
	w.restoreHealth()
	w.requireCommand(operator, "add")
	if w.sleep(drawFaultDuration(random)); random.IntN(3) > 0 {
		w.changeEpisode(func(e *episodeState) { e.hasRecovery = true })
		w.recoverChain(operator, networkStatus{}, 0, "--force")
		w.restoreHealth()
	}
	w.checkAllAnswers()
	for _, leaver := range leavers { // Later episodes have no abandoned blocks to choose from or to refuse.
		w.requireSuccess(leaver.machine.ChangeDisk(func() (err error) {
			for _, part := range []string{"log", "history", "snapshots"} {
				err = cmp.Or(err, statefile.RemoveMatching(vfs.OS{}, filepath.Join(leaver.getDataPath(), part), `[0-9].*|identity|end`))
			}
			return err
		}))
	}
	w.abandonedHead = ""
}

// rewindChain makes the reference and the clients forget the blocks above height, while no node runs.
func (w *world) rewindChain(height uint64) {
	w.writeLine("test", "the network returns to height %d", height)
	w.runLocked(func() {
		c := &w.chain
		c.truncate(height)
		c.epochStarts = filterSlice(c.epochStarts, func(start epochStart) bool { return start.height <= height })
		c.unchecked, c.isRewound, c.answered = nil, true, client.Position{Epoch: c.getEpoch(), Height: min(height, c.answered.Height)}
		w.clients.answered = filterSlice(w.clients.answered, func(sent *submission) bool { return sent.result.Position.Height <= height })
		w.blocks.lost, w.images = w.blocks.lost.Subtract(newHeights(height+1, math.MaxUint64-1)), nil
		w.episode.destroyedDiskCount++
	})
	w.clients.poolOptions.Tracker = nil
	newestFirst := filterSlice(readLocked(w, func() []*nodeProcess { return w.nodes }), func(started *nodeProcess) bool { return !started.isRestored })
	slices.Reverse(newestFirst)
	w.openPool(newestFirst)
}

// declareDestroyed gives up stopped nodes, which may be a quorum and may be unable to record that. Their disks then
// return. A refusal must leave the old epoch usable, and a recovery must end it.
func (w *world) declareDestroyed(random *rand.Rand) {
	directories, operator := shuffleSlice(random, w.listNodeDirectories()), w.operators[0]
	named := directories[1+random.IntN(len(directories)-1):]
	w.requireOperator()
	w.continueEpisode()
	w.requireCommand(operator, "down")
	w.changeEpisode(func(e *episodeState) { e.destroyedDiskCount, e.hasRecovery = len(named), true })
	w.hasRivalBranch.Store(true)
	var repairs []func()
	kind, errno := random.IntN(4), drawElement(random, syscall.EROFS, syscall.ENOSPC)
	// A full disk is still readable, so its node may be in the new roster.
	failDisk := func(scope nodeScope, path string) {
		repairs = append(repairs, scope.machine.SetDiskFault(path, machine.DiskFault{Errno: errno}), w.disturbNodes(scope))
	}
	for _, directory := range named {
		if directory.machine.isDiskReplaced.Store(true); kind == 0 {
			repairs = append(repairs, w.unmount(directory.machine, directory.getDataPath()))
		} else if kind == 1 && directory.machine != directories[0].machine {
			failDisk(nodeScope{machine: directory.machine.Machine}, directory.machine.directory)
		} else if kind == 2 {
			failDisk(nodeScope{directory.machine.Machine, directory.name}, directory.getDataPath())
		}
	}
	finished := w.startCommand(operator, w.formatRecovery(append([]string{"--timeout=1m", "--destroyed"}, listNames(named)...)...)...)
	isRefused := !finished.wait() && !strings.Contains(finished.getErrorText(), "run 'snownet recover' again")
	w.sleep(drawFaultDuration(random))
	for _, repair := range repairs {
		repair()
	}
	if isRefused && len(w.listRunningNodes()) == 0 {
		w.requireCommand(operator, "up", "--timeout=1m")
	}
}

// forceRelease reports whether it has moved directories to the release with the wrong ledger.
func (w *world) forceRelease(directories ...nodeDirectory) bool {
	if readLocked(w, func() bool { return w.hasNewRules }) || !w.faultyRolloutCount.CompareAndSwap(0, 1) {
		return false
	}
	w.requireOperator()
	w.continueEpisode()
	// The command fails once the nodes disagree.
	w.startCommand(w.operators[0], append([]string{"restart", "--force", "--batch=8", "--to-release", wrongLedgerRelease, "--timeout=20s"}, listNames(directories)...)...).wait()
	return w.sleep(5 * time.Second)
}

// splitReleases stalls the chain with a wrong ledger on half of the nodes. No unforced command may give that release a
// quorum, which the reference would show, and the rollback needs no --force.
func (w *world) splitReleases(random *rand.Rand) {
	directories, operator := shuffleSlice(random, w.listNodeDirectories()), w.operators[0]
	faulty := directories[:min(len(directories)-getQuorumSize(len(directories))+1, getQuorumSize(len(directories))-1)]
	goodRelease := readLocked(w, func() string { return w.goodRelease })
	if w.checkProcesses(goodRelease, func(running *nodeProcess) bool { return running.release == goodRelease }) != nil || w.hasSupersededCopy() || !w.forceRelease(faulty...) {
		return
	}
	for range 2 {
		if random.IntN(2) == 0 {
			w.requireCommand(operator, "down")
		}
		arguments := drawElement(random, "up --to-release", "restart --all --to-release", "restart "+directories[len(faulty)].name+" --to-release")
		w.startCommand(operator, append(strings.Fields(arguments), wrongLedgerRelease, "--timeout=45s")...).wait()
	}
	w.requireCommand(operator, "restart", "--release", wrongLedgerRelease, "--to-release", goodRelease, toleranceTimeout)
}

// recoverFaultySurvivor leaves only a node with the wrong ledger, which the recovery must move to a correct release.
func (w *world) recoverFaultySurvivor(random *rand.Rand) {
	directories := shuffleSlice(random, w.listNodeDirectories())
	if w.forceRelease(directories[0]) {
		w.wipeNodes(random, directories[1:]...)
		w.runNeedlessRecovery(random)
	}
}
