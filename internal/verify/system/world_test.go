package system

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/platform/clock"
	"rowena.example/snownet/internal/platform/transport/virtual"
	"rowena.example/snownet/internal/verify/system/machine"
)

const (
	// The SDK's clients pay from the first clientAccountCount accounts.
	accountCount, clientAccountCount = 54, 48
	clientAccountRange               = "0-47"
	openingBalance                   = 1_000_000
	agentPort                        = 7400
	// networkDirectoryName is the --dir of a machine's agent or commands.
	networkDirectoryName = "network"
)

// layout is what a seed fixes before the network starts.
type layout struct {
	// hostCount is 0 for a one-machine network.
	hostCount, siteCount, nodeCount, archiveCount int
	depth, snapshotInterval                       uint64
	evictionTimeout, linkDelay, transferInterval  time.Duration
	retentionBytes, logSegmentBytes               int64
	// storeCount history stores are directories that no fault hits. A single one is declared durable.
	storeCount int
	// signatureBudget is 0 for the default. A low one makes the validators rely on verdicts.
	signatureBudget int
}

func drawLayout(random *rand.Rand) layout {
	drawn := layout{
		hostCount: drawElement(random, 0, 3, 4, 5, 5, 6), siteCount: 1 + random.IntN(3), nodeCount: 4 + random.IntN(4), archiveCount: drawElement(random, 0, 1, 1, 1, 2, 2, 3),
		depth: drawElement[uint64](random, 8, 8, 16), evictionTimeout: drawElement(random, 5*time.Second, 15*time.Second, time.Minute),
		linkDelay: drawElement(random, time.Millisecond, 10*time.Millisecond, 30*time.Millisecond), transferInterval: drawElement(random, 120*time.Millisecond, 250*time.Millisecond),
		retentionBytes: drawElement[int64](random, 16<<10, 32<<10, 256<<10), logSegmentBytes: drawElement[int64](random, 8<<10, 64<<10),
	}
	drawn.snapshotInterval = drawn.depth * drawElement[uint64](random, 3, 4, 8)
	if drawn.archiveCount > 0 {
		drawn.storeCount = drawElement(random, 0, 0, 0, 1, 2)
	}
	drawn.signatureBudget = drawElement(random, 0, 0, 1, 5)
	return drawn
}

// applyFlag applies -layout.
func (l *layout) applyFlag() (err error) {
	if *fixedLayout != "" {
		_, err = fmt.Sscanf(*fixedLayout, "%d,%d,%d,%d,%d", &l.hostCount, &l.siteCount, &l.nodeCount, &l.signatureBudget, &l.linkDelay)
		l.linkDelay, l.evictionTimeout = l.linkDelay*time.Millisecond, time.Minute
	}
	return err
}

func drawElement[T any](random *rand.Rand, values ...T) T { return values[random.IntN(len(values))] }

func drawDuration(random *rand.Rand, limit time.Duration) time.Duration {
	return time.Duration(random.Int64N(int64(limit)))
}

// computer is a machine with the state that the test keeps about it.
type computer struct {
	*machine.Machine
	// directory is the --dir of its agent or its commands.
	directory, site string
	// isRetired is set once it is off for good, and isListed while the network has it as a host.
	isRetired, isListed atomic.Bool
	// heldOffCount is the number of faults that keep it from booting or starting its agent.
	heldOffCount atomic.Int32
	// isDiskReplaced is set if a fault of this episode has changed or hidden its files.
	isDiskReplaced   atomic.Bool
	isChangingMounts atomic.Bool
	poweredOffAt     atomic.Pointer[time.Time]
	ledgerUse        ledgerUse
}

func (c *computer) getAgentAddress() string { return netip.AddrPortFrom(c.GetIP(), agentPort).String() }

// world is one run.
type world struct {
	layout
	record
	t *testing.T
	// ctx ends with the first violation, or with the answer to a late transfer.
	ctx       context.Context
	cancel    context.CancelFunc
	directory string
	// random belongs to the goroutine that runs the episodes.
	random    *rand.Rand
	tickCount *atomic.Uint64
	// faultyRolloutCount is at most 1 until the remedies, so that the faulty nodes are a minority.
	faultyRolloutCount atomic.Int32
	// abandonedHead is the last block of a drained node that a restore of the whole network has missed.
	abandonedHead string
	// isSwitchingTLS justifies the exit of a node that has started before its host got the switch.
	isSwitchingTLS atomic.Bool
	// hasRivalBranch is set once a disk may hold dropped blocks. A drained node keeps them beyond the episode.
	hasRivalBranch atomic.Bool
	// copiedHistories has, by the name of each node whose history a copy has replaced, the first time of that.
	copiedHistories sync.Map
	// drainedRecords has the path of each record.json that a process has changed or deleted after its node had drained.
	drainedRecords sync.Map
	// supersededInstances has the instances whose nodes ran from another copy, which 'host remove' has deleted.
	supersededInstances sync.Map
	workers             sync.WaitGroup
	links               *linkTable
	// local has the address 127.0.0.1. It holds a one-machine network, and the restored copies of any.
	local, clientMachine *computer
	operators            []*computer
	clients              *clients

	// mutex guards the fields below. Nothing waits or calls a machine while holding it.
	mutex      sync.Mutex
	violation  *violation
	computers  []*computer
	hosts      []*computer
	nodes      []*nodeProcess
	episode    episodeState
	chain      referenceChain
	blocks     blockCustody
	images     []diskImage
	startCrash *startCrash
	// goodRelease is the correct release that the nodes run.
	goodRelease string
	// hasRestoredMachine is set after the one restore of a whole machine that the fault model allows.
	hasRestoredMachine bool
	// hasRunFaultyRelease justifies a diverged node.
	hasRunFaultyRelease bool
	// hasNewRules is set once nextRuleVersion may be requested, which the faulty releases lack.
	hasNewRules  bool
	commandCount int
	// hasLostDisk is set after an episode that has destroyed a disk.
	hasLostDisk bool
	// hasDiscard is set once a 'discard' has started, without which a network with archive nodes calls nothing pruned.
	hasDiscard bool
	// configuredRetention is the value of the last 'restart --all --retention', or 0 unless that has succeeded.
	configuredRetention int64
}

func newWorld(t *testing.T, seed uint64, directory string, tickCount *atomic.Uint64) *world {
	file, err := os.Create(filepath.Join(directory, recordFileName))
	require.NoError(t, err)
	w := &world{record: record{file, time.Now()}, t: t, directory: directory, random: rand.New(rand.NewPCG(seed, 0)), tickCount: tickCount, goodRelease: defaultRelease}
	w.ctx, w.cancel = context.WithCancel(context.Background())
	w.blocks.damaged, w.blocks.damagedLabels = map[string]heights{}, map[string]bool{}
	w.layout = drawLayout(w.random)
	require.NoError(t, w.applyFlag(), "-layout is %q, expected five integers", *fixedLayout)
	w.links = newLinkTable(virtual.NewNetwork(w.linkDelay), w.linkDelay)
	w.writeLine("test", "seed %d: %+v", seed, w.layout)
	w.local, w.clientMachine = w.addComputer("local"), w.addComputer("client")
	if w.operators = []*computer{w.local, w.local}; w.hostCount > 0 {
		w.operators = []*computer{w.addComputer("operator0"), w.addComputer("operator1")}
	}
	return w
}

// addComputer gives the machines loopback addresses, so that no traffic could leave if a program bypassed its environment.
func (w *world) addComputer(name string) *computer {
	index := len(readLocked(w, func() []*computer { return w.computers }))
	added, ip := &computer{}, netip.AddrFrom4([4]byte{127, 0, 0, byte(index + 1)})
	var err error
	added.Machine, err = machine.New(machine.Options{
		Name: name, Root: filepath.Join(w.directory, name), Network: w.links.network, IP: ip, Program: w.runProgram, Seed: uint64(index),
		ReportChange: w.noteRecordChange, ReportPower: func(isOn bool) {
			w.writeLine(name, "power on: %t", isOn)
			if w.links.setPower(ip, isOn); !isOn {
				added.poweredOffAt.Store(new(time.Now()))
			}
		},
	})
	w.requireSuccess(err)
	added.directory = filepath.Join(added.Root, networkDirectoryName)
	w.links.addAddress(ip)
	w.installBinaries(added)
	w.runLocked(func() { w.computers = append(w.computers, added) })
	return added
}

// addHost starts a new machine with an agent, which it restarts after each exit and each power loss.
func (w *world) addHost(random *rand.Rand) *computer {
	return w.addHostToSite(random, fmt.Sprint("site", len(w.listHosts(true))%w.siteCount))
}

func (w *world) addHostToSite(random *rand.Rand, site string) *computer {
	host := w.addComputer(fmt.Sprint("host", len(w.listHosts(true))))
	host.site = site
	host.isListed.Store(true)
	credential, err := os.ReadFile(filepath.Join(w.operators[0].directory, "credential.pem"))
	w.requireSuccess(cmp.Or(err, os.WriteFile(filepath.Join(host.Root, "credential.pem"), credential, 0o600)))
	w.runLocked(func() { w.hosts = append(w.hosts, host) })
	w.addReleases(host)
	random = splitRandom(random)
	w.workers.Go(func() {
		for w.ctx.Err() == nil && !host.isRetired.Load() {
			if host.heldOffCount.Load() == 0 {
				w.boot(host)
				agent := host.Start(machine.Command{Arguments: []string{
					getBinaryPath(host, defaultRelease), "agent", "--dir", host.directory, "--credential", filepath.Join(host.Root, "credential.pem"),
					"--listen", host.getAgentAddress(), "--site", host.site,
				}})
				select {
				case <-agent.Exited():
				case <-w.ctx.Done():
				}
			}
			w.sleep(200*time.Millisecond + drawDuration(random, 3*time.Second))
		}
	})
	return host
}

// listHosts returns the machines that run an agent, and with includesRetired those that did.
func (w *world) listHosts(includesRetired bool) []*computer {
	return filterSlice(readLocked(w, func() []*computer { return w.hosts }), func(host *computer) bool { return includesRetired || !host.isRetired.Load() })
}

// listNodeMachines returns the machines that may run nodes of the network.
func (w *world) listNodeMachines() []*computer {
	if w.hostCount == 0 {
		return []*computer{w.local}
	}
	return w.listHosts(false)
}

// writeHostsFile returns the path of a new file on operator with the hosts that the network has.
func (w *world) writeHostsFile(operator *computer) string {
	var addresses []string
	for _, host := range w.listHosts(true) {
		if host.isListed.Load() {
			addresses = append(addresses, host.getAgentAddress())
		}
	}
	file, err := os.CreateTemp(operator.Root, "hosts")
	w.requireSuccess(err)
	_, err = file.WriteString(strings.Join(addresses, "\n"))
	w.requireSuccess(cmp.Or(err, file.Close()))
	return file.Name()
}

func (w *world) boot(target *computer) {
	if !target.IsOn() && !target.isRetired.Load() {
		w.checkAnswersSurvivedPowerLoss(target)
		w.requireSuccess(target.Boot())
	}
}

func (w *world) run(runEpisodes func(*world)) {
	w.createNetwork()
	if w.ctx.Err() == nil {
		w.startClients()
		w.workers.Go(w.monitorNodes)
		w.workers.Go(w.traceDelays)
		w.workers.Go(w.followChain)
		w.sleep(drawDuration(w.random, 15*time.Second))
		runEpisodes(w)
		w.checkDeletion()
	}
}

func (w *world) stopMachines() {
	w.cancel()
	for _, target := range readLocked(w, func() []*computer { return w.computers }) {
		for _, running := range target.ListProcesses() {
			running.Signal(killSignal)
		}
	}
	w.workers.Wait()
	for _, target := range readLocked(w, func() []*computer { return w.computers }) {
		w.requireSuccess(target.ChangeDisk(func() error { return nil }))
		target.CutPower()
	}
	w.links.restoreAll()
	time.Sleep(time.Minute) // The goroutines of the killed processes end.
	require.NoError(w.t, w.file.Close())
}

func (w *world) createNetwork() {
	arguments := []string{
		"up", "--nodes", fmt.Sprint(w.nodeCount), "--accounts", fmt.Sprint(accountCount), "--balance", fmt.Sprint(openingBalance), "--archive", fmt.Sprint(w.archiveCount),
		"--depth", fmt.Sprint(w.depth), "--snapshot-interval", fmt.Sprint(w.snapshotInterval), "--eviction-timeout", w.evictionTimeout.String(), "--client-accounts", clientAccountRange,
	}
	for index := range w.storeCount {
		arguments = append(arguments, "--history-store", ensureDirectory(filepath.Join(w.directory, fmt.Sprint("store", index))))
	}
	if !*usesDefaultVerification {
		if arguments = append(arguments, "--verify", "budgeted"); w.signatureBudget > 0 {
			arguments = append(arguments, "--signature-budget", fmt.Sprint(w.signatureBudget))
		}
	}
	if w.storeCount == 1 {
		arguments = append(arguments, "--durable-store")
	}
	if w.hostCount == 0 {
		arguments = append(arguments, "--sites", fmt.Sprint(w.siteCount))
	} else {
		w.requireCommand(w.operators[0], "init")
		for range w.hostCount {
			w.addHost(w.random)
		}
		w.sleep(time.Second)
		arguments = append(arguments, "--hosts", w.writeHostsFile(w.operators[0]))
	}
	if w.random.IntN(4) == 0 {
		first := w.startCommand(w.operators[0], arguments...)
		first.CrashAfter(w.random.IntN(60), false, isStateChange)
		first.wait()
	}
	w.requireCommand(w.operators[0], arguments...)
	if w.hostCount == 0 {
		w.addReleases(w.local)
	} else {
		w.requireCommand(w.operators[1], "attach", filepath.Join(w.operators[0].directory, "operator.json"))
	}
}

// fail ends the run, unless it has ended already.
func (w *world) fail(check, format string, arguments ...any) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.failLocked(check, format, arguments...)
}

func (w *world) failLocked(check, format string, arguments ...any) {
	if w.ctx.Err() == nil {
		w.addViolation(check, fmt.Sprintf(format, arguments...))
		w.cancel()
	}
}

// addViolation sets the run's violation, or extends the description of the first one. The caller holds the mutex.
func (w *world) addViolation(check, description string) {
	added := &violation{check: check, description: description, at: time.Since(w.startedAt)}
	if w.writeLine("test", "%s", added); w.violation == nil {
		w.violation = added
	} else {
		w.violation.description += fmt.Sprintf("; at %.3f s, %s: %s", added.at.Seconds(), check, description)
	}
}

// requireSuccess is for the test's own calls.
func (w *world) requireSuccess(err error) {
	if err != nil {
		w.fail("the test's own setup", "%v", err)
	}
}

func (w *world) sleep(duration time.Duration) bool { return clock.Sleep(w.ctx, duration) }

// waitUntil reports whether isDone holds within timeout.
func (w *world) waitUntil(timeout time.Duration, isDone func() bool) bool {
	for deadline := time.Now().Add(timeout); !isDone(); {
		if time.Now().After(deadline) || !w.sleep(monitorInterval) {
			return false
		}
	}
	return true
}

func (w *world) runLocked(run func()) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	run()
}

func readLocked[T any](w *world, read func() T) T {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return read()
}

func (w *world) summarize() string {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return fmt.Sprintf("%.0f virtual seconds, %d commands, %d node processes, %d blocks, %d epochs, %d answers and reads checked, %d of them against P3, the slowest %s",
		time.Since(w.startedAt).Seconds(), w.commandCount, len(w.nodes), len(w.chain.blocks), len(w.chain.epochStarts)+1, w.chain.checkedCount, w.chain.timedCount, w.describeSlowest())
}

// splitRandom returns a generator for another goroutine.
func splitRandom(random *rand.Rand) *rand.Rand { return rand.New(rand.NewPCG(random.Uint64(), 0)) }

func filterSlice[T any](values []T, keep func(T) bool) []T {
	return slices.DeleteFunc(slices.Clone(values), func(value T) bool { return !keep(value) })
}

func shuffleSlice[T any](random *rand.Rand, values []T) []T {
	values = slices.Clone(values)
	random.Shuffle(len(values), func(i, j int) { values[i], values[j] = values[j], values[i] })
	return values
}
