package sim

import (
	"fmt"
	"math/rand/v2"
	"time"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/payments/execution"
	"rowena.example/snownet/internal/protocol/engine"
)

const (
	// signatureTime is the cost of one signature in a batch, on a slow machine.
	signatureTime = 22 * time.Microsecond
	// superviseInterval is how often the driver reads the engine's status.
	superviseInterval = 100 * time.Millisecond
	// socketBufferSize is the number of datagrams that wait for a paused process.
	socketBufferSize = 128
	importBatchSize  = 64
)

// node is a machine, and the driver of the engine that runs on it.
type node struct {
	cluster *Cluster
	name    string
	site    int
	// side is the node's part of a partition.
	side       int
	linkFreeAt time.Duration

	disk *disk
	// diskFrozenUntil delays every sync.
	diskFrozenUntil time.Duration
	// The node's clock has its own origin and runs up to 2% off.
	clockOrigin time.Duration
	clockRate   float64

	// mustDrain is the operator's standing order, and hasLeft its result.
	mustDrain, hasLeft bool
	process
}

// process is what a crash destroys.
type process struct {
	engine *engine.Engine
	// status was read at statusAt, at most superviseInterval ago unless the process is paused.
	status   engine.Status
	statusAt time.Duration
	// A paused process keeps its inputs in backlog.
	paused  bool
	backlog []event

	// streamOpenAt has the peers that the process has dialed, and when each stream is ready.
	streamOpenAt map[*node]time.Duration

	timerAt   time.Duration
	lastBatch uint64
	isSyncing bool
	// readFloor is the greatest height that any node had acknowledged when this process started.
	readFloor uint64
	startedAt time.Duration
}

func (n *node) getValidator() chain.Validator {
	return chain.Validator{ID: n.disk.id, Name: n.name, Site: fmt.Sprintf("site%d", n.site)}
}

func (n *node) isRunning() bool { return n.engine != nil && !n.paused }

func (n *node) readClock() time.Duration {
	return n.clockOrigin + time.Duration(float64(n.cluster.now)*n.clockRate)
}

// replaceKey gives the node a new ValidatorID, and a disk if it has none.
func (n *node) replaceKey() {
	c := n.cluster
	if n.disk == nil {
		n.disk = &disk{}
	}
	delete(c.nodesByID, n.disk.id)
	n.disk.id = chain.ValidatorID(c.random.Uint64() | 1)
	c.nodesByID[n.disk.id] = n
}

// start builds an engine from the disk, unless one is running.
func (n *node) start() {
	c := n.cluster
	if n.engine != nil || n.hasLeft {
		return
	}
	n.clockOrigin, n.clockRate = c.drawDuration(0, 10*time.Minute), 0.98+0.04*c.random.Float64()
	state := execution.NewState(c.genesis, c.accounts)
	if n.disk.snapshot != nil {
		state = n.disk.snapshot.Clone()
	} else {
		state.Roster = c.checker.genesisRoster // Shared, to save memory in large runs.
	}
	random := rand.New(rand.NewPCG(c.random.Uint64(), 0))
	n.process = process{
		engine:    engine.New(engine.Config{Genesis: c.genesis, Self: n.getValidator(), Random: random}, state),
		readFloor: c.checker.acknowledgedHeight, startedAt: c.now, streamOpenAt: map[*node]time.Duration{},
	}
	if n.disk.snapshot != nil {
		n.engine.ConfirmSnapshot(state.Height, state.ComputeCommitments())
	}
	for _, record := range n.disk.records {
		output, err := n.engine.Restore(record)
		if err != nil {
			c.checker.fail("P1: %s cannot replay its log: %w", n.name, err)
			return
		}
		n.takeSnapshots(output)
	}
	n.engine.Start(n.readClock())
	if n.mustDrain {
		n.engine.BeginDrain(n.readClock())
	}
	c.checker.checkRestart(n)
	n.supervise()
	n.step()
}

// crash kills the process. Of the unsynced records, a random prefix reaches the disk.
func (n *node) crash() {
	n.process = process{}
	n.cluster.checker.checkSynced(n, n.disk.syncRecords(n.cluster.random.IntN(len(n.disk.records)-n.disk.syncedCount+1)))
	n.disk.records = n.disk.records[:n.disk.syncedCount]
}

func (n *node) resume() {
	backlog := n.backlog
	n.paused, n.backlog, n.timerAt = false, nil, 0
	for _, e := range backlog {
		n.handleEvent(e)
	}
	if n.engine != nil {
		n.step()
	}
}

// scheduleInput runs input and then a step after delay, if the same process is still there.
func (n *node) scheduleInput(delay time.Duration, input func()) {
	target := n.engine
	if target == nil {
		return
	}
	n.cluster.schedule(delay, func() {
		n.handleEvent(event{action: func() {
			if n.engine == target {
				input()
			}
		}})
	})
}

func (n *node) handleEvent(e event) {
	c := n.cluster
	switch {
	case n.engine == nil:
		return
	case n.paused:
		if e.action != nil || e.payload != nil && len(n.backlog) < socketBufferSize {
			n.backlog = append(n.backlog, e)
		}
		return
	case e.action != nil:
		e.action()
	case e.payload != nil:
		n.engine.ReceiveDatagram(n.readClock(), e.from, e.payload)
		c.network.spareBuffers = append(c.network.spareBuffers, e.payload)
	case n.timerAt != c.now:
		return // An earlier timer replaced this one.
	}
	if n.engine != nil {
		n.step()
	}
}

// step steps the engine and carries out its output.
func (n *node) step() {
	c, clock := n.cluster, n.readClock()
	output := n.engine.Step(clock)
	for _, datagram := range output.Datagrams {
		c.sendDatagram(n, datagram)
	}
	for _, message := range output.Messages {
		c.sendMessage(n, message)
	}
	for _, block := range output.Verify {
		delay := time.Duration(len(block.Transfers))*signatureTime + c.drawDuration(time.Millisecond, 10*time.Millisecond)
		n.scheduleInput(delay, func() { n.engine.ConfirmVerified(n.readClock(), block.ID, true) })
	}
	if count := len(output.VerifyTransfers); count > 0 {
		n.scheduleInput(time.Duration(count)*signatureTime, func() { n.engine.ConfirmTransfers(n.readClock(), nil) })
	}
	if len(output.Records) > 0 {
		n.disk.records, n.lastBatch = append(n.disk.records, output.Records...), output.Batch
		n.syncDisk()
	}
	n.takeSnapshots(output)
	c.checker.checkOutput(n, output)
	for _, decision := range output.Decided {
		c.answerTransfer(decision)
	}
	if !n.status.ServesReads {
		n.readStatus()
	}
	if timerAt := c.now + time.Duration(float64(output.Deadline-clock)/n.clockRate) + time.Microsecond; timerAt < n.timerAt || n.timerAt <= c.now {
		n.timerAt = timerAt
		c.events.push(timerAt, event{node: n})
	}
}

// syncDisk starts a group commit of the unsynced records, unless one is under way.
func (n *node) syncDisk() {
	c, count, batch := n.cluster, len(n.disk.records)-n.disk.syncedCount, n.lastBatch
	if n.isSyncing || count == 0 {
		return
	}
	n.isSyncing = true
	n.scheduleInput(max(n.diskFrozenUntil-c.now, 0)+c.drawDuration(time.Millisecond, 6*time.Millisecond), func() {
		c.checker.checkSynced(n, n.disk.syncRecords(count))
		n.engine.ConfirmSynced(n.readClock(), batch)
		n.isSyncing = false
		n.syncDisk()
	})
}

func (n *node) takeSnapshots(output *engine.Output) {
	for _, snapshot := range output.Snapshots {
		n.scheduleInput(n.cluster.drawDuration(10*time.Millisecond, 300*time.Millisecond), func() {
			hash, _ := chain.HashSnapshot(snapshot.Encode())
			n.engine.ConfirmSnapshot(snapshot.Height, snapshot.ComputeCommitments())
			n.disk.storeSnapshot(snapshot, hash)
		})
	}
}

func (n *node) readStatus() {
	n.status, n.statusAt = n.engine.GetStatus(n.readClock()), n.cluster.now
	n.cluster.checker.checkStatus(n)
}

// supervise acts on the engine's requests to its driver, now and every superviseInterval.
func (n *node) supervise() {
	n.scheduleInput(superviseInterval, n.supervise)
	switch n.readStatus(); {
	case n.status.NeedsNewKey:
		n.crash()
		n.replaceKey()
		n.start()
	case n.status.CanExit:
		n.crash()
		n.hasLeft = n.mustDrain
	case n.status.NeedsSync && n.status.DurableHeight == n.status.DecidedHeight:
		n.syncFromPeer()
	}
}

// syncFromPeer stands for the driver's bulk catch-up: blocks, or a snapshot, from a random peer.
func (n *node) syncFromPeer() {
	c, height := n.cluster, n.status.DecidedHeight
	peer := c.nodes[c.random.IntN(len(c.nodes))]
	if !peer.isRunning() || !c.canSend(n, peer) || !c.canSend(peer, n) || peer.status.DurableHeight <= height {
		return
	}
	if snapshot := peer.disk.snapshot; snapshot != nil && snapshot.Height > height+c.genesis.Parameters.Depth {
		n.crash()
		n.disk.storeSnapshot(snapshot, peer.disk.snapshotHash)
		n.start()
		return
	}
	blocks := c.checker.accepted[height:min(peer.status.DurableHeight, height+importBatchSize)]
	if err := n.engine.ImportAccepted(n.readClock(), blocks); err != nil {
		c.checker.fail("P2: %s cannot import the accepted chain: %w", n.name, err)
	}
}
