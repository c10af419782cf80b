package system

import (
	"cmp"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"rowena.example/snownet/internal/operator/inventory"
	"rowena.example/snownet/internal/platform/process"
	"rowena.example/snownet/internal/platform/statefile"
	"rowena.example/snownet/internal/verify/system/machine"
)

const (
	minNodeCount, maxNodeCount = 4, 8
	// maxHostCount includes the hosts that are gone.
	maxHostCount = 10
	// stopCheckDelay outlasts the interval at which an agent starts the nodes that should run.
	stopCheckDelay = 2 * time.Second
)

func listCommands() []action {
	return []action{
		{name: "up", weight: 3, run: (*world).runUp},
		{name: "down", weight: 4, run: (*world).runDown},
		{name: "add", weight: 5, run: (*world).runAdd},
		{name: "drain", weight: 7, run: (*world).runDrain},
		{name: "restart", weight: 4, run: (*world).runRestart},
		{name: "change-retention", weight: 2, isExclusive: true, run: (*world).changeRetention},
		{name: "resync", weight: 4, run: (*world).runResync},
		{name: "upgrade", weight: 2, run: (*world).runUpgrade},
		{name: "faulty-release", weight: 3, run: (*world).runFaultyRollout},
		{name: "fault", weight: 4, run: (*world).runFault},
		{name: "wipe", weight: 3, destroysDisk: true, run: func(w *world, random *rand.Rand) {
			if directory, isFound := w.drawNodeDirectory(random); isFound {
				w.wipeNodes(random, directory)
			}
		}},
		{name: "churn", weight: 2, run: (*world).runChurn},
		{name: "recover", weight: 3, run: (*world).runNeedlessRecovery},
		{name: "discard", weight: 1, run: (*world).runNeedlessDiscard},
		{name: "backup", weight: 3, run: (*world).runBackup},
		{name: "add-host", weight: 2, needsAgents: true, run: (*world).runHostAddition},
		{name: "remove-host", weight: 5, needsAgents: true, run: func(w *world, random *rand.Rand) {
			if hosts := w.listHosts(false); len(hosts) > 2 {
				w.removeHost(random, drawElement(random, hosts...))
			}
		}},
		{name: "attach", weight: 2, needsAgents: true, run: (*world).runAttach},
	}
}

// resumableCommands must succeed if they are run again right after a signal has ended them.
var resumableCommands = []string{"up", "down", "add", "drain", "restart", "recover", "attach", "backup", "snapshot"}

// operation is a command that an action runs.
type operation struct {
	arguments []string
	// operator is drawn if it is nil.
	operator *computer
	// mayFail is set if even an undisturbed command may refuse.
	mayFail bool
	// isRepeatable makes the remedies repeat the command if it has not succeeded.
	isRepeatable bool
	// checkEffect, unless nil, is called after a success that nothing has disturbed.
	checkEffect func(names []string) error
	// handleExit, unless nil, is called once the command has ended and can no longer be interrupted.
	handleExit func(*command)
}

// operate runs a command, interrupts it at random, and reports whether it or its repetition has succeeded.
func (w *world) operate(random *rand.Rand, planned operation) bool {
	if planned.operator == nil {
		planned.operator = drawElement(random, w.operators...)
	}
	started := w.startCommand(planned.operator, planned.arguments...)
	if planned.handleExit != nil {
		defer planned.handleExit(started)
	}
	isInterrupted := random.IntN(5) < 2
	if isInterrupted {
		defer w.interruptCommand(random, started)()
	}
	hasSucceeded, isAlone := started.wait(), w.getEpisode().actionCount == 1 && !w.getEpisode().hasDiskFault
	if !hasSucceeded {
		w.requireOperator()
	}
	if isInterrupted && !hasSucceeded && isAlone && !planned.mayFail && !w.getEpisode().hasCrashedAgent && slices.Contains(resumableCommands, planned.arguments[0]) && random.IntN(2) == 0 {
		w.requireCommand(planned.operator, append(planned.arguments, toleranceTimeout)...)
		return true
	}
	switch {
	case !hasSucceeded && !isInterrupted && isAlone && !planned.mayFail:
		w.fail("command", "%s has failed on a healthy network: %s", started, started.getErrorText())
	case !hasSucceeded && planned.isRepeatable:
		w.changeEpisode(func(e *episodeState) {
			e.unfinishedCommands = append(e.unfinishedCommands, func() { w.startCommand(planned.operator, planned.arguments...).wait() })
		})
	case hasSucceeded && isAlone && planned.checkEffect != nil && !w.getEpisode().hasCrashedAgent:
		var result struct{ Nodes []string }
		_ = json.Unmarshal([]byte(started.stdout.String()), &result) // Only some commands list nodes.
		if err := planned.checkEffect(result.Nodes); err != nil {
			w.fail("command", "%s has succeeded, but %v", started, err)
		}
	}
	return hasSucceeded
}

// interruptCommand signals or suspends the command, or crashes it or an agent at one of their next changes, until cancel.
func (w *world) interruptCommand(random *rand.Rand, target *command) (cancel func()) {
	var crashing []*machine.Process
	switch kind := random.IntN(5); {
	case kind < 2 && random.IntN(4) == 0 && w.getEpisode().actionCount > 1: // Its observations become outdated.
		delay, duration := drawDuration(random, time.Second), drawDuration(random, 5*time.Second)
		time.AfterFunc(delay, func() { target.Signal(syscall.SIGSTOP) })
		time.AfterFunc(delay+duration+time.Millisecond, func() { target.Signal(syscall.SIGCONT) })
		return func() {}
	case kind < 2:
		signal, delay := drawElement(random, syscall.SIGINT, killSignal), drawDuration(random, drawElement(random, 300*time.Millisecond, 2*time.Second, 10*time.Second))
		timer := time.AfterFunc(delay, func() {
			w.writeLine("test", "sending %s to %s", signal, target)
			target.Signal(signal)
		})
		return func() { timer.Stop() }
	case kind == 2 || w.hostCount == 0:
		crashing = append(crashing, target.Process)
	default:
		for _, host := range drawElement(random, w.listHosts(false), drawSubset(random, w.listHosts(false))) {
			if agent := findAgent(host); agent != nil {
				crashing = append(crashing, agent)
			}
		}
	}
	cutsPower := random.IntN(3) == 0
	if cutsPower {
		w.noteNodeDeath()
	}
	w.changeEpisode(func(e *episodeState) { e.hasCrashedAgent = true })
	for _, crashed := range crashing {
		crashed.CrashAfter(random.IntN(drawElement(random, 15, 80, 200)), cutsPower, isStateChange)
	}
	return func() {
		for _, crashed := range crashing {
			crashed.CrashAfter(0, false, nil)
		}
	}
}

func listNames(directories []nodeDirectory) (names []string) {
	for _, directory := range directories {
		names = append(names, directory.name)
	}
	return names
}

// drawNames returns up to maxCount different nodes, often with an archive node first.
func (w *world) drawNames(random *rand.Rand, maxCount int) (names []string) {
	for range 1 + random.IntN(maxCount) {
		if directory, isFound := w.drawNodeDirectory(random); isFound && !slices.Contains(names, directory.name) {
			names = append(names, directory.name)
		}
	}
	return names
}

// checkProcesses fails for a running node for which isExpected does not hold.
func (w *world) checkProcesses(expectation string, isExpected func(*nodeProcess) bool) error {
	for _, running := range w.listRunningNodes() {
		if !isExpected(running) {
			return fmt.Errorf("%s runs release %s since %.3f s, expected %s", running.config.Name, running.release, running.StartedAt.Sub(w.startedAt).Seconds(), expectation)
		}
	}
	return nil
}

// checkVoting fails unless each of names has a process that started after startedAt, and votes.
func (w *world) checkVoting(names []string, startedAt time.Time) error {
	for _, name := range names {
		if !slices.ContainsFunc(w.listRunningNodes(), func(running *nodeProcess) bool {
			return running.config.Name == name && !running.StartedAt.Before(startedAt) && running.node.GetStatus().Voting
		}) {
			return fmt.Errorf("no new process of %s votes", name)
		}
	}
	return nil
}

func (w *world) runUp(random *rand.Rand) { w.operate(random, operation{arguments: []string{"up"}}) }

func (w *world) runDown(random *rand.Rand) {
	w.requireOperator()
	w.operate(random, operation{arguments: []string{"down"}, checkEffect: func([]string) error {
		if w.hostCount > 0 && random.IntN(2) == 0 {
			drawElement(random, w.listHosts(false)...).CutPower()
			w.sleep(4 * time.Second)
		}
		w.sleep(stopCheckDelay)
		return w.checkProcesses("no node", func(*nodeProcess) bool { return false })
	}})
}

func (w *world) runAdd(random *rand.Rand) {
	count, startedAt := 1+random.IntN(2), time.Now()
	if len(w.listNodeDirectories())+count > maxNodeCount {
		w.runDrain(random)
		return
	}
	operator, arguments := drawElement(random, w.operators...), []string{"add", "--count", fmt.Sprint(count)}
	if w.archiveCount > 0 && random.IntN(3) == 0 {
		arguments = append(arguments, "--archive")
	}
	if path := filepath.Join(operator.Root, fmt.Sprint(random.Uint32(), ".snapshot")); random.IntN(4) == 0 &&
		w.operate(random, operation{arguments: []string{"snapshot", "save", path}, operator: operator}) {
		arguments = append(arguments, "--snapshot", path)
		w.sleep(drawFaultDuration(random))
	}
	w.operate(random, operation{arguments: arguments, operator: operator, mayFail: w.getEpisode().needsOperator, isRepeatable: true, checkEffect: func(names []string) error {
		if len(names) != count {
			return fmt.Errorf("it has added %v, expected %d nodes", names, count)
		}
		return w.checkVoting(names, startedAt)
	}})
}

func (w *world) runDrain(random *rand.Rand) { w.drainNodes(random, w.drawNames(random, 2)...) }

// checkArchiveCount fails if drains beside no fault have lowered the number of archive nodes below that of 'up --archive'.
func (w *world) checkArchiveCount(earlierCount int) error {
	if count, expected := len(w.listArchives()), min(earlierCount, w.archiveCount, len(w.listNodeDirectories())); count < expected && !readLocked(w, func() bool { return w.hasLostDisk }) {
		return fmt.Errorf("%d archive nodes remain, expected %d", count, expected)
	}
	return nil
}

func (w *world) drainNodes(random *rand.Rand, names ...string) bool {
	archiveCount := len(w.listArchives())
	return len(names) > 0 && w.operate(random, operation{
		arguments: append([]string{"drain"}, names...), isRepeatable: true,
		handleExit: func(finished *command) {
			if finished.hasSucceeded() {
				w.checkHandOver(names)
			}
		},
		checkEffect: func([]string) error {
			w.sleep(stopCheckDelay)
			return cmp.Or(w.checkArchiveCount(archiveCount), w.checkProcesses("no drained node", func(running *nodeProcess) bool { return !slices.Contains(names, running.config.Name) }))
		},
	})
}

func (w *world) runRestart(random *rand.Rand) {
	startedAt := time.Now()
	w.operate(random, operation{
		arguments:   append([]string{"restart"}, drawElement(random, []string{"--all"}, append(w.drawNames(random, 3), "--batch=1"))...),
		checkEffect: func(names []string) error { return w.checkVoting(names, startedAt) },
	})
}

// changeRetention changes only the setting, since runNode overrides the size.
func (w *world) changeRetention(random *rand.Rand) {
	retention := (4 + random.Int64N(60)) << 20
	if !w.operate(random, operation{arguments: []string{"restart", "--all", "--retention", fmt.Sprint(retention>>20, "MiB")}}) || w.getEpisode().hasCrashedAgent {
		retention = 0
	}
	w.runLocked(func() { w.configuredRetention = retention })
	if retention > 0 {
		w.checkAttachment(random, w.operators[0])
	}
}

// runResync may be refused for the only archive node.
func (w *world) runResync(random *rand.Rand) {
	startedAt := time.Now()
	w.changeEpisode(func(e *episodeState) { e.hasDeletingCommand = true })
	w.operate(random, operation{
		arguments: append([]string{"restart", "--resync"}, w.drawNames(random, 2)...), mayFail: true,
		checkEffect: func(names []string) error { return w.checkVoting(names, startedAt) },
	})
}

// runUpgrade moves the network to nextRelease, and may activate its rules.
func (w *world) runUpgrade(random *rand.Rand) {
	w.runLocked(func() { w.goodRelease = nextRelease })
	isUpgraded := w.operate(random, operation{arguments: []string{"restart", "--all", "--to-release", nextRelease}, isRepeatable: true, checkEffect: func([]string) error {
		return w.checkProcesses("release "+nextRelease, func(running *nodeProcess) bool { return running.release == nextRelease })
	}})
	if isUpgraded && !w.getEpisode().needsOperator && w.getEpisode().actionCount == 1 && random.IntN(2) == 0 {
		w.runLocked(func() { w.hasNewRules = true })
		w.operate(random, operation{arguments: []string{"rules", "activate", fmt.Sprint(nextRuleVersion)}})
	} else if isUpgraded && w.getEpisode().actionCount == 1 && !readLocked(w, func() bool { return w.hasNewRules }) {
		w.withdrawRules(random)
	}
}

// withdrawRules gives up an activation that a stall has interrupted. After a successful withdrawal, the version must not change.
func (w *world) withdrawRules(random *rand.Rand) {
	w.continueEpisode()
	w.runLocked(func() { w.hasNewRules = true })
	operator, running := drawElement(random, w.operators...), shuffleSlice(random, w.listRunningNodes())
	var paused []*machine.Process
	for _, target := range running[:(len(running)+1)/2] {
		paused = append(paused, target.Process)
	}
	signalProcesses(paused, syscall.SIGSTOP)
	w.operate(random, operation{arguments: []string{"rules", "activate", fmt.Sprint(nextRuleVersion), "--timeout=6s"}, operator: operator})
	withdrawal := w.startCommand(operator, "rules", "activate", fmt.Sprint(nextRuleVersion-1), "--timeout=60s")
	w.sleep(drawFaultDuration(random))
	if signalProcesses(paused, syscall.SIGCONT); withdrawal.wait() && w.sleep(settleTimeout) {
		for _, target := range w.listRunningNodes() {
			if rules := target.node.GetStatus().Rules; rules != nil && rules.InForce == uint8(nextRuleVersion) {
				w.fail("command", "%s has succeeded, but version %d is in force on %s", withdrawal, rules.InForce, target.config.Name)
			}
		}
	}
}

// runFaultyRollout requires that the rollout stops, and that its nodes can be rolled back.
func (w *world) runFaultyRollout(random *rand.Rand) {
	release := drawElement(random, wrongLedgerRelease, wrongLedgerRelease, crashingRelease)
	if !w.faultyRolloutCount.CompareAndSwap(0, 1) || readLocked(w, func() bool { return w.hasNewRules }) {
		return
	}
	w.requireOperator()
	if w.operate(random, operation{arguments: []string{"restart", "--all", "--to-release", release}, mayFail: true}) && len(w.listRunningNodes()) > 0 {
		w.fail("command", "the rollout of release %s has succeeded", release)
	}
	w.sleep(drawFaultDuration(random))
}

func (w *world) runFault(random *rand.Rand) {
	kind := drawElement(random, []string{"pause"}, []string{"kill"}, []string{"kill"}, []string{"partition"}, []string{"slow", "--delay", "300ms", "--loss", "0.1"})
	w.operate(random, operation{arguments: slices.Concat([]string{"fault"}, kind, w.drawNames(random, 3), []string{"--for", drawFaultDuration(random).String()})})
	// The command takes another action's SIGSTOP for a permanent pause, which it keeps or renews.
	if w.getEpisode().actionCount > 1 && w.checkProcesses("no pause", func(running *nodeProcess) bool { return running.GetState() == process.Running }) != nil {
		w.requireOperator()
	}
}

// wipeNodes is a forced command, which may remove a last copy.
func (w *world) wipeNodes(random *rand.Rand, directories ...nodeDirectory) {
	defer w.noteWipe(directories...)()
	w.operate(random, operation{arguments: append([]string{"fault", "wipe"}, listNames(directories)...)})
}

// noteWipe must precede a wipe, and its result follow it.
func (w *world) noteWipe(directories ...nodeDirectory) (finish func()) {
	w.requireOperator()
	w.changeEpisode(func(e *episodeState) {
		e.destroyedDiskCount, e.hasDeletingCommand = e.destroyedDiskCount+len(directories), true
	})
	for _, directory := range directories {
		directory.machine.isDiskReplaced.Store(true)
		directory.machine.ReadDisk(func() { w.endangerHeights(readHeldHeights(directory.getDataPath()))() })
	}
	return w.endangerHeights(inventory.AllHeights().Subtract(newHeights(1, readLocked(w, w.chain.getHeight)-min(readLocked(w, w.chain.getHeight), w.depth))))
}

func (w *world) runChurn(random *rand.Rand) {
	w.changeEpisode(func(e *episodeState) { e.hasDeletingCommand = true })
	planned := operation{arguments: []string{"churn", "--duration", drawFaultDuration(random).String(), "--rate", "0.7", "--max-down", "0.2", "--seed", fmt.Sprint(random.Uint32())}}
	if planned.operator = drawElement(random, w.operators...); w.operate(random, planned) {
		return
	}
	// Only an 'add' with the same options takes over a node that the churn has created but not started.
	w.changeEpisode(func(e *episodeState) {
		e.unfinishedCommands = append(e.unfinishedCommands, func() {
			type entry struct {
				State   string
				Release string `json:"first_release"`
			}
			stored, _ := statefile.ReadJSON[struct{ Nodes []entry }](filepath.Join(planned.operator.directory, "network.json"))
			for _, created := range filterSlice(stored.Nodes, func(node entry) bool { return node.State == string(inventory.Creating) }) {
				w.startCommand(planned.operator, "add", "--release", created.Release, "--timeout=90s").wait()
			}
		})
	})
}

// runNeedlessRecovery must lose nothing unless another action has destroyed a disk.
func (w *world) runNeedlessRecovery(random *rand.Rand) {
	w.requireOperator()
	w.changeEpisode(func(e *episodeState) { e.hasRecovery = true })
	flags := drawElement(random, nil, []string{"--force"})
	// A drained node may hold dropped blocks. Only a refusal that lists its branch excuses the failure of the plain command.
	if flags != nil && w.hasRivalBranch.Load() {
		plain := w.startCommand(drawElement(random, w.operators...), w.formatRecovery(flags...)...)
		if plain.wait() {
			return
		} else if len(branchPattern.FindAllString(plain.getErrorText(), -1)) > 1 {
			flags = append(flags, "--keep", readLocked(w, func() string { return w.chain.getBlock(w.chain.getHeight()).id }))
		} else if episode := w.getEpisode(); episode.actionCount == 1 && !episode.hasDiskFault {
			w.fail("command", "%s has failed on a healthy network: %s", plain, plain.getErrorText())
		}
	}
	w.operate(random, operation{arguments: w.formatRecovery(flags...), isRepeatable: true})
}

func (w *world) formatRecovery(flags ...string) []string {
	return append([]string{"recover", "--yes", "--release", readLocked(w, func() string { return w.goodRelease })}, flags...)
}

// runNeedlessDiscard must be refused, which the look-ups and the check of the served heights show.
func (w *world) runNeedlessDiscard(random *rand.Rand) {
	if height := readLocked(w, w.chain.getHeight); height > 0 {
		w.operate(random, operation{arguments: []string{"discard", fmt.Sprint("1-", 1+random.Uint64N(height))}, mayFail: true})
	}
}

func (w *world) runHostAddition(random *rand.Rand) {
	if len(w.listHosts(true)) < maxHostCount {
		w.requireOperator()
		w.addHost(random)
		w.sleep(time.Second)
		operator := drawElement(random, w.operators...)
		w.operate(random, operation{arguments: []string{"up", "--hosts", w.writeHostsFile(operator)}, operator: operator})
	}
}

// removeHost turns the host off once the network has forgotten it.
func (w *world) removeHost(random *rand.Rand, host *computer) {
	w.requireOperator()
	w.changeEpisode(func(e *episodeState) { e.hasDeletingCommand = true })
	remainingCount := len(filterSlice(w.listNodeDirectories(), func(directory nodeDirectory) bool { return directory.machine != host }))
	// Nothing repairs the files of a drained node, and blocks that cannot be read may be the last copies.
	hasDamagedLeaver := slices.ContainsFunc(w.listAllNodeDirectories(), func(directory nodeDirectory) bool {
		return directory.machine == host && directory.hasLeft && w.isDamaged(directory.getDataPath())
	})
	planned := operation{arguments: []string{"host", "remove", host.getAgentAddress()}, operator: drawElement(random, w.operators...)}
	planned.mayFail = remainingCount < 2 || w.getEpisode().destroyedDiskCount > 0 || hasDamagedLeaver
	planned.checkEffect = func([]string) error {
		if paths := listDataPaths(host); len(paths) > 0 {
			return fmt.Errorf("%v remain", paths)
		}
		return nil
	}
	planned.handleExit = func(finished *command) {
		// The few hosts that have stored the removal may lose their disks in this episode.
		if strings.Contains(finished.stderr.String(), "registry was not stored") {
			w.changeEpisode(func(e *episodeState) {
				e.unfinishedCommands = append(e.unfinishedCommands, func() { w.startCommand(planned.operator, "up", "--timeout=30s").wait() })
			})
		}
	}
	forgetHost := func() {
		host.isListed.Store(false)
		w.retireHost(host)
	}
	recordDeletions := w.trackSupersededCopies(host)
	defer recordDeletions()
	if w.operate(random, planned) {
		w.checkLastCopies()
		forgetHost()
		return
	}
	w.changeEpisode(func(e *episodeState) {
		e.unfinishedCommands = append(e.unfinishedCommands, func() {
			if w.startCommand(planned.operator, planned.arguments...).wait() || !w.isHostRecorded(planned.operator, host) {
				w.checkLastCopies()
				forgetHost()
			}
		}, recordDeletions)
	})
}

// trackSupersededCopies finds the other machines' copies of the nodes that run on host. Once a removal of host has
// deleted a drained node, nothing else shows that its copies are no nodes, so the returned function records that.
func (w *world) trackSupersededCopies(host *computer) (recordDeletions func()) {
	copies := filterSlice(w.listNodeDirectories(), func(directory nodeDirectory) bool {
		return directory.machine != host && directory.instance != "" && slices.ContainsFunc(w.listRunningNodes(), func(running *nodeProcess) bool {
			return running.config.Name == directory.name && running.Machine == host.Machine
		})
	})
	return func() {
		for _, directory := range copies {
			recordPath := filepath.Join(host.directory, "nodes", directory.name, "record.json")
			if _, hasDrained := w.drainedRecords.Load(recordPath); hasDrained && !statefile.Exists(recordPath) {
				w.supersededInstances.Store(directory.instance, true)
			}
		}
	}
}

// noteRecordChange updates drainedRecords before the file at path changes.
func (w *world) noteRecordChange(path string) {
	if filepath.Base(path) == "record.json" && statefile.Exists(filepath.Join(filepath.Dir(path), "drained")) {
		w.drainedRecords.Store(path, true)
	}
}

// isHostRecorded reads the directory of operator.
func (w *world) isHostRecorded(operator, host *computer) bool {
	stored, err := statefile.ReadJSON[struct{ Hosts []struct{ Address string } }](filepath.Join(operator.directory, "network.json"))
	return err != nil || slices.ContainsFunc(stored.Hosts, func(record struct{ Address string }) bool { return record.Address == host.getAgentAddress() })
}

// runAttach rebuilds the second operator's directory, which may have been lost.
func (w *world) runAttach(random *rand.Rand) {
	operator := w.operators[1]
	if w.requireOperator(); random.IntN(2) == 0 && w.getEpisode().actionCount == 1 {
		w.requireSuccess(operator.ChangeDisk(func() error { return os.RemoveAll(operator.directory) }))
	}
	w.operate(random, operation{arguments: w.formatAttachment(operator), operator: operator})
}

func (w *world) formatAttachment(operator *computer) []string {
	return []string{"attach", filepath.Join(w.operators[0].directory, "operator.json"), "--hosts", w.writeHostsFile(operator)}
}
