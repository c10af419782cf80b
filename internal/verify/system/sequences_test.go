package system

import (
	"math/rand/v2"
	"path/filepath"
	"strings"
	"time"
)

// listSequences returns the actions that lead to states which independent draws rarely reach.
func listSequences() []action {
	return []action{
		{name: "lose-quorum", weight: 12, isExclusive: true, run: (*world).loseQuorum},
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
		w.operate(random, operation{arguments: w.formatRecovery(w.listDestroyedFlags()...)})
	}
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
			defer w.unmount(directory.machine, filepath.Join(directory.path, drawElement(random, "data", "data", "data/log", "")))()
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
