package sim

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"time"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/payments/sharing"
	"rowena.example/snownet/internal/protocol/engine"
)

const (
	// superviseInterval is how often the driver reads the engine's status.
	superviseInterval = 100 * time.Millisecond
	importBatchSize   = 64
)

// node is a validator's name, disk and link, and its process if one is running. Only serial code
// starts, crashes, pauses or resumes that process.
type node struct {
	cluster *Cluster
	machine *machine
	name    string
	site    int
	// side is the node's part of a partition.
	side       int
	linkFreeAt time.Duration
	// isQueued says that the node is in its machine's run queue, or has its turn.
	isQueued bool

	degradation degradation
	release     *release
	// verifyMode is by default chain.VerifyBudgeted, which runs more of the engine.
	verifyMode chain.Verification
	// buildNumber distinguishes the binaries of one release.
	buildNumber         uint8
	hasRunFaultyRelease bool

	disk *disk
	// diskFrozenUntil delays every sync.
	diskFrozenUntil time.Duration
	// The node's clock has its own origin and runs up to 2% off.
	clockOrigin time.Duration
	clockRate   float64

	endpoint endpoint
	// mustDrain is the operator's standing order, and hasLeft its result.
	mustDrain, hasLeft bool
	process
}

func (n *node) getValidator() chain.Validator {
	return chain.Validator{ID: n.disk.id, Name: n.name, Site: fmt.Sprintf("site%d", n.site)}
}

func (n *node) isRunning() bool { return n.engine != nil && !n.paused }

func (n *node) isServing() bool { return n.isRunning() && n.status.Health == engine.Serving }

func (n *node) readClock() time.Duration {
	return n.clockOrigin + time.Duration(float64(n.machine.getTime())*n.clockRate)
}

// fail reports a violation from the node's shard.
func (n *node) fail(format string, arguments ...any) {
	n.machine.runSerially(func() { n.cluster.checker.fail(format, arguments...) })
}

func (c *Cluster) retireKey(id chain.ValidatorID) {
	delete(c.nodesByID, id)
	c.keyLostAt[id] = c.now
}

// replaceKey gives the node a new ValidatorID, and a disk if it has none.
func (n *node) replaceKey() {
	c := n.cluster
	if n.disk == nil {
		n.disk = &disk{}
	}
	c.retireKey(n.disk.id)
	n.disk.id = chain.ValidatorID(c.random.Uint64() | 1)
	c.nodesByID[n.disk.id] = n
	n.publishProfile()
}

// replaceDisk gives a stopped node another disk, with the key that is stored on it.
func (n *node) replaceDisk(other *disk) {
	c := n.cluster
	c.retireKey(n.disk.id)
	delete(c.keyLostAt, other.id)
	n.disk, c.nodesByID[other.id] = other, n
	c.checker.noteReplacedDisk(n)
}

// start builds an engine from the disk, unless one is running.
func (n *node) start() {
	c := n.cluster
	if n.engine != nil || n.hasLeft {
		return
	}
	n.repairMachine()
	n.clockOrigin, n.clockRate = c.drawDuration(0, 10*time.Minute), 0.98+0.04*c.random.Float64()
	state, rootHeader := c.genesisState, (*chain.Header)(nil)
	if n.disk.snapshot != nil {
		state, rootHeader = n.disk.snapshot, &c.checker.accepted[n.disk.snapshot.Height-1].Header
	}
	state = state.Clone()
	state.SetRuleTable(n.release.buildRuleTable())
	state.SetBuildFormat(c.format)
	random := rand.New(rand.NewPCG(c.random.Uint64(), 0))
	config := engine.Config{
		Genesis: c.genesis, Self: n.getValidator(), Random: random, RootHeader: rootHeader, IsDiskUnverified: n.disk.isUnverified,
		Authority: n.newAuthority(), Verify: cmp.Or(n.verifyMode, chain.VerifyBudgeted), Timing: c.timing, ReadWallClock: func() time.Time { return time.Time{}.Add(n.readClock()) },
	}
	n.process = process{
		engine:    engine.New(config, state),
		readFloor: c.checker.acknowledgedHeight, startClock: n.readClock(), streamOpenAt: map[*node]time.Duration{},
		streamArrivalAt: map[*node]time.Duration{}, receiptWriter: receiptWriter{intervalCount: -1, syncedAt: n.machine.getTime()},
	}
	n.verifier.queue = sharing.Queue{Member: new(sharing.Member), TagsEachTransfer: c.genesis.Parameters.Proposers > 1}
	if n.disk.snapshot != nil {
		n.engine.ConfirmSnapshot(state.Height, state.ComputeCommitments())
	}
	n.publishProfile()
	c.profileBook.isShared = true
	n.adoptProfiles()
	n.engine.SetSignatureCheck(n.release.acceptsSignatures)
	for _, record := range n.disk.records {
		output, err := n.engine.Restore(record)
		if err != nil {
			c.checker.fail("P1: %s cannot replay its log: %w", n.name, err)
			n.process = process{}
			return
		}
		n.takeSnapshots(output)
		n.queueVerification(output)
	}
	n.engine.Start(n.readClock())
	n.engine.AdoptReceipts(n.disk.receipts.written)
	if n.mustDrain {
		n.engine.BeginDrain(n.readClock())
	}
	c.checker.checkRestart(n)
	n.step()
	n.supervise()
}

// crash is a kill, or a power loss that also reverts half or all of the unsynced receipts. That choice has
// its own random source, so that it does not change the other faults of a seed.
func (n *node) crash() {
	random := rand.New(rand.NewPCG(uint64(n.disk.id), uint64(n.cluster.now)))
	if revertedShare := []float64{0, 0.5, 1}[random.IntN(3)]; revertedShare > 0 {
		n.disk.receipts.revertUnsynced(func() bool { return random.Float64() < revertedShare })
	}
	n.kill()
}

// kill ends the process. Of the unsynced records, a random prefix reaches the disk.
func (n *node) kill() {
	n.process = process{}
	n.cluster.checker.checkSynced(n, n.disk.syncRecords(n.cluster.random.IntN(len(n.disk.records)-n.disk.syncedCount+1)))
	n.disk.records = n.disk.records[:n.disk.syncedCount]
}

// drain gives the order to leave, which a stopped node finds at its next start.
func (n *node) drain() {
	n.cluster.noteFault("drain", n)
	if n.mustDrain = true; n.isRunning() {
		n.engine.BeginDrain(n.readClock())
		n.step()
	}
}

func (n *node) resume() {
	if n.paused = false; n.engine != nil {
		n.machine.wakeProcess(n)
	}
}

func (n *node) readStatus() {
	n.status, n.statusAt = n.engine.GetStatus(n.readClock()), n.machine.getTime()
	n.cluster.checker.checkStatus(n)
}

// supervise acts on the engine's requests to its driver, now and every superviseInterval.
func (n *node) supervise() {
	n.scheduleTask(superviseInterval, n.supervise)
	var action func()
	n.disk.isUnverified = n.engine.IsDiskUnverified()
	n.writeDueReceipts()
	n.adoptProfiles()
	n.followGroupSize()
	n.sampleLoad()
	switch n.readStatus(); {
	case n.status.NeedsNewKey:
		action = n.restartWithNewKey
	case n.status.CanExit:
		action = n.exit
	case n.status.NeedsSync && n.status.DurableHeight == n.status.DecidedHeight:
		action = n.syncFromPeer
	default:
		return
	}
	requester := n.engine
	runAction := func() {
		if n.engine == requester {
			action()
		}
	}
	// A stop shows the checker the node's last records, so it must follow the checks of the syncs later in this window.
	n.machine.runSerially(func() { n.machine.runSerially(runAction) })
}

func (n *node) restartWithNewKey() { n.rebuildEngine(n.replaceKey) }

// rebuildEngine replaces the engine within the process, which keeps its pending transfers.
func (n *node) rebuildEngine(changeDisk func()) {
	pending := n.engine.ListPending(n.readClock())
	n.stop()
	changeDisk()
	if n.start(); n.engine != nil {
		n.engine.AdoptPending(pending)
	}
}

func (n *node) exit() {
	n.stop()
	n.hasLeft = n.mustDrain
	n.cluster.checker.checkDepartures()
}

// syncFromPeer stands for the driver's bulk catch-up: blocks, or a snapshot, from a random peer.
func (n *node) syncFromPeer() {
	c, height := n.cluster, n.status.DecidedHeight
	peer := c.nodes[c.random.IntN(len(c.nodes))]
	peerHeight := min(peer.status.DurableHeight, uint64(len(c.checker.accepted)))
	if !peer.isRunning() || !n.canReach(peer) || !peer.canReach(n) || peerHeight <= height {
		return
	}
	if snapshot := peer.disk.snapshot; snapshot != nil && snapshot.Height > height+c.genesis.Parameters.Depth {
		n.rebuildEngine(func() { n.disk.storeSnapshot(snapshot) })
		return
	}
	if err := n.engine.ImportAccepted(n.readClock(), c.checker.accepted[height:min(peerHeight, height+importBatchSize)]); err != nil {
		c.checker.fail("P2: %s cannot import the accepted chain: %w", n.name, err)
	}
	n.step()
}
