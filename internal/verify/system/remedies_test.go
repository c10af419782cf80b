package system

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"time"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/operator/host"
	"rowena.example/snownet/internal/platform/statefile"
	"rowena.example/snownet/internal/platform/vfs"
	"rowena.example/snownet/internal/storage"
	"rowena.example/snownet/internal/storage/store"
)

const (
	// resumeTimeout covers an agent's longest delay between two starts, an eviction and a join.
	resumeTimeout = 2 * time.Minute
	// settleTimeout is how long the nodes get after a remedy.
	settleTimeout   = 20 * time.Second
	maxRemedyRounds = 8
	// No eviction leaves a smaller roster than this.
	minEvictingRosterSize = 3
)

// networkStatus is the part of 'snownet status --json' that decides the remedies.
type networkStatus struct {
	MissingHeights heights `json:"missing_heights"`
	Nodes          []nodeStatus
}

type nodeStatus struct {
	Name, Host, State, Health, Reason, Release string
	PID                                        int
	Archive                                    bool
	HostUnreachable                            bool     `json:"host_unreachable"`
	ReplacedInstances                          []string `json:"replaced_instances"`
	DataDirectory                              string   `json:"data_directory"`
	Cuts                                       []uint64
	LinkFaults                                 []string `json:"link_faults"`
	Disk                                       struct{ Reason string }
	Detail                                     *client.Status
}

func (s networkStatus) listNames(isMatch func(nodeStatus) bool) (names []string) {
	for _, listed := range s.Nodes {
		if (listed.State == "active" || listed.State == "draining") && isMatch(listed) {
			names = append(names, listed.Name)
		}
	}
	return names
}

func (w *world) readStatus(operator *computer) (status networkStatus) {
	if finished := w.requireCommand(operator, "status"); w.ctx.Err() == nil {
		w.requireSuccess(json.Unmarshal([]byte(finished.stdout.String()), &status))
	}
	return status
}

// findHealthProblem returns nil if each node that has not drained votes on a correct release, an archive node has every
// block that is not lost, and each transfer has an answer.
func (w *world) findHealthProblem() error {
	running, directories := w.listRunningNodes(), w.listNodeDirectories()
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for _, directory := range directories {
		if !slices.ContainsFunc(running, func(other *nodeProcess) bool { return other.config.Name == directory.name }) {
			return fmt.Errorf("%s does not run", directory.name)
		}
	}
	hasArchive := w.archiveCount == 0
	for _, candidate := range running {
		status := candidate.status
		position, _ := getHeadPosition(status)
		if status.Health != client.HealthServing || !status.Voting || isFaulty(candidate.release) || position.Epoch != w.chain.getEpoch() {
			return fmt.Errorf("%s is %q on release %s in epoch %d, voting: %t: %s", candidate.config.Name, status.Health, candidate.release, position.Epoch, status.Voting, status.Reason)
		} else if status.RosterSize != len(running) && status.RosterSize > minEvictingRosterSize {
			return fmt.Errorf("%d nodes run, but the roster of %s has %d", len(running), status.Name, status.RosterSize)
		} else if position.Height > w.chain.getHeight()+w.depth && !w.blocks.lost.Contains(w.chain.getHeight()+1) {
			return fmt.Errorf("no node serves block %d", w.chain.getHeight()+1)
		}
		missing := newHeights(1, status.AcceptedHeight-min(status.AcceptedHeight, w.depth)).Subtract(status.HistoryRanges).Subtract(w.blocks.lost)
		if hasArchive = hasArchive || status.Archive; status.Archive && len(missing) > 0 {
			return fmt.Errorf("the archive node %s lacks heights %s", status.Name, missing)
		}
	}
	if len(running) == 0 || !hasArchive {
		return errors.New("no node or no archive node runs")
	}
	for _, sent := range w.clients.outstanding {
		if time.Since(sent.submittedAt) > maxLatency {
			return fmt.Errorf("%+v has no answer", sent.Payment)
		}
	}
	return nil
}

func (w *world) waitUntilHealthy(timeout time.Duration) (problem error) {
	w.waitUntil(timeout, func() bool {
		// The statuses must be newer than the last fault.
		problem = w.findHealthProblem()
		return problem == nil && w.sleep(2*monitorInterval) && w.findHealthProblem() == nil
	})
	return problem
}

// restoreHealth applies remedies until the network is healthy.
func (w *world) restoreHealth() {
	defer w.faultyRolloutCount.Store(0)
	w.changeEpisode(func(e *episodeState) { e.actionCount = max(2, e.actionCount) }) // A remedy is never the only action.
	if !w.getEpisode().needsOperator {
		if problem := w.waitUntilHealthy(resumeTimeout); problem != nil {
			w.fail("resume", "%s after the last fault, %v", resumeTimeout, problem)
		}
		return
	}
	w.waitForAgents(w.listHosts(false))
	problem := errors.New("no remedy has run")
	for round := 0; round < maxRemedyRounds && problem != nil && w.ctx.Err() == nil; round++ {
		w.writeLine("test", "REMEDY round %d, because %v", round, problem)
		isComplete := w.applyRemedies(round)
		if problem = w.waitUntilHealthy(settleTimeout); problem == nil && !isComplete {
			problem = errors.New("a remedy is incomplete")
		}
	}
	if problem != nil {
		w.fail("resume", "after %d rounds of remedies, %v", maxRemedyRounds, problem)
	}
	for _, operator := range w.operators {
		if w.ctx.Err() == nil && w.hasOutdatedHosts(operator) {
			w.requireCommand(operator, w.formatAttachment(operator)...)
		}
	}
}

// hasOutdatedHosts reports whether another operator has added or removed a host, or the directory of operator is lost.
func (w *world) hasOutdatedHosts(operator *computer) bool {
	return w.hostCount > 0 && (!statefile.Exists(filepath.Join(operator.directory, "network.json")) ||
		slices.ContainsFunc(w.listHosts(true), func(host *computer) bool { return host.isListed.Load() != w.isHostRecorded(operator, host) }))
}

// applyRemedies runs the commands that the documentation names for the network's status. It reports whether nothing is left to do.
func (w *world) applyRemedies(round int) (isComplete bool) {
	operator := w.operators[round%2] // Only its own directory lists a node that an operator has added but not started.
	run := func(arguments ...string) bool {
		if !strings.HasPrefix(arguments[len(arguments)-1], "--timeout") {
			arguments = append(arguments, "--timeout=90s")
		}
		return w.startCommand(operator, arguments...).wait()
	}
	runOnNames := func(names []string, arguments ...string) {
		if len(names) > 0 {
			run(append(arguments, names...)...)
		}
	}
	if w.hasOutdatedHosts(operator) {
		run(w.formatAttachment(operator)...)
	}
	w.checkLastCopies()
	status := w.readStatus(operator)
	if len(status.listNames(func(listed nodeStatus) bool { return len(listed.Cuts)+len(listed.LinkFaults) > 0 })) > 0 {
		run("fault", "heal")
	}
	goodRelease := readLocked(w, func() string { return w.goodRelease })
	for _, release := range filterSlice(releases, isFaulty) {
		if len(status.listNames(func(listed nodeStatus) bool { return listed.Release == release })) > 0 {
			run(slices.Concat([]string{"restart", "--release", release, "--to-release", goodRelease}, []string{"--force"}[:min(round, 1)])...)
		}
	}
	w.adoptUnavailableDisks(status, run)
	started := w.startCommand(operator, "up", "--timeout=30s")
	isUp := started.wait()
	w.removeUndecodableLabels(started)
	status = w.readStatus(operator)
	hasQuorum := len(status.listNames(func(listed nodeStatus) bool { return listed.Health == client.HealthServing })) > 0
	if episode := w.getEpisode(); !hasQuorum && (episode.hasRecovery || episode.destroyedDiskCount > 0) {
		w.recoverChain(operator, status, round)
		return false
	} else if episode.hasRecovery && round > 1 && len(status.listNames(func(listed nodeStatus) bool { return strings.Contains(listed.Reason, "was recovered into epoch") })) > 0 {
		w.recoverChain(operator, status, round, "--force") // An interrupted recovery has announced its epoch to a minority.
		return false
	}
	// The remedy for a faulty release is the rollback, which the next round forces. A resync of every node would lose the chain.
	diverged := status.listNames(func(listed nodeStatus) bool {
		return listed.Health == client.HealthDiverged && !isFaulty(listed.Release)
	})
	if len(diverged) > 0 && !run(append([]string{"restart", "--resync"}, diverged...)...) {
		for _, directory := range filterSlice(w.listNodeDirectories(), func(other nodeDirectory) bool { return !other.isArchive && slices.Contains(diverged, other.name) }) {
			// The forced command may remove a last copy. Only an archive node must restore its blocks from the quarantine.
			directory.machine.ReadDisk(func() { w.endangerHeights(readHeldHeights(directory.getDataPath()))() })
		}
		runOnNames(diverged, "restart", "--resync", "--force")
	}
	var unfinished []func()
	w.changeEpisode(func(e *episodeState) { unfinished, e.unfinishedCommands = e.unfinishedCommands, nil })
	for _, finish := range unfinished {
		finish()
	}
	w.removeLostHosts(run)
	status = w.readStatus(operator)
	runOnNames(status.listNames(func(listed nodeStatus) bool { return listed.State == "draining" }), "drain")
	w.checkLastCopies()
	lost := readLocked(w, func() heights { return w.blocks.lost })
	for _, listed := range status.Nodes {
		if listed.Detail == nil || round == 0 {
			continue
		}
		for _, withheld := range listed.Detail.WithheldRanges {
			// The lost block was their proof.
			if !lost.Contains(withheld.Last + 1) {
				continue
			}
			// Only the refusal that advises it gives blocks up. Any other failure leaves them expected.
			adoption := w.startCommand(operator, "adopt-history", listed.Name, fmt.Sprint(withheld.First, "-", withheld.Last), "--timeout=90s")
			if !adoption.wait() && strings.Contains(adoption.stdout.String()+adoption.stderr.String(), "snownet discard --force") {
				lost = w.recordUnprovableHeights(withheld)
			}
		}
	}
	for _, missing := range status.MissingHeights.Subtract(status.MissingHeights.Subtract(lost)) {
		run(slices.Concat([]string{"discard", fmt.Sprint(missing.First, "-", missing.Last)}, []string{"--force"}[:min(round/2, 1)])...)
	}
	// Only an archive node copies the blocks of a drained one.
	return isUp && len(unfinished) == 0 && (len(status.MissingHeights) == 0 || w.archiveCount == 0 && len(status.MissingHeights.Subtract(lost)) > 0)
}

// recordUnprovableHeights counts the withheld heights of one span as lost, if its last block is and no disk has its ID list.
// It returns all lost heights.
func (w *world) recordUnprovableHeights(withheld client.HeightRange) heights {
	spanEnd := (withheld.Last + w.snapshotInterval - 1) / w.snapshotInterval * w.snapshotInterval
	isListed := w.hasIDList(withheld.Last)
	return readLocked(w, func() heights {
		if w.blocks.lost.Contains(spanEnd) && !isListed {
			w.blocks.lost = uniteHeights(w.blocks.lost, newHeights(max(withheld.First, spanEnd-w.snapshotInterval+1), withheld.Last))
		}
		return w.blocks.lost
	})
}

// hasIDList reports whether the disk of a node that has not drained has the ID list of the span of height.
func (w *world) hasIDList(height uint64) (isFound bool) {
	for _, directory := range w.listNodeDirectories() {
		genesis, err := host.NewLocal(host.Options{RootDirectory: directory.machine.directory}).ReadGenesis()
		directory.machine.ReadDisk(func() {
			if err != nil {
				return
			}
			if disk, err := store.ReadAncestry(directory.getDataPath(), genesis); err == nil && height <= disk.Accumulator.GetHead().Height {
				isFound = isFound || disk.FindIDList(disk.Accumulator.GetSpan(height)) != nil
			}
		})
	}
	return isFound
}

func (w *world) adoptUnavailableDisks(status networkStatus, run func(...string) bool) {
	for _, listed := range status.Nodes {
		isDamaged := w.isDamaged(listed.DataDirectory)
		mayHoldMissingBlocks := isDamaged && len(status.MissingHeights) > 0
		if listed.State == "drained" && !mayHoldMissingBlocks || listed.Disk.Reason == "" || listed.Disk.Reason == "available" {
			continue
		}
		// An interrupted resync or wipe may have written only some of its labels.
		if episode := w.getEpisode(); episode.destroyedDiskCount == 0 && !episode.hasDeletingCommand && !isDamaged {
			w.fail("resume", "the disk of %s is unavailable, although no fault has destroyed it: %s", listed.Name, listed.Reason)
		}
		if isDamaged && listed.Disk.Reason != "missing" {
			w.removeLabels(listed.DataDirectory)
		}
		w.changeEpisode(func(e *episodeState) { e.hasRecovery = true }) // The adoption replaces a key.
		w.runLocked(func() { delete(w.blocks.damagedLabels, listed.Name) })
		run("up", "--adopt", listed.Name, "--timeout=10s")
	}
}

// undecodableLabelPattern matches the data directory of a label that a command cannot read.
var undecodableLabelPattern = regexp.MustCompile(`decode (\S+/data)\S*/label|(\S+/data)\S*/label is damaged`)

// removeUndecodableLabels follows the error of finished, if that names a label which a fault has damaged. The status
// classifies no directory of a node without a record.
func (w *world) removeUndecodableLabels(finished *command) (isRemoved bool) {
	match := undecodableLabelPattern.FindStringSubmatch(finished.getErrorText())
	if isRemoved = match != nil && w.isDamaged(cmp.Or(match[1:]...)); isRemoved {
		w.removeLabels(cmp.Or(match[1:]...))
	}
	return isRemoved
}

func (w *world) removeLabels(dataPath string) {
	for _, directory := range storage.ListLabeledDirectories(dataPath) {
		w.requireSuccess(os.RemoveAll(filepath.Join(directory, storage.LabelFileName)))
	}
}

// listDestroyedFlags names the hosts that are gone, and the nodes whose earlier disks are.
func (w *world) listDestroyedFlags() (flags []string) {
	for _, host := range w.listHosts(true) {
		if host.isRetired.Load() && host.isListed.Load() {
			flags = append(flags, "--destroyed", host.getAgentAddress())
		}
	}
	return flags
}

func (w *world) recordSurvivingHeight() {
	height := w.findSurvivingHeight()
	w.changeEpisode(func(e *episodeState) { e.survivingHeight = max(height, e.minSurvivingHeight) })
}

// recoverChain declares more in each round: the lost hosts, the replaced disks, and then --force.
func (w *world) recoverChain(operator *computer, status networkStatus, round int, flags ...string) {
	flags = append(flags, w.listDestroyedFlags()...)
	if round > 0 {
		for _, name := range status.listNames(func(listed nodeStatus) bool { return len(listed.ReplacedInstances) > 0 }) {
			flags = append(flags, "--destroyed", name)
		}
	}
	if round > 2 {
		flags = append(flags, "--force", "--trust-snapshot")
	}
	w.recordSurvivingHeight()
	flags = append(flags, "--timeout=2m")
	started, hasSucceeded := w.recoverWithoutUnreadDisks(operator, flags)
	// The remedies adopt no drained node whose label a fault has deleted, so they give it up as the refusal advises.
	if match := unlabeledDiskPattern.FindStringSubmatch(started.getErrorText()); !hasSucceeded && round > 0 && match != nil && w.isDamaged(match[1]) {
		flags = append(flags, "--destroyed", filepath.Base(filepath.Dir(match[1])))
		started, hasSucceeded = w.recoverWithoutUnreadDisks(operator, flags)
	}
	// No copied network has run, so the blocks that only a store has are this chain's.
	if stored := storedBranchPattern.FindAllStringSubmatch(started.getErrorText(), -1); len(stored) == 1 && w.hasRunCopiedArchive() && !w.hasRivalBranch.Load() {
		flags = append(flags, "--keep", stored[0][1])
		started, hasSucceeded = w.recoverWithoutUnreadDisks(operator, flags)
	}
	if hasSucceeded {
		w.checkHistoryIsServed(started)
		return
	}
	if branches := branchPattern.FindAllStringSubmatch(started.getErrorText(), -1); len(branches) > 0 && w.hasRivalBranch.Load() {
		newest := slices.MaxFunc(branches, func(a, b []string) int { return cmp.Or(cmp.Compare(len(a[2]), len(b[2])), cmp.Compare(a[2], b[2])) })
		if index := slices.IndexFunc(branches, func(branch []string) bool { return w.abandonedHead != "" && branch[1] != w.abandonedHead }); index >= 0 {
			newest = branches[index]
		}
		w.recoverWithoutUnreadDisks(operator, append(flags, "--keep", newest[1]))
	} else if !w.removeUndecodableLabels(started) && round > 1 {
		w.removeSupersededData(started.getErrorText())
	}
}

// storedBranchPattern matches the block ID of each branch that a refused recovery has found only in a history store.
var storedBranchPattern = regexp.MustCompile(`([0-9a-f]{64}) +height \d+, epoch \d+, on file://`)

// unlabeledDiskPattern matches the data directory for whose missing label a recovery was refused.
var unlabeledDiskPattern = regexp.MustCompile(`may be intact, but cannot be read \((\S+/data)\S* has (files but )?no label`)

// unreadDisksPattern matches the flag with which a refused recovery gives up the disks that it has not read.
var unreadDisksPattern = regexp.MustCompile(`(?m)with: (--destroyed) (\S+)$`)

// listUnreadDiskFlags returns nil unless finished was refused for unread disks.
func listUnreadDiskFlags(finished *command) []string {
	if match := unreadDisksPattern.FindStringSubmatch(finished.getErrorText()); match != nil {
		return match[1:]
	}
	return nil
}

// excuseUnreadHosts lets the next epoch drop the blocks that only the hosts in the result of listUnreadDiskFlags hold.
func (w *world) excuseUnreadHosts(flags []string) {
	height := w.findSurvivingHeight(strings.Split(flags[1], ",")...)
	w.changeEpisode(func(e *episodeState) { e.survivingHeight = min(e.survivingHeight, max(height, e.minSurvivingHeight)) })
}

// recoverWithoutUnreadDisks repeats a recovery that is refused for unread disks, and gives those up.
func (w *world) recoverWithoutUnreadDisks(operator *computer, flags []string) (_ *command, hasSucceeded bool) {
	started := w.startCommand(operator, w.formatRecovery(flags...)...)
	if hasSucceeded = started.wait(); hasSucceeded || listUnreadDiskFlags(started) == nil {
		return started, hasSucceeded
	}
	w.excuseUnreadHosts(listUnreadDiskFlags(started))
	started = w.startCommand(operator, w.formatRecovery(slices.Concat(flags, listUnreadDiskFlags(started))...)...)
	return started, started.wait()
}

// operateRecovery is recoverWithoutUnreadDisks for commands that may be interrupted.
func (w *world) operateRecovery(random *rand.Rand, operator *computer, flags ...string) {
	var unreadFlags []string
	planned := operation{arguments: w.formatRecovery(flags...), operator: operator, handleExit: func(finished *command) { unreadFlags = listUnreadDiskFlags(finished) }}
	if !w.operate(random, planned) && unreadFlags != nil {
		w.excuseUnreadHosts(unreadFlags)
		planned.arguments = append(planned.arguments, unreadFlags...)
		w.operate(random, planned)
	}
}

// checkHistoryIsServed requires that finished has brought back the blocks of drained nodes, without a further command.
func (w *world) checkHistoryIsServed(finished *command) {
	height := readLocked(w, w.chain.getHeight)
	var missing heights
	if w.archiveCount > 0 && !w.hasRivalBranch.Load() && !w.waitUntil(settleTimeout, func() bool {
		running := w.listRunningNodes()
		w.checkLastCopies()
		return readLocked(w, func() bool {
			missing = newHeights(1, min(height, w.chain.getHeight()))
			for _, holder := range running {
				missing = missing.Subtract(holder.status.HistoryRanges)
			}
			return len(missing) == 0 || len(w.blocks.lost)+len(w.blocks.damaged) > 0
		})
	}) {
		w.fail("command", "%s has succeeded, but no node serves heights %s, which a disk holds", finished, missing)
	}
}

// branchPattern matches the block ID and the epoch of each branch that a refused recovery can keep.
var branchPattern = regexp.MustCompile(`(?m)([0-9a-f]{64}) +height \d+, epoch (\d+)[^(\n]*$`)

// removeSupersededData gives up each data directory without a record whose node has one on another host, if the refusal of a recovery names it.
func (w *world) removeSupersededData(refusal string) {
	recorded := w.listAllNodeDirectories()
	for _, target := range w.listHosts(false) {
		paths, _ := filepath.Glob(filepath.Join(target.directory, "nodes", "n*"))
		for _, path := range paths {
			isElsewhere := slices.ContainsFunc(recorded, func(other nodeDirectory) bool { return other.name == filepath.Base(path) && other.machine != target })
			if isElsewhere && strings.Contains(refusal, filepath.Base(path)+"@"+target.getAgentAddress()) && !statefile.Exists(filepath.Join(path, "record.json")) {
				w.writeLine("test", "deleting %s", path)
				w.destroyData(target, func() error { return os.RemoveAll(path) })
			}
		}
	}
}

func (w *world) removeLostHosts(run func(...string) bool) {
	for _, host := range w.listHosts(true) {
		if host.isRetired.Load() && host.isListed.Load() && (run("host", "remove", host.getAgentAddress()) || run("host", "remove", "--force", host.getAgentAddress())) {
			host.isListed.Store(false)
		}
	}
}

// restoreSize adds nodes and hosts, so that the next episode starts with enough.
func (w *world) restoreSize() {
	for w.hostCount > 0 && len(w.listHosts(false)) < 3 && w.ctx.Err() == nil {
		w.addHost(w.random)
		w.sleep(time.Second)
		for _, operator := range w.operators {
			w.requireCommand(operator, "up", "--hosts", w.writeHostsFile(operator))
		}
	}
	if count := minNodeCount - len(w.listNodeDirectories()); count > 0 && w.ctx.Err() == nil {
		w.requireCommand(w.operators[0], "add", "--count", fmt.Sprint(count))
		w.restoreHealth()
	}
}

// checkAllAnswers requires that a healthy network serves every kept block, and repeats a sample of its answers.
func (w *world) checkAllAnswers() {
	running := w.listRunningNodes()
	if w.ctx.Err() != nil {
		return
	}
	var height uint64
	var answered []*submission
	w.runLocked(func() { height, answered = w.chain.getHeight(), w.clients.answered })
	if readLocked(w, func() bool { return w.blocks.lost.Contains(height + 1) }) {
		w.writeLine("test", "the run ends, because block %d was lost before the test had copied it", height+1)
		w.cancel()
		return
	}
	if target, err := drawElement(w.random, running...), error(nil); w.archiveCount > 0 && !readLocked(w, w.blocks.mayHaveLoss) && !w.waitUntil(settleTimeout, func() bool {
		err = w.readStatement(target, w.random.Uint32N(accountCount))
		return err == nil
	}) {
		w.fail("resume", "%s serves no statement: %v", target.config.Name, err)
	}
	for range min(20, len(answered)) {
		sent, target := drawElement(w.random, answered...), drawElement(w.random, running...)
		var isDropped bool
		w.runLocked(func() {
			_, isDropped = w.chain.findDroppingEpoch(sent.result.Position.Epoch, sent.result.Position.Height)
		})
		var err error
		if !isDropped && !w.waitUntil(settleTimeout, func() bool {
			err = w.lookUpTransfer(target, sent)
			return err == nil || w.mayLackHeight(sent.result.Height)
		}) {
			w.fail("resume", "%s does not repeat the answer for %+v from height %d: %v", target.config.Name, sent.Payment, sent.result.Height, err)
		}
	}
}

// checkDeletion requires that 'down --delete' leaves no node, and only the user's files.
func (w *world) checkDeletion() {
	if w.ctx.Err() != nil {
		return
	}
	w.runLocked(func() {
		for _, made := range w.chain.unchecked {
			if time.Since(made.madeAt) > settleTimeout {
				w.failLocked(made.promise, "%s, at position %s, which the chain has never reached", made.description, made.position)
			}
		}
	})
	w.exemptFromLatency()
	w.endangerHeights(newHeights(1, 1<<62))
	machines := append(w.listHosts(false), w.operators[0])
	for _, target := range machines {
		w.requireSuccess(statefile.Write(vfs.OS{}, filepath.Join(target.directory, "genesis", "notes.txt"), nil))
	}
	w.waitForAgents(w.listHosts(false)) // The command only reports an unreachable host whose nodes have drained.
	w.sleep(time.Second)
	replay := w.startCommand(w.operators[0], "replay", w.writeTrace(w.random, w.operators[0]), "--rate=0.2")
	w.sleep(time.Second)
	w.requireCommand(w.operators[0], "down", "--delete")
	w.sleep(stopCheckDelay)
	if !w.waitUntil(settleTimeout, func() bool { return isClosed(replay.Exited()) }) {
		w.fail("command", "%s outlives 'down --delete'", replay)
	}
	if err := w.checkProcesses("no node", func(*nodeProcess) bool { return false }); err != nil {
		w.fail("command", "after 'down --delete', %v", err)
	}
	for _, target := range machines {
		if paths := listDataPaths(target); len(paths) > 0 || !statefile.Exists(filepath.Join(target.directory, "genesis", "notes.txt")) {
			w.fail("command", "'down --delete' has deleted the user's file on %s, or has left %v", target.Name, paths)
		}
	}
}
