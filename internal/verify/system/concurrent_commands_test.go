package system

import (
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"rowena.example/snownet/internal/platform/process"
)

// listConcurrentCommands returns the actions that start conflicting commands within moments of each other.
func listConcurrentCommands() []action {
	return []action{
		{name: "cancel-command", weight: 5, isExclusive: true, needsIntactLabels: true, run: (*world).cancelCommand},
		{name: "race-commands", weight: 6, isExclusive: true, run: (*world).raceCommands},
		{name: "overlap-faults", weight: 2, isExclusive: true, needsIntactLabels: true, run: (*world).overlapFaults},
		{name: "share-accounts", weight: 3, isExclusive: true, run: (*world).shareAccounts},
	}
}

// runTogether starts each step at most maxDelay after the previous one, and waits for all.
func (w *world) runTogether(random *rand.Rand, maxDelay time.Duration, steps ...func(*rand.Rand)) {
	w.changeEpisode(func(e *episodeState) { e.actionCount = len(steps) })
	var running sync.WaitGroup
	for _, step := range steps {
		stepRandom := splitRandom(random)
		running.Go(func() { step(stepRandom) })
		w.sleep(time.Millisecond + drawDuration(random, maxDelay))
	}
	running.Wait()
}

// cancelCommand requires that no earlier command starts a node after 'down' has returned.
func (w *world) cancelCommand(random *rand.Rand) {
	w.requireOperator()
	if random.IntN(3) == 0 {
		w.requireCommand(w.operators[0], "down")
	}
	var isStopped bool
	var commandCount int
	getCommandCount := func() int { return w.commandCount }
	canceled := drawElement(random, w.runUp, w.runAdd, w.runRestart, w.runChurn, w.runDrain, w.runNeedlessRecovery)
	w.runTogether(random, drawElement(random, 300*time.Millisecond, 3*time.Second), canceled, func(random *rand.Rand) {
		stop := w.startCommand(drawElement(random, w.operators...), "down")
		commandCount = readLocked(w, getCommandCount)
		isStopped = stop.wait()
	})
	if w.sleep(stopCheckDelay) && isStopped && commandCount == readLocked(w, getCommandCount) && !w.getEpisode().hasCrashedAgent {
		if err := w.checkProcesses("no node", func(*nodeProcess) bool { return false }); err != nil {
			w.fail("command", "'down' has succeeded beside an earlier command, but %v", err)
		}
	}
}

// raceCommands removes different holders of the same blocks at once, or runs one command twice.
func (w *world) raceCommands(random *rand.Rand) {
	if random.IntN(3) == 0 {
		step := drawElement(random, w.runAdd, w.runNeedlessRecovery, w.runRestart, w.runUpgrade)
		w.runTogether(random, 100*time.Millisecond, step, step)
		return
	}
	w.changeEpisode(func(e *episodeState) { e.hasDeletingCommand = true })
	var steps []func(*rand.Rand)
	var drainedCount atomic.Int32
	archiveCount := len(w.listArchives())
	for _, holder := range slices.Concat(shuffleSlice(random, w.listArchives()), shuffleSlice(random, w.listNodeDirectories()))[:2] {
		steps = append(steps, func(random *rand.Rand) {
			if random.IntN(3) == 0 {
				w.operate(random, operation{arguments: []string{"restart", "--resync", holder.name}})
			} else if w.drainNodes(random, holder.name) {
				drainedCount.Add(1)
			}
		})
	}
	w.runTogether(random, 100*time.Millisecond, steps...)
	if err := w.checkArchiveCount(archiveCount); err != nil && int(drainedCount.Load()) == len(steps) && !w.getEpisode().hasCrashedAgent {
		w.fail("command", "after concurrent drains, %v", err)
	}
}

// overlapFaults requires that the end of a timed fault does not end a permanent one.
func (w *world) overlapFaults(random *rand.Rand) {
	w.requireOperator()
	victim, _ := w.drawNodeDirectory(random)
	operator, hasFailed := drawElement(random, w.operators...), [2]bool{}
	var steps []func(*rand.Rand)
	for index, flags := range [][]string{{"--for=4s"}, nil} {
		steps = append(steps, func(random *rand.Rand) {
			hasFailed[index] = !w.startCommand(operator, append([]string{"fault", drawElement(random, "kill", "pause"), victim.name}, flags...)...).wait()
		})
	}
	w.runTogether(random, 2*time.Second, shuffleSlice(random, steps)...)
	w.sleep(stopCheckDelay)
	isStopped := func(running *nodeProcess) bool {
		return running.config.Name != victim.name || running.GetState() != process.Running
	}
	if err := w.checkProcesses("a permanent fault", isStopped); err != nil && !hasFailed[1] {
		w.fail("command", "after a timed fault has ended, %v", err)
	}
}

// shareAccounts requires that the commands of one directory never take each other's nonces or funds.
func (w *world) shareAccounts(random *rand.Rand) {
	if w.mayLedgerCommandFail() {
		return
	}
	operator := drawElement(random, w.operators...)
	pay := func(random *rand.Rand) {
		w.requireCommand(operator, "transfer", "--from", drawCommandAccount(random), "--to", "0", "--amount", "1", toleranceTimeout)
	}
	check := func(*rand.Rand) { // A payment of the SDK's clients to one of its accounts can leave a check undecided.
		w.requireNoViolation(w.startCommand(operator, "check", toleranceTimeout))
	}
	other := drawElement(random, check, func(random *rand.Rand) {
		var summary struct{ Accepted int }
		finished := w.requireCommand(operator, "replay", w.writeTrace(random, operator), "--rate=20")
		if finished.decodeOutput(&summary); summary.Accepted != replayRowCount {
			w.fail("command", "%s has paid %d rows, expected %d", finished, summary.Accepted, replayRowCount)
		}
	})
	w.runTogether(random, drawElement(random, 50*time.Millisecond, time.Second), pay, pay, other, pay, pay)
}
