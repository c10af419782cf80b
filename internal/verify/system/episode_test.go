package system

import (
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"time"
)

// action is a command, a fault or a sequence of them. Its faults have ended when run returns.
type action struct {
	name string
	// An action whose weight is 0 runs only if -actions names it.
	weight int
	run    func(w *world, random *rand.Rand)
	// needsAgents excludes a one-machine network, and needsOneMachine all others.
	needsAgents, needsOneMachine bool
	// destroysDisk limits an episode to one such action, since the fault model limits those.
	destroysDisk bool
	// isExclusive gives the action an episode of its own.
	isExclusive bool
	// needsIntactLabels is set if it requires that a restart succeeds, which a label's earlier damage prevents.
	needsIntactLabels bool
	// mayLackSuccessor is set if it removes an archive node beside a fault, or without a command.
	mayLackSuccessor bool
}

// episodeState says what has happened since the network was last found healthy, and so which remedies are justified.
type episodeState struct {
	actionCount int
	// archiveCount is the number of archive nodes before the actions. mayLackSuccessor is set if one may leave beside a fault, or without a command.
	archiveCount     int
	mayLackSuccessor bool
	// needsOperator is set unless the network must resume by itself.
	needsOperator bool
	// hasDiskFault justifies the exit of a node, and destroyedDiskCount an adoption or a recovery.
	hasDiskFault       bool
	destroyedDiskCount int
	// hasDeletingCommand is set by a command that may delete a running node's files.
	hasDeletingCommand bool
	// hasCrashedAgent is set if a crash of an agent or a machine may have undone the effect of a command.
	hasCrashedAgent bool
	// hasRecovery is set once a recovery has begun, which the remedies may have to finish.
	hasRecovery bool
	// recoveryCount is the number of 'recover' commands that have started.
	recoveryCount int
	// survivingHeight must be below the start of the next epoch.
	survivingHeight uint64
	// minSurvivingHeight is the head of an intact disk of a drained or hand-started node.
	minSurvivingHeight uint64
	// latencyExemptionCount is the number of faults whose share of the roster the monitor cannot see.
	latencyExemptionCount int
	// disturbanceCounts has the number of disk faults in each scope.
	disturbanceCounts map[nodeScope]int
	// unfinishedCommands are repeated among the remedies.
	unfinishedCommands []func()
}

func listActions() []action {
	return slices.Concat(listFaults(), listDiskFaults(), listCommands(), listLedgerCommands(), listSequences(), listLayoutChanges(),
		listToleranceSequences(), listConcurrentCommands(), listFileChanges(), listChainConflicts())
}

func (w *world) drawActions() (drawn []action) {
	var candidates []action
	for _, candidate := range listActions() {
		if (w.hostCount > 0 && !candidate.needsOneMachine || w.hostCount == 0 && !candidate.needsAgents) && (*onlyActions == "" || slices.Contains(strings.Split(*onlyActions, ","), candidate.name)) {
			if *onlyActions != "" {
				candidate.weight = max(candidate.weight, 1)
			}
			candidates = append(candidates, slices.Repeat([]action{candidate}, candidate.weight)...)
		}
	}
	for range min(len(candidates), drawElement(w.random, 1, 1, 2, 2, 3, 3, 4)) {
		next := drawElement(w.random, candidates...)
		if next.needsIntactLabels && readLocked(w, func() int { return len(w.blocks.damagedLabels) }) > 0 {
			continue
		} else if next.isExclusive && len(drawn) == 0 {
			return []action{next}
		} else if !next.isExclusive && (!next.destroysDisk || !slices.ContainsFunc(drawn, func(other action) bool { return other.destroysDisk })) {
			drawn = append(drawn, next)
		}
	}
	return drawn
}

// runEpisode runs actions at overlapping times, and then requires a healthy network.
func (w *world) runEpisode(actions []action) {
	if w.ctx.Err() != nil {
		return
	}
	w.resetEpisode(len(actions))
	archiveCount, mayLackSuccessor := len(w.listArchives()), len(actions) > 1 || slices.ContainsFunc(actions, func(drawn action) bool { return drawn.mayLackSuccessor })
	w.changeEpisode(func(e *episodeState) { e.archiveCount, e.mayLackSuccessor = archiveCount, mayLackSuccessor })
	if w.random.IntN(2) == 0 {
		w.takeImage(w.random)
		w.sleep(drawDuration(w.random, 5*time.Second))
	}
	var running sync.WaitGroup
	for _, drawn := range actions {
		random := splitRandom(w.random)
		running.Go(func() {
			if w.sleep(drawDuration(random, drawElement(random, 50*time.Millisecond, time.Second, 6*time.Second))) {
				w.writeLine("test", "ACTION %s begins", drawn.name)
				drawn.run(w, random)
				w.writeLine("test", "ACTION %s ends", drawn.name)
			}
		})
	}
	running.Wait()
	w.writeLine("test", "REMEDIES begin")
	w.restoreHealth()
	w.checkAllAnswers()
	w.checkLedgerCommands()
	w.checkSettledNetwork()
	w.resetEpisode(1)
	w.restoreSize()
	w.sleep(drawDuration(w.random, 4*time.Second))
}

func (w *world) resetEpisode(actionCount int) {
	if w.clients != nil {
		w.checkLastCopies()
	}
	w.runLocked(func() {
		w.hasLostDisk = w.hasLostDisk || w.episode.destroyedDiskCount > 0
		w.episode, w.blocks.endangered = episodeState{actionCount: actionCount, disturbanceCounts: map[nodeScope]int{}}, nil
		w.episode.hasDiskFault, w.episode.needsOperator = len(w.blocks.damagedLabels) > 0, len(w.blocks.damagedLabels) > 0
		for _, target := range w.computers {
			target.isDiskReplaced.Store(false)
		}
	})
}

func (w *world) changeEpisode(change func(*episodeState)) { w.runLocked(func() { change(&w.episode) }) }

func (w *world) getEpisode() episodeState {
	return readLocked(w, func() episodeState { return w.episode })
}

func (w *world) requireOperator() { w.changeEpisode(func(e *episodeState) { e.needsOperator = true }) }

// exemptFromLatency suspends P3 until the result is called, and for as long as a heal may take.
func (w *world) exemptFromLatency() (endExemption func()) {
	w.runLocked(func() {
		w.episode.latencyExemptionCount++
		w.clients.disturbedAt = time.Now().Add(monitorInterval)
	})
	return func() {
		w.runLocked(func() {
			w.episode.latencyExemptionCount--
			for _, running := range w.nodes {
				running.isUp = false
			}
		})
	}
}
