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

	"rowena.example/snownet/internal/node/nodeconfig"
	"rowena.example/snownet/internal/platform/process"
	"rowena.example/snownet/internal/platform/statefile"
	"rowena.example/snownet/internal/platform/vfs"
	"rowena.example/snownet/internal/verify/system/machine"
)

// manualMachinePrefix begins the name of a machine that has hand-started nodes.
const manualMachinePrefix = "manual"

// listLayoutChanges returns what operators do to machines and directories by hand.
func listLayoutChanges() []action {
	return []action{
		{name: "swap-addresses", weight: 3, needsAgents: true, isExclusive: true, run: (*world).swapAddresses},
		{name: "move-hosts", weight: 3, needsAgents: true, isExclusive: true, needsIntactLabels: true, run: (*world).moveHosts},
		{name: "drain-by-control-file", weight: 3, isExclusive: true, mayLackSuccessor: true, needsIntactLabels: true, run: (*world).drainByControlFile},
		{name: "return-replaced-host", weight: 5, needsAgents: true, isExclusive: true, run: (*world).returnReplacedHost},
		{name: "lose-state-file", weight: 2, isExclusive: true, run: (*world).loseStateFile},
		{name: "use-copy", weight: 10, needsOneMachine: true, isExclusive: true, run: (*world).useCopy},
		{name: "start-by-hand", weight: 6, needsAgents: true, isExclusive: true, run: (*world).startByHand},
	}
}

// runWhileOff calls change while the hosts are off, and waits for their agents.
func (w *world) runWhileOff(change func() error, hosts ...*computer) {
	for _, host := range hosts {
		host.heldOffCount.Add(1)
		host.isDiskReplaced.Store(true)
		host.CutPower()
	}
	w.requireSuccess(hosts[0].ChangeDisk(change))
	for _, host := range hosts {
		host.heldOffCount.Add(-1)
	}
	w.waitForAgents(hosts)
	w.sleep(time.Second)
}

// poolRefreshInterval is the time in which a client.Pool learns of a new node.
const poolRefreshInterval = 10 * time.Second

// beginAddressChange is for a move of the nodes of hosts. If the clients may know no other node, from which to learn
// an address, they are exempt from P3 until the result is called, which gives them the new addresses.
func (w *world) beginAddressChange(hosts ...*computer) (endChange func()) {
	started := readLocked(w, func() []*nodeProcess { return w.nodes })
	for _, running := range w.listRunningNodes() {
		first := started[slices.IndexFunc(started, func(other *nodeProcess) bool { return other.getAPIURL() == running.getAPIURL() })]
		isKnown := time.Since(first.StartedAt) > poolRefreshInterval || first.StartedAt.Before(w.clients.startedAt)
		if isKnown && !slices.ContainsFunc(hosts, func(host *computer) bool { return host.Machine == running.Machine }) {
			return func() {}
		}
	}
	endExemption := w.exemptFromLatency()
	return func() {
		if running := w.listRunningNodes(); len(running) > 0 {
			w.openPool(running)
		}
		endExemption()
	}
}

// swapAddresses exchanges the disks of two hosts, which is the same to everybody else.
func (w *world) swapAddresses(random *rand.Rand) {
	hosts := shuffleSlice(random, w.listHosts(false))[:2]
	w.requireOperator()
	w.continueEpisode()
	defer w.beginAddressChange(hosts...)()
	w.swapImages(hosts[0], hosts[1])
	w.runWhileOff(func() error {
		first, second := hosts[0].directory, hosts[1].directory
		w.moveDamage(first, second)
		return cmp.Or(os.Rename(first, first+".moving"), os.Rename(second, first), os.Rename(first+".moving", second))
	}, hosts...)
	w.operate(random, operation{arguments: drawElement(random, []string{"down"}, []string{"up"}, []string{"restart", "--all"}, append([]string{"drain"}, w.drawNames(random, 1)...))})
	for _, operator := range w.operators {
		w.startCommand(operator, "up", "--timeout=30s").wait()
	}
}

// moveHosts gives some or all hosts new addresses, from which one 'up --hosts' must restore the network.
func (w *world) moveHosts(random *rand.Rand) {
	moved := drawElement(random, w.listHosts(false), drawSubset(random, w.listHosts(false)))
	if len(w.listHosts(true))+len(moved) > maxHostCount {
		return
	}
	w.requireOperator()
	w.continueEpisode()
	defer w.exemptFromLatency()()
	for _, host := range moved {
		host.heldOffCount.Add(1)
		host.CutPower()
	}
	for _, host := range moved {
		successor := w.addHostToSite(random, host.site)
		w.swapImages(host, successor)
		w.runWhileOff(func() error {
			w.moveDamage(host.directory, successor.directory)
			host.isRetired.Store(true)
			host.isListed.Store(false)
			return cmp.Or(os.RemoveAll(successor.directory), os.Rename(host.directory, successor.directory))
		}, successor)
	}
	w.sleep(drawDuration(random, 3*time.Second))
	for _, operator := range w.operators {
		w.requireCommand(operator, "up", "--hosts", w.writeHostsFile(operator), "--timeout=1m")
	}
	if running := w.listRunningNodes(); len(running) > 0 {
		w.openPool(running)
	}
}

// drainByControlFile requires the same hand-over of a node that no command has prepared a successor for.
func (w *world) drainByControlFile(random *rand.Rand) {
	leaver, _ := w.drawNodeDirectory(random)
	running := w.findProcess(leaver.name)
	control, err := statefile.ReadJSON[map[string]any](running.config.ControlFile)
	if w.requireSuccess(err); err != nil || w.mayLedgerCommandFail() {
		return
	}
	w.requireOperator()
	control["drain"] = true
	w.requireSuccess(leaver.machine.ChangeDisk(func() error { return statefile.WriteJSON(vfs.OS{}, running.config.ControlFile, control) }))
	running.Signal(syscall.SIGHUP)
	if !w.waitUntil(resumeTimeout, func() bool { return isClosed(running.Exited()) }) {
		w.fail("resume", "%s does not finish the drain that its control file requests", leaver.name)
	}
	w.checkHandOver([]string{leaver.name})
	w.requireCommand(w.operators[0], "drain", leaver.name)
}

// swapImages lets the images follow their disks. Otherwise a restore would clone a running host.
func (w *world) swapImages(first, second *computer) {
	w.runLocked(func() {
		for index, image := range w.images {
			w.images[index].machine = cmp.Or(map[*computer]*computer{first: second, second: first}[image.machine], image.machine)
		}
	})
}

// moveDamage lets the damage that the test has recorded below either directory apply to both.
func (w *world) moveDamage(first, second string) {
	w.runLocked(func() {
		for path, damaged := range w.blocks.damaged {
			for _, directory := range []string{first, second} {
				w.blocks.damaged[filepath.Join(directory, "nodes", filepath.Base(filepath.Dir(path)), "data")] = damaged
			}
		}
	})
}

// returnReplacedHost gives a host's address to a spare, on which 'up' creates its nodes again. The repaired
// machine then returns at another address, with superseded copies of those nodes.
func (w *world) returnReplacedHost(random *rand.Rand) {
	if len(w.listHosts(true)) >= maxHostCount {
		return
	}
	spare, operator := drawElement(random, w.listHosts(false)...), drawElement(random, w.operators...)
	diskPath := filepath.Join(ensureDirectory(filepath.Join(spare.Root, unmountedDirectoryName, "replaced")), networkDirectoryName)
	w.requireOperator()
	w.changeEpisode(func(e *episodeState) { e.hasDiskFault, e.destroyedDiskCount = true, 1 })
	endAddressChange := w.beginAddressChange(spare)
	w.runWhileOff(func() error { return os.Rename(spare.directory, diskPath) }, spare)
	w.addReleases(spare)
	w.operate(random, operation{arguments: []string{"up", "--timeout=20s"}, operator: operator})
	w.sleep(drawFaultDuration(random))
	repaired := w.addHost(random)
	w.runWhileOff(func() error {
		w.moveDamage(spare.directory, repaired.directory)
		return cmp.Or(os.RemoveAll(repaired.directory), os.Rename(diskPath, repaired.directory), os.Remove(filepath.Dir(diskPath)))
	}, repaired)
	w.operate(random, operation{arguments: []string{"up", "--hosts", w.writeHostsFile(operator), "--timeout=60s"}, operator: operator})
	endAddressChange()
	w.restoreHealth()
	w.changeEpisode(func(e *episodeState) { e.actionCount = 1 })
	w.sleep(copyLossDelay)
	w.removeHost(random, repaired)
}

// loseStateFile deletes the network.json of the first operator. 'up' or 'attach' rebuilds it.
func (w *world) loseStateFile(random *rand.Rand) {
	operator := w.operators[0]
	w.requireOperator()
	w.requireSuccess(operator.ChangeDisk(func() error { return os.Remove(filepath.Join(operator.directory, "network.json")) }))
	if w.hostCount > 0 {
		w.requireCommand(operator, w.formatAttachment(operator)...)
	} else {
		w.requireCommand(operator, "up")
	}
	w.runDown(random)
}

// useCopy runs destructive commands in a copy of a one-machine network, whose data may be linked. The original must not notice.
func (w *world) useCopy(random *rand.Rand) {
	if random.IntN(2) == 0 { // The port of a stopped node is free for its copy.
		w.requireOperator()
		w.requireCommand(w.local, "fault", "kill", drawElement(random, w.listRunningNodes()...).config.Name)
	}
	directory, running := w.local.Root+fmt.Sprint(restoredDirectoryPrefix, random.Uint32()), w.listRunningNodes()
	w.local.ReadDisk(func() { w.requireSuccess(copyTree(w.local.directory, directory)) })
	linked := drawElement(random, running...).config
	data := filepath.Join("nodes", linked.Name, "data")
	for _, part := range []string{drawElement(random, "", data, data+"/history", data+"/log"), drawElement(random, "", "genesis", "releases")} {
		if path := filepath.Join(directory, part); part != "" {
			w.requireSuccess(cmp.Or(os.RemoveAll(path), os.Symlink(filepath.Join(w.local.directory, part), path)))
		}
	}
	sharedPaths := listSharedFiles(w.local)
	for range 3 {
		arguments := drawElement(random, []string{"up", "--timeout=10s"}, []string{"down"}, []string{"fault", "wipe", "--all"}, []string{"up", "--adopt", linked.Name, "--timeout=10s"})
		w.startCommand(w.local, append(arguments, "--dir", directory)...).wait()
		if slices.ContainsFunc(readLocked(w, func() []*nodeProcess { return w.nodes }), func(started *nodeProcess) bool {
			return strings.HasPrefix(started.config.DataDirectory, directory)
		}) {
			w.fail("command", "a node of a copy has started beside the original")
		}
	}
	w.startCommand(w.local, "down", "--delete", "--dir", directory).wait()
	if w.sleep(3 * time.Second); slices.ContainsFunc(running, func(original *nodeProcess) bool { return original.GetState() != process.Running }) {
		w.fail("command", "a command in a copy has stopped a node of the original")
	} else if deleted := filterSlice(sharedPaths, func(path string) bool { return !statefile.Exists(path) }); len(deleted) > 0 {
		w.fail("command", "a command in a copy has deleted the original's %v", deleted)
	}
}

// listSharedFiles returns the genesis files and the releases of target.
func listSharedFiles(target *computer) []string {
	genesisPaths, _ := filepath.Glob(filepath.Join(target.directory, "genesis", "[^.]*"))
	releasePaths, _ := filepath.Glob(filepath.Join(target.directory, "releases", "[^.]*"))
	return slices.Concat(genesisPaths, releasePaths)
}

// startByHand adds validators that no host manages. They may become a quorum, beside which a recovery must not start.
func (w *world) startByHand(random *rand.Rand) {
	managed, losesDisks := shuffleSlice(random, w.listNodeDirectories()), random.IntN(4) == 0
	if losesDisks { // The only disk that survives knows none of the new validators.
		w.requireCommand(w.operators[0], "fault", "kill", managed[0].name)
	}
	template, owner := w.listRunningNodes()[0].config, w.addComputer(fmt.Sprint(manualMachinePrefix, random.Uint32N(1000)))
	var names []string
	maxCount := min(6, len(w.listRunningNodes())+2)
	count := drawElement(random, 1, 1, 2, maxCount)
	if losesDisks {
		count = drawElement(random, count, maxCount)
	}
	for index := range count {
		name := fmt.Sprint(owner.Name, "-", index)
		directory := filepath.Join(owner.directory, "nodes", name)
		config := nodeconfig.Config{
			Name: name, Site: template.Site, GenesisHash: template.GenesisHash, CredentialFile: filepath.Join(w.operators[0].directory, "credential.pem"),
			DataDirectory: filepath.Join(directory, "data"), GenesisDirectory: filepath.Join(owner.directory, "genesis"), ControlFile: filepath.Join(directory, "control.json"),
			PeerAddress: fmt.Sprint(owner.GetIP(), ":", 9000+2*index), APIAddress: fmt.Sprint(owner.GetIP(), ":", 9001+2*index), BootstrapAddresses: []string{template.PeerAddress},
		}
		if !*usesDefaultVerification {
			config.Verify, config.Machine = template.Verify, name
		}
		w.requireSuccess(statefile.WriteJSON(vfs.OS{}, filepath.Join(directory, "node.json"), config))
		owner.Start(machine.Command{Arguments: []string{getBinaryPath(owner, readLocked(w, func() string { return w.goodRelease })), "node", "--config", filepath.Join(directory, "node.json")}})
		names = append(names, name)
	}
	if !w.waitUntil(resumeTimeout, func() bool { return w.checkVoting(names, time.Time{}) == nil }) {
		w.fail("resume", "the hand-started %v do not vote", names)
	}
	w.requireOperator()
	w.continueEpisode()
	for _, operator := range w.operators {
		w.requireCommand(operator, "status")
	}
	switch kind := random.IntN(4); {
	case losesDisks:
		running := w.listRunningNodes()
		height := running[len(running)-1].node.GetStatus().AcceptedHeight // It is a hand-started one.
		endExemption := w.exemptFromLatency()
		w.openPool(running) // The clients may know only nodes that are about to be wiped.
		endExemption()
		w.wipeNodes(random, managed[1:]...)
		w.changeEpisode(func(e *episodeState) { e.survivingHeight, e.minSurvivingHeight = height, height })
		w.runNeedlessRecovery(random)
	case kind == 0:
		w.runRestart(random)
	case kind == 1:
		w.runDown(random)
	case kind == 2:
		w.runNeedlessRecovery(random)
	default:
		signalProcesses(owner.ListProcesses(), syscall.SIGSTOP)
		w.runNeedlessRecovery(random)
		signalProcesses(owner.ListProcesses(), syscall.SIGCONT)
	}
	w.restoreHealth()
	w.changeEpisode(func(e *episodeState) { e.actionCount, e.hasDiskFault, e.hasCrashedAgent = 1, false, false })
	w.requireCommand(w.operators[0], append([]string{"drain"}, names...)...)
	if !w.waitUntil(settleTimeout, func() bool { return len(owner.ListProcesses()) == 0 }) {
		w.fail("command", "the drained nodes of %s still run", owner.Name)
	}
}
