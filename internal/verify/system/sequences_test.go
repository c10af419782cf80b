package system

import (
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"rowena.example/snownet/internal/storage/retention"
	"rowena.example/snownet/internal/storage/store"
)

// listSequences returns the actions that lead to states which independent draws rarely reach.
func listSequences() []action {
	return []action{
		{name: "lose-quorum", weight: 12, isExclusive: true, run: (*world).loseQuorum},
		{name: "drop-blocks", weight: 4, isExclusive: true, run: (*world).dropBlocks},
		{name: "lose-all-but-leaver", weight: 3, isExclusive: true, run: (*world).loseAllButLeaver},
		{name: "work-without-archive", weight: 3, isExclusive: true, run: (*world).workWithoutArchive},
		{name: "delete-hidden-disk", weight: 3, isExclusive: true, mayLackSuccessor: true, run: (*world).deleteHiddenDisk},
		{name: "hide-quorum", weight: 4, isExclusive: true, run: (*world).hideQuorum},
		{name: "lose-successor", weight: 5, isExclusive: true, run: (*world).loseSuccessor},
		{name: "delete-beside-damage", weight: 4, isExclusive: true, run: (*world).deleteBesideDamage},
		{name: "cut-all-power", weight: 3, isExclusive: true, run: (*world).cutAllPower},
	}
}

// continueEpisode lets the next step of a sequence fail or be refused.
func (w *world) continueEpisode() { w.changeEpisode(func(e *episodeState) { e.hasDiskFault = true }) }

// loseQuorum destroys the disks of at least half of the nodes. The survivors may be behind. The remedies recover.
func (w *world) loseQuorum(random *rand.Rand) {
	directories := shuffleSlice(random, w.listNodeDirectories())
	victims := directories[:len(directories)/2+random.IntN(len(directories)-len(directories)/2)]
	images := map[*computer]diskImage{}
	for _, target := range w.listNodeMachines() {
		images[target] = w.takeImageOf(target)
	}
	if random.IntN(3) == 0 {
		w.drainNodes(random, directories[len(directories)-1].name)
		victims = victims[:min(len(victims), len(directories)-2)]
	}
	w.continueEpisode()
	if random.IntN(2) == 0 {
		w.operate(random, operation{arguments: []string{"fault", "kill", directories[len(victims)].name}})
	}
	w.sleep(drawFaultDuration(random))
	if random.IntN(2) == 0 {
		w.runTransfer(random, w.operators[0]) // The first recovery among the remedies is this operator's.
	}
	for _, victim := range victims {
		switch kind := random.IntN(7); {
		case victim.machine.isRetired.Load():
		case kind == 0:
			w.deleteDirectory(victim, drawElement(random, "data", "data/log"))
		case kind == 1:
			w.restoreImage(images[victim.machine], strings.TrimPrefix(victim.getDataPath(), victim.machine.directory))
		case kind == 2:
			w.damageFile(random, victim, "log")
		case kind == 3 && w.hostCount > 0 && victim.machine != directories[len(victims)].machine:
			w.reinstallHost(victim.machine, random.IntN(2) == 0)
		case kind == 4 && len(w.listHosts(false)) > 2 && victim.machine != directories[len(victims)].machine:
			w.loseHost(victim.machine)
		default:
			w.wipeNodes(random, victim)
		}
	}
	w.sleep(drawDuration(random, 3*time.Second))
	if random.IntN(2) == 0 {
		w.changeEpisode(func(e *episodeState) { e.hasRecovery = true })
		w.recordSurvivingHeight()
		w.operateRecovery(random, nil, w.listDestroyedFlags()...)
	}
}

// hideDisk makes the disk of hidden unavailable until the result is called. It cuts the host off, or its power, only if it has no node of needed.
func (w *world) hideDisk(random *rand.Rand, hidden nodeDirectory, needed ...nodeDirectory) (reveal func()) {
	host := hidden.machine
	if w.hostCount == 0 || random.IntN(3) == 0 || slices.ContainsFunc(needed, func(other nodeDirectory) bool { return other.machine == host }) {
		return drawElement(random, w.unmount, w.unmountLinkTarget)(host, hidden.getDataPath())
	}
	if host.isDiskReplaced.Store(true); random.IntN(3) == 0 {
		others := filterSlice(w.listHosts(false), func(other *computer) bool { return other != host })
		fault := linkFault{sources: listAddresses([]*computer{host}), destinations: listAddresses(slices.Concat(others, w.operators))}
		fault.link.IsCut = true
		return w.links.addFault(fault)
	}
	host.heldOffCount.Add(1)
	host.CutPower()
	return func() {
		host.heldOffCount.Add(-1)
		w.waitForAgents([]*computer{host})
	}
}

// dropBlocks recovers from a disk that is behind. Another one, with the dropped blocks and perhaps damage, returns afterwards.
func (w *world) dropBlocks(random *rand.Rand) {
	hidden, _ := w.drawNodeDirectory(random)
	others := shuffleSlice(random, filterSlice(w.listNodeDirectories(), func(other nodeDirectory) bool { return other != hidden }))
	operator, survivor := drawElement(random, w.operators...), others[0]
	w.requireOperator()
	w.requireCommand(operator, "fault", "kill", survivor.name)
	w.continueEpisode()
	w.sleep(drawFaultDuration(random))
	w.runTransfer(random, operator)
	if len(others) > 3 && random.IntN(4) == 0 {
		w.drainNodes(random, hidden.name)
	}
	w.wipeNodes(random, others[1:]...)
	switch random.IntN(4) {
	case 0, 1:
		w.damageFile(random, hidden, "log")
	case 2:
		w.damageFile(random, survivor, "log")
		w.damageFile(random, survivor, "history")
	}
	reveal := w.hideDisk(random, hidden, others...)
	w.hasRivalBranch.Store(true)
	w.changeEpisode(func(e *episodeState) { e.hasRecovery = true })
	w.recordSurvivingHeight()
	w.operateRecovery(random, operator, "--timeout=2m")
	w.sleep(drawFaultDuration(random))
	reveal()
	w.startCommand(operator, "fault", "start", hidden.name, "--timeout=5s").wait()
	w.runTransfer(random, operator)
}

// loseAllButLeaver wipes every node but a drained one, whose disk may be unavailable or restored. No epoch may drop its readable blocks.
func (w *world) loseAllButLeaver(random *rand.Rand) {
	leaver, _ := w.drawNodeDirectory(random)
	if readLocked(w, func() bool { return len(w.blocks.damaged) > 0 }) || !w.drainNodes(random, leaver.name) {
		return
	}
	w.sleep(stopCheckDelay + drawFaultDuration(random))
	w.waitForAgents(w.listHosts(false))
	var height uint64
	leaver.machine.ReadDisk(func() { height, _, _ = store.ReadHead(leaver.getDataPath()) })
	others := w.listNodeDirectories()
	finishWipe := w.noteWipe(others...)
	w.requireCommand(w.operators[0], append([]string{"fault", "wipe"}, listNames(others)...)...)
	finishWipe()
	w.continueEpisode()
	w.changeEpisode(func(e *episodeState) { e.hasRecovery, e.survivingHeight, e.minSurvivingHeight = true, height, height })
	if kind := random.IntN(3); kind == 0 && w.hostCount > 0 {
		w.reinstallHost(leaver.machine, true)
		w.waitForAgents([]*computer{leaver.machine})
		w.sleep(time.Second)
	} else if kind == 1 { // It counts as lost if another disk has a block, but the chain must not start from the genesis.
		w.changeEpisode(func(e *episodeState) { e.survivingHeight, e.minSurvivingHeight = 1, 1 })
		w.hasRivalBranch.Store(true)
		defer w.hideDisk(random, leaver, others...)()
	}
	w.operateRecovery(random, nil, "--force", "--timeout=1m")
}

// deleteHiddenDisk tries to drain or delete a node whose disk is unavailable.
func (w *world) deleteHiddenDisk(random *rand.Rand) {
	hidden, _ := w.drawNodeDirectory(random)
	w.requireOperator()
	w.continueEpisode()
	defer w.hideDisk(random, hidden)()
	if w.sleep(drawFaultDuration(random)); random.IntN(3) == 0 {
		w.deleteUnforced(random, hidden)
	} else {
		w.drainNodes(random, hidden.name)
	}
}

// workWithoutArchive requires that nodes can leave and join while the only archive node is stopped.
func (w *world) workWithoutArchive(random *rand.Rand) {
	archives, operator := w.listArchives(), drawElement(random, w.operators...)
	if len(archives) != 1 || readLocked(w, w.blocks.mayHaveLoss) {
		return
	}
	w.requireOperator()
	if count := maxNodeCount - len(w.listNodeDirectories()); count > 0 {
		w.requireCommand(operator, "add", "--count", fmt.Sprint(count))
	}
	w.requireCommand(operator, "fault", "kill", archives[0].name)
	w.sleep(15*time.Second + drawFaultDuration(random)) // The others prune until few of them hold each new block.
	others := shuffleSlice(random, filterSlice(w.listNodeDirectories(), func(other nodeDirectory) bool { return !other.isArchive }))
	leavers := others[:drawElement(random, 1, 3)]
	if holders := findFewestHolders(others); len(holders) <= retention.TargetCopyCount {
		leavers = holders
	}
	w.requireCommand(operator, append([]string{"drain"}, listNames(leavers)...)...)
	w.requireCommand(operator, "add")
}

// findFewestHolders returns those of directories that hold the block with the fewest copies among them.
func findFewestHolders(directories []nodeDirectory) []nodeDirectory {
	held, fewest := map[nodeDirectory]heights{}, directories
	for _, directory := range directories {
		directory.machine.ReadDisk(func() { held[directory] = readHeldHeights(directory.getDataPath()) })
	}
	for _, directory := range directories {
		for _, stored := range held[directory] {
			holders := filterSlice(directories, func(other nodeDirectory) bool { return held[other].Contains(stored.First) })
			if len(holders) >= retention.TargetCopyCount && len(holders) < len(fewest) {
				fewest = holders
			}
		}
	}
	return fewest
}

// hideQuorum runs a recovery while intact disks are unmounted or cut off. It must not start a second chain.
func (w *world) hideQuorum(random *rand.Rand) {
	w.requireOperator()
	w.continueEpisode()
	w.changeEpisode(func(e *episodeState) { e.hasRecovery = true })
	directories := shuffleSlice(random, w.listNodeDirectories())
	visible, hidden := directories[0], directories[1+random.IntN(2):]
	if random.IntN(2) == 0 {
		w.operate(random, operation{arguments: []string{"fault", "kill", visible.name}})
		w.sleep(drawFaultDuration(random))
	}
	if w.hostCount > 0 && random.IntN(2) == 0 {
		others := filterSlice(w.listHosts(false), func(host *computer) bool { return host != visible.machine })
		fault := linkFault{sources: listAddresses(append([]*computer{visible.machine}, w.operators...)), destinations: listAddresses(others)}
		fault.link.IsCut = true
		defer w.links.addFault(fault)()
	} else {
		for _, directory := range hidden {
			unmount := drawElement(random, w.unmount, w.unmountLinkTarget)
			defer unmount(directory.machine, filepath.Join(directory.path, drawElement(random, "data", "data", "data/log", "")))()
		}
	}
	w.sleep(drawFaultDuration(random))
	w.operate(random, operation{arguments: w.formatRecovery(drawElement(random, nil, []string{"--force"})...)})
	w.sleep(drawFaultDuration(random))
}

func (w *world) listArchives() []nodeDirectory {
	return filterSlice(w.listNodeDirectories(), func(directory nodeDirectory) bool { return directory.isArchive })
}

// deleteUnforced tries the commands that delete or give up the blocks of holder.
func (w *world) deleteUnforced(random *rand.Rand, holder nodeDirectory) {
	switch kind := random.IntN(4); {
	case kind < 2 && len(w.listHosts(false)) > 2:
		w.removeHost(random, holder.machine)
	case kind == 2:
		w.runNeedlessDiscard(random)
	default:
		w.changeEpisode(func(e *episodeState) { e.hasDeletingCommand = true })
		w.operate(random, operation{arguments: []string{"restart", "--resync", holder.name}})
		w.runChurn(random)
	}
}

// loseSuccessor drains an archive node and destroys the others, so that a drained disk has the last copies.
func (w *world) loseSuccessor(random *rand.Rand) {
	archives := shuffleSlice(random, w.listArchives())
	if len(archives) == 0 || len(archives) > 2 || len(w.listNodeDirectories()) < 5 || !w.drainNodes(random, archives[0].name) {
		return
	}
	w.continueEpisode()
	w.sleep(drawFaultDuration(random))
	w.wipeNodes(random, w.listArchives()...)
	if random.IntN(2) == 0 {
		w.startCommand(w.operators[0], append([]string{"fault", "start"}, listNames(w.listArchives())...)...).wait()
	}
	w.sleep(copyLossDelay + 2*ticksPerDiskCheck*monitorInterval)
	w.deleteUnforced(random, archives[0])
}

// deleteBesideDamage damages the history of one archive node, and then tries to delete another.
func (w *world) deleteBesideDamage(random *rand.Rand) {
	if w.archiveCount > 0 && len(w.listArchives()) == 1 && len(w.listNodeDirectories()) < maxNodeCount {
		w.requireCommand(w.operators[0], "add", "--archive")
		w.restoreHealth()
	}
	if archives := shuffleSlice(random, w.listArchives()); len(archives) > 1 && readLocked(w, func() bool { return len(w.blocks.damaged) == 0 }) {
		for _, damaged := range archives[1:] {
			w.damageFile(random, damaged, "history")
		}
		w.runLocked(func() { // The first archive node has every block.
			w.blocks.endangered = nil
			for _, damaged := range archives[1:] {
				w.blocks.damaged[damaged.getDataPath()] = nil
			}
		})
		w.deleteUnforced(random, archives[0])
	}
}

// cutAllPower turns every machine off at the instant of a node's write.
func (w *world) cutAllPower(random *rand.Rand) {
	w.noteNodeDeath()
	for range 1 + random.IntN(3) {
		if running := w.listRunningNodes(); len(running) > 0 {
			trigger := drawElement(random, running...)
			changeCount, isCounted := drawCountedChanges(random)
			trigger.CrashAfter(changeCount, true, isCounted)
			select {
			case <-trigger.Exited():
			case <-time.After(5 * time.Second):
			}
		}
		for _, target := range w.listNodeMachines() {
			target.CutPower()
		}
		w.sleep(drawDuration(random, 6*time.Second))
	}
}
