package system

import (
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/platform/statefile"
	"rowena.example/snownet/internal/protocol/snow"
	"rowena.example/snownet/internal/verify/system/machine"
)

// toleranceTimeout exceeds the longest eviction timeout, which a drain may wait for.
const toleranceTimeout = "--timeout=2m"

// listToleranceSequences returns the actions that judge a command while a fault lasts, which no remedy can hide.
func listToleranceSequences() []action {
	return []action{
		{name: "work-beside-fault", weight: 20, isExclusive: true, mayLackSuccessor: true, needsIntactLabels: true, run: (*world).workBesideFault},
		{name: "work-at-bare-quorum", weight: 4, isExclusive: true, mayLackSuccessor: true, needsIntactLabels: true, run: (*world).workAtBareQuorum},
	}
}

func getQuorumSize(rosterSize int) int {
	return snow.GetQuorumSize(chain.DefaultParameters().Theta, rosterSize)
}

// hasSupersededCopy reports whether a healthy network has a node directory that is no member's.
func (w *world) hasSupersededCopy() bool {
	return len(w.listNodeDirectories()) > len(w.listRunningNodes())
}

func isNodeRecorded(operator *computer, name string) bool {
	stored, _ := statefile.ReadJSON[struct{ Nodes []struct{ Name string } }](filepath.Join(operator.directory, "network.json"))
	return slices.Contains(stored.Nodes, struct{ Name string }{name})
}

// impairment is a fault of one node or host.
type impairment struct {
	name string
	// hitsHost is set if it affects all nodes of the machine.
	hitsHost bool
	// keepsServing is set if the nodes still serve their blocks, and allowsDown if their host can still stop them.
	keepsServing, allowsDown bool
	// preventsDrain is set if a drain may refuse the node, or wait for it to catch up.
	preventsDrain bool
	apply         func(victim nodeDirectory) (repair func())
}

func (w *world) listImpairments() []impairment {
	runFault := func(arguments ...string) func(nodeDirectory) func() {
		return func(victim nodeDirectory) func() {
			w.requireCommand(w.operators[0], slices.Concat([]string{"fault"}, arguments, []string{victim.name})...)
			return func() {} // The remedies end it.
		}
	}
	failDisk := func(errno syscall.Errno, getPath func(nodeDirectory) string) func(nodeDirectory) func() {
		return func(victim nodeDirectory) func() {
			return victim.machine.SetDiskFault(getPath(victim), machine.DiskFault{Errno: errno, BlockBytes: 4096})
		}
	}
	getHostPath := func(victim nodeDirectory) string { return victim.machine.directory }
	ofNodes := []impairment{
		{name: "stopped", allowsDown: true, apply: runFault("kill")},
		{name: "paused", allowsDown: true, preventsDrain: true, apply: runFault("pause")},
		{name: "cut off", allowsDown: true, apply: runFault("partition")},
		{name: "distant", keepsServing: true, allowsDown: true, apply: runFault("slow", "--delay", "150ms")},
		{name: "behind a narrow link", allowsDown: true, preventsDrain: true, apply: runFault("slow", "--rate", "0.1")},
		{name: "on a full disk", allowsDown: true, apply: failDisk(syscall.ENOSPC, nodeDirectory.getDataPath)},
		{name: "without its data directory", allowsDown: true, apply: func(victim nodeDirectory) func() { return w.unmount(victim.machine, victim.getDataPath()) }},
		{name: "without its directory", apply: func(victim nodeDirectory) func() { return w.unmount(victim.machine, victim.path) }},
	}
	if w.hostCount == 0 {
		return ofNodes
	}
	return append(ofNodes,
		impairment{name: "on a full host", hitsHost: true, allowsDown: true, apply: failDisk(syscall.ENOSPC, getHostPath)},
		impairment{name: "on a read-only host", hitsHost: true, allowsDown: true, apply: failDisk(syscall.EROFS, getHostPath)},
		impairment{name: "on a host that is off", hitsHost: true, apply: func(victim nodeDirectory) func() {
			victim.machine.heldOffCount.Add(1)
			victim.machine.CutPower()
			return func() { victim.machine.heldOffCount.Add(-1) }
		}},
		impairment{name: "behind a paused agent", hitsHost: true, keepsServing: true, apply: func(victim nodeDirectory) func() {
			w.waitForAgents([]*computer{victim.machine})
			agents := []*machine.Process{findAgent(victim.machine)}
			signalProcesses(agents, syscall.SIGSTOP)
			return func() { signalProcesses(agents, syscall.SIGCONT) }
		}},
	)
}

// workBesideFault impairs a minority, and requires success of the reads and commands that the others suffice for.
func (w *world) workBesideFault(random *rand.Rand) {
	directories, fault, operator := w.listNodeDirectories(), drawElement(random, w.listImpairments()...), drawElement(random, w.operators...)
	victim, _ := w.drawNodeDirectory(random)
	others := shuffleSlice(random, filterSlice(directories, func(other nodeDirectory) bool {
		return other != victim && (!fault.hitsHost || other.machine != victim.machine)
	}))
	if len(others) < getQuorumSize(len(directories)) || w.hasSupersededCopy() || w.mayLedgerCommandFail() {
		return
	}
	w.writeLine("test", "%s is %s", victim.name, fault.name)
	w.requireOperator()
	scope := nodeScope{victim.machine.Machine, victim.name}
	if fault.hitsHost {
		scope.name = ""
	}
	defer w.disturbNodes(scope)()
	defer fault.apply(victim)()
	w.sleep(3*time.Second + drawFaultDuration(random))
	hasArchive := slices.ContainsFunc(others, func(other nodeDirectory) bool { return other.isArchive })
	requireCommand := func(arguments ...string) func() {
		return func() { w.requireCommand(operator, append(arguments, toleranceTimeout)...) }
	}
	steps := []func(){
		requireCommand("status"), requireCommand("transfer", "--from", drawCommandAccount(random), "--to", "0", "--amount", "1"),
		func() { w.checkSavedSnapshot(random, operator) },
	}
	if w.hostCount > 0 {
		steps = append(steps, func() { w.requireCommand(operator, "balance", "0", "--dir", w.attachNewDirectory(random, operator)) })
	}
	if hasArchive || fault.keepsServing {
		steps = append(steps, func() { w.checkExports(random, operator) }, func() { w.readHistory(random, w.findProcess(others[0].name)) })
	}
	if hasArchive {
		steps = append(steps, requireCommand("backup", filepath.Join(w.directory, fmt.Sprint("backup-", random.Uint32()))))
	}
	for _, step := range shuffleSlice(random, steps)[:3] {
		step()
	}
	var changes []func()
	if len(directories) < maxNodeCount {
		changes = append(changes, requireCommand("add", "--site", w.findProcess(others[0].name).config.Site))
	}
	if fault.allowsDown {
		changes = append(changes, requireCommand("down"))
	}
	if hasArchive && !fault.preventsDrain || fault.name == "stopped" {
		changes = append(changes, func() {
			// A directory learns of a node that another one has added only from the node's host.
			drainer, listing := operator, filterSlice(w.operators, func(other *computer) bool { return isNodeRecorded(other, victim.name) })
			if !fault.allowsDown && len(listing) > 0 && !slices.Contains(listing, operator) {
				drainer = listing[0]
			}
			w.requireCommand(drainer, "drain", victim.name, toleranceTimeout)
			w.checkHandOver([]string{victim.name})
		})
	}
	if fault.name == "on a host that is off" {
		changes = append(changes, func() {
			startedAt := time.Now()
			if finished := w.startCommand(operator, "up"); finished.wait() || time.Since(startedAt) > time.Minute {
				w.fail("command", "%s has ended after %s, expected a failure within a minute", finished, time.Since(startedAt))
			}
		})
	}
	if len(others) > getQuorumSize(len(directories)) {
		changes = append(changes, requireCommand("restart", others[0].name), requireCommand("drain", others[0].name))
	}
	if len(changes) > 0 {
		drawElement(random, changes...)()
	}
}

// workAtBareQuorum leaves exactly a quorum, which no unforced command may take away.
func (w *world) workAtBareQuorum(random *rand.Rand) {
	directories := shuffleSlice(random, w.listNodeDirectories())
	quorumSize, voter := getQuorumSize(len(directories)), directories[0].name
	if quorumSize == len(directories) || w.hasSupersededCopy() {
		return
	}
	w.requireOperator()
	w.changeEpisode(func(e *episodeState) { e.hasDeletingCommand = true })
	w.requireCommand(w.operators[0], append([]string{"fault", drawElement(random, "partition", "partition", "kill", "pause")}, listNames(directories[quorumSize:])...)...)
	arguments := drawElement(random, []string{"restart", "--resync", voter}, []string{"restart", "--resync", voter}, []string{"drain", voter})
	finished := w.startCommand(drawElement(random, w.operators...), append(arguments, "--timeout=20s")...)
	finished.wait()
	w.requireProgress(finished)
}

// requireProgress fails unless the chain accepts new blocks after finished.
func (w *world) requireProgress(finished *command) {
	height := readLocked(w, w.chain.getHeight)
	if !w.waitUntil(settleTimeout, func() bool { return readLocked(w, w.chain.getHeight) > height+w.depth }) {
		w.fail("resume", "the chain stalls after %s", finished)
	}
}
