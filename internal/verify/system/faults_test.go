package system

import (
	"cmp"
	"math/rand/v2"
	"net/netip"
	"strings"
	"syscall"
	"time"

	"rowena.example/snownet/internal/platform/transport/virtual"
	"rowena.example/snownet/internal/platform/vfs"
	"rowena.example/snownet/internal/verify/system/machine"
)

const proposerFaultCount = 12

// listFaults returns the faults of processes, power and links.
func listFaults() []action {
	return []action{
		{name: "kill-nodes", weight: 4, run: (*world).killNodes},
		{name: "crash-node-at-write", weight: 5, run: (*world).crashNodeAtWrite},
		{name: "crash-starting-node", weight: 3, run: (*world).crashStartingNodes},
		{name: "pause-nodes", weight: 3, run: (*world).pauseNodes},
		{name: "cut-power", weight: 5, run: (*world).cutPower},
		{name: "kill-agent", weight: 2, needsAgents: true, run: (*world).killAgent},
		{name: "pause-host", weight: 2, needsAgents: true, run: (*world).pauseHost},
		{name: "partition", weight: 5, needsAgents: true, run: (*world).partitionHosts},
		{name: "stop-proposers", isExclusive: true, needsAgents: true, run: (*world).stopProposers},
		{name: "slow-link", weight: 1, needsAgents: true, run: (*world).slowLinks},
	}
}

// drawFaultDuration is often below and sometimes above the timeouts of evictions and commands.
func drawFaultDuration(random *rand.Rand) time.Duration {
	return 300*time.Millisecond + drawDuration(random, drawElement(random, 2*time.Second, 8*time.Second, 8*time.Second, 30*time.Second))
}

// drawSubset returns one of values, a few or all.
func drawSubset[T any](random *rand.Rand, values []T) []T {
	return shuffleSlice(random, values)[:min(len(values), drawElement(random, 1, 1, 1, 2, 3, len(values)))]
}

// noteNodeDeath records that only an agent starts a node by itself.
func (w *world) noteNodeDeath() {
	if w.hostCount == 0 {
		w.requireOperator()
	}
}

func (w *world) killNodes(random *rand.Rand) {
	w.noteNodeDeath()
	for _, target := range drawSubset(random, w.listRunningNodes()) {
		target.Signal(drawElement(random, killSignal, killSignal, syscall.SIGTERM))
	}
}

// drawCountedChanges chooses the part of a data directory at whose changes a process crashes, since the log has most.
func drawCountedChanges(random *rand.Rand) (changeCount int, isCounted func(vfs.Operation, string) bool) {
	part := drawElement(random, "/", "/log/", "/history/", "/snapshots/", "/marks/")
	countsWrites := random.IntN(2) == 0
	return random.IntN(12), func(operation vfs.Operation, path string) bool {
		return strings.Contains(path, part) && (countsWrites || operation != vfs.WriteOperation && operation != vfs.SyncOperation)
	}
}

func (w *world) crashNodeAtWrite(random *rand.Rand) {
	w.noteNodeDeath()
	if running := w.listRunningNodes(); len(running) > 0 {
		target := drawElement(random, running...)
		changeCount, isCounted := drawCountedChanges(random)
		target.CrashAfter(changeCount, random.IntN(3) > 0, isCounted)
		w.waitUntil(15*time.Second, func() bool { return isClosed(target.Exited()) })
		target.CrashAfter(0, false, nil)
	}
}

// crashStartingNodes interrupts the repair, the catch-up or the join of the next nodes that start.
func (w *world) crashStartingNodes(random *rand.Rand) {
	w.noteNodeDeath()
	if w.hostCount > 0 && w.getEpisode().actionCount == 1 {
		drawElement(random, w.listHosts(false)...).CutPower()
	}
	for range 1 + random.IntN(3) {
		changeCount, isCounted := drawCountedChanges(random)
		crash := &startCrash{changeCount * (1 + random.IntN(4)), random.IntN(2) == 0, isCounted, nil}
		w.runLocked(func() { w.startCrash = crash })
		w.waitUntil(10*time.Second, func() bool {
			target := readLocked(w, func() *machine.Process { return crash.target })
			return target != nil && isClosed(target.Exited())
		})
		w.runLocked(func() { w.startCrash = nil })
		if target := readLocked(w, func() *machine.Process { return crash.target }); target != nil {
			target.CrashAfter(0, false, nil)
		}
	}
}

// startCrash holds the arguments of CrashAfter for the next node that starts, and then that node.
type startCrash struct {
	changeCount int
	cutsPower   bool
	isCounted   func(vfs.Operation, string) bool
	target      *machine.Process
}

func (w *world) applyStartCrash(started *machine.Process) {
	var crash *startCrash
	w.runLocked(func() {
		if crash, w.startCrash = w.startCrash, nil; crash != nil {
			crash.target = started
		}
	})
	if crash != nil {
		started.CrashAfter(crash.changeCount, crash.cutsPower, crash.isCounted)
	}
}

func (w *world) pauseProcesses(random *rand.Rand, targets []*machine.Process) {
	signalProcesses(targets, syscall.SIGSTOP)
	w.sleep(drawFaultDuration(random))
	signalProcesses(targets, syscall.SIGCONT)
}

func signalProcesses(targets []*machine.Process, signal syscall.Signal) {
	for _, target := range targets {
		target.Signal(signal)
	}
}

func (w *world) pauseNodes(random *rand.Rand) {
	var targets []*machine.Process
	for _, target := range drawSubset(random, w.listRunningNodes()) {
		targets = append(targets, target.Process)
	}
	w.pauseProcesses(random, targets)
}

func (w *world) pauseHost(random *rand.Rand) {
	host := drawElement(random, w.listHosts(false)...)
	if agent := findAgent(host); agent != nil {
		w.pauseProcesses(random, drawElement(random, []*machine.Process{agent}, host.ListProcesses()))
	}
}

func (w *world) killAgent(random *rand.Rand) {
	host := drawElement(random, w.listHosts(false)...)
	host.heldOffCount.Add(1)
	defer host.heldOffCount.Add(-1)
	if agent := findAgent(host); agent != nil {
		agent.Signal(drawElement(random, killSignal, syscall.SIGTERM))
	}
	w.sleep(drawFaultDuration(random))
}

// stopProposers kills or pauses proposerFaultCount proposers in turn, each in a healthy network.
func (w *world) stopProposers(random *rand.Rand) {
	for count := 0; count < proposerFaultCount && w.ctx.Err() == nil; count++ {
		observer := drawElement(random, w.listRunningNodes()...)
		target := w.findProcess(cmp.Or(observer.node.GetStatus().Proposer, observer.config.Name))
		w.writeLine("test", "stopping the proposer %s", target.config.Name)
		// Each of these pauses ends before the next fault. That of the agent delays the restart.
		paused, duration := []*machine.Process{target.Process}, 300*time.Millisecond+drawDuration(random, 3*time.Second)
		switch random.IntN(3) {
		case 0:
			paused, duration = target.Machine.ListProcesses(), 2500*time.Millisecond
			paused = filterSlice(paused, func(other *machine.Process) bool { return other.Arguments[1] == "agent" })
			signalProcesses(paused, syscall.SIGSTOP)
			target.Signal(killSignal)
		case 1:
			paused, duration = nil, time.Second
			target.Signal(drawElement(random, killSignal, syscall.SIGTERM))
		default:
			signalProcesses(paused, syscall.SIGSTOP)
		}
		w.sleep(duration)
		signalProcesses(paused, syscall.SIGCONT)
		if problem := w.waitUntilHealthy(resumeTimeout); problem != nil {
			w.fail("resume", "%s after the fault of %s, %v", resumeTimeout, target.config.Name, problem)
		}
		w.sleep(drawDuration(random, 2*time.Second))
	}
}

func (w *world) cutPower(random *rand.Rand) {
	w.noteNodeDeath()
	targets := drawSubset(random, w.listNodeMachines())
	for _, target := range targets {
		target.heldOffCount.Add(1)
		defer target.heldOffCount.Add(-1)
		target.CutPower()
	}
	if random.IntN(5) == 0 {
		drawElement(random, w.operators...).CutPower()
	}
	w.sleep(drawFaultDuration(random))
}

func listAddresses(machines []*computer) (addresses []netip.Addr) {
	for _, target := range machines {
		addresses = append(addresses, target.GetIP())
	}
	return addresses
}

// drawSides splits the hosts. Each operator is on either side, or reaches both, as the clients do.
func (w *world) drawSides(random *rand.Rand) linkFault {
	hosts := shuffleSlice(random, w.listHosts(false))
	sourceCount := 1 + random.IntN(max(1, len(hosts)/2))
	sides := [3][]*computer{hosts[:sourceCount:sourceCount], hosts[sourceCount:]}
	for _, operator := range w.operators {
		index := random.IntN(len(sides))
		sides[index] = append(sides[index], operator)
	}
	return linkFault{sources: listAddresses(sides[0]), destinations: listAddresses(sides[1])}
}

func (w *world) partitionHosts(random *rand.Rand) {
	fault := w.drawSides(random)
	fault.link.IsCut, fault.isOneWay = true, random.IntN(4) == 0
	w.writeLine("test", "cutting %v from %v, one way: %t", fault.sources, fault.destinations, fault.isOneWay)
	defer w.links.addFault(fault)()
	w.sleep(drawFaultDuration(random))
}

func (w *world) slowLinks(random *rand.Rand) {
	fault := w.drawSides(random)
	fault.link = virtual.Link{Delay: drawElement(random, 150*time.Millisecond, 400*time.Millisecond, 1500*time.Millisecond)}
	w.writeLine("test", "delaying %v to %v by %s", fault.sources, fault.destinations, fault.link.Delay)
	defer w.links.addFault(fault)()
	w.sleep(drawFaultDuration(random))
}
