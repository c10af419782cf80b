package sim

import (
	"slices"
	"time"

	"rowena.example/snownet/internal/protocol/engine"
)

// process is the driver of one engine, and what a crash destroys.
type process struct {
	engine *engine.Engine
	// status was read at statusAt, about superviseInterval ago at most unless the process is paused.
	status   engine.Status
	statusAt time.Duration
	// A paused process gets no turn, so its inputs wait.
	paused bool

	socket []datagram
	tasks  []func()
	// The reader reads the socket and steps the engine, but not before readerIdleUntil. Its timer is
	// set if timerAt is not 0, and has expired if isReaderDue.
	readerIdleUntil, timerAt time.Duration
	isReaderDue              bool
	// deadline is the latest time for the next step.
	deadline time.Duration

	verifier    verifier
	submissions []*request
	// streamOpenAt has the peers that the process has dialed, and when each stream is ready.
	// streamArrivalAt is when the messages sent so far will have reached each.
	streamOpenAt, streamArrivalAt map[*node]time.Duration

	profileRevision int
	loadSample      loadSample

	lastBatch     uint64
	isSyncing     bool
	receiptWriter receiptWriter
	// readFloor is the greatest height that any node had acknowledged when this process started.
	readFloor uint64
	// startClock is the node's clock at the start.
	startClock time.Duration
}

// scheduleTask runs task in the process's first turn after delay, unless the process has ended.
func (n *node) scheduleTask(delay time.Duration, task func()) {
	n.machine.events.push(n.machine.getTime()+delay, event{node: n, engine: n.engine, action: task})
}

func (n *node) handleEvent(e event) {
	m := n.machine
	switch {
	case n.engine == nil:
	case e.action != nil:
		if n.engine == e.engine {
			n.tasks = append(n.tasks, e.action)
			m.wakeProcess(n)
		}
	case e.payload != nil:
		n.queueDatagram(e.datagram)
	case n.timerAt == m.now: // Otherwise an earlier timer has replaced this one.
		n.timerAt, n.isReaderDue = 0, true
		m.wakeProcess(n)
	}
}

// queueDatagram is the kernel's part in receiving, which it pays for even if the socket is full.
func (n *node) queueDatagram(received datagram) {
	m := n.machine
	isCardFull := m.busyUntil-m.now > maxInterruptBacklog
	if !isCardFull {
		m.chargeCost(receiveDatagramCost, 1)
	}
	if isCardFull || len(n.socket) == socketCapacity {
		m.usage.droppedDatagramCount++
		m.releasePayload(received.payload)
		return
	}
	if n.socket = append(n.socket, received); m.now < n.readerIdleUntil {
		n.setReaderTimer(n.readerIdleUntil)
	} else {
		n.isReaderDue = true
		m.wakeProcess(n)
	}
}

// setReaderTimer makes the reader run at the given time or at the end of its interval, unless it will run earlier.
func (n *node) setReaderTimer(at time.Duration) {
	if at = max(at, n.readerIdleUntil); !n.isReaderDue && (n.timerAt == 0 || at < n.timerAt) {
		n.timerAt = at
		n.machine.events.push(at, event{node: n})
	}
}

// runTurn does the work that waits for the process, and one time slice each of submissions and of verification. It reports
// whether the process is still runnable.
func (n *node) runTurn() bool {
	if !n.isRunning() {
		return false
	}
	if n.isReaderDue {
		n.readSocket()
	}
	// A task may restart the process, which discards the remaining tasks.
	for len(n.tasks) > 0 {
		task := n.tasks[0]
		n.tasks = slices.Delete(n.tasks, 0, 1)
		task()
	}
	n.admitSubmissions()
	n.verifySignatures()
	return n.verifier.hasWork() || len(n.submissions) > 0
}

func (n *node) readSocket() {
	m := n.machine
	n.isReaderDue = false
	if len(n.socket) == 0 && m.getTime() < n.deadline {
		n.setReaderTimer(n.deadline)
		return
	}
	for _, received := range n.socket {
		n.engine.ReceiveDatagram(n.readClock(), received.from, received.payload)
		m.releasePayload(received.payload)
	}
	n.socket, n.readerIdleUntil = n.socket[:0], m.getTime()+n.cluster.hardware.ReceiveInterval
	n.step()
}

// step steps the engine and carries out its output.
func (n *node) step() {
	m, clock := n.machine, n.readClock()
	output := n.engine.Step(clock)
	n.deadline = m.getTime() + time.Duration(float64(max(output.Deadline-clock, 0))/n.clockRate) + time.Microsecond
	n.setReaderTimer(n.deadline)
	m.chargeCost(stepCost, 1)
	for _, executed := range output.Executed {
		m.chargeCost(executionCost, len(executed.Transfers))
		m.chargeCost(diskByteCost, len(executed.Bytes()))
	}
	for _, datagram := range output.Datagrams {
		n.sendDatagram(datagram)
	}
	for _, message := range output.Messages {
		n.sendMessage(message)
	}
	n.queueVerification(output)
	n.queueAssemblies(output)
	if len(output.Records) > 0 {
		n.disk.records, n.lastBatch = append(n.disk.records, output.Records...), output.Batch
		n.syncDisk()
	}
	n.takeSnapshots(output)
	n.publishAnswers(output)
	if m.stageTimes != nil {
		for _, measured := range output.Stages {
			m.stageTimes[measured.Stage] = append(m.stageTimes[measured.Stage], measured.Duration)
		}
	}
	if !n.status.ServesReads {
		n.readStatus()
	}
}

// publishAnswers passes what the node tells its clients to the checker, and then to the clients.
func (n *node) publishAnswers(output *engine.Output) {
	if len(output.Executed) == 0 && len(output.Decided)+len(output.Refused) == 0 {
		return
	}
	c, m := n.cluster, n.machine
	if len(output.Decided) > 0 {
		m.chargeCost(messageCost, 1)
	}
	given := answers{acceptedHeight: n.disk.acceptedHeight, executed: slices.Clone(output.Executed), decisions: slices.Clone(output.Decided)}
	if c.checker.checksBalances() {
		state := n.engine.GetState()
		given.height, given.balances, given.refusals = state.Height, make([]uint64, state.Ledger.CountAccounts()), slices.Clone(output.Refused)
		for index := range given.balances {
			given.balances[index] = state.Ledger.GetBalance(uint32(index))
		}
	}
	sentAt := m.getTime()
	m.runSerially(func() {
		c.checker.checkAnswers(n, &given)
		for _, decision := range given.decisions {
			if r := c.clients.byPayment[decision.Payment]; r != nil { // A forged transfer has no request.
				c.noteAnswer(n, r, sentAt)
			}
		}
		for _, refusal := range given.refusals {
			c.noteKeyRefusal(n, given.height, refusal.Payment, refusal.KeyNumber)
		}
	})
}

// syncDisk starts a group commit of the unsynced records, unless one is under way.
func (n *node) syncDisk() {
	m, unsynced, batch := n.machine, n.disk.records[n.disk.syncedCount:], n.lastBatch
	if n.isSyncing || len(unsynced) == 0 {
		return
	}
	n.isSyncing = true
	m.chargeCost(syncCost, 1)
	m.chargeCost(logEndCost, 1)
	for _, record := range unsynced {
		if record.Block != nil {
			m.chargeCost(diskByteCost, 2*len(record.Block.Bytes())) // The log fills its space with zeros first.
		}
	}
	diskTime := m.drawDuration(time.Millisecond, 6*time.Millisecond) * 3 / 2 // The log's end is one page, and takes half as long.
	m.diskFreeAt = max(m.diskFreeAt, m.now) + m.commitTime
	n.scheduleTask(max(n.diskFrozenUntil, m.diskFreeAt)-m.now+n.degradation.syncDelay+diskTime, func() {
		synced := n.disk.syncRecords(len(unsynced))
		m.runSerially(func() { n.cluster.checker.checkSynced(n, synced) })
		n.engine.ConfirmSynced(n.readClock(), batch)
		n.isSyncing = false
		n.step()
		n.syncDisk()
	})
}

func (n *node) takeSnapshots(output *engine.Output) {
	for _, snapshot := range output.Snapshots {
		n.scheduleTask(n.machine.drawDuration(10*time.Millisecond, 300*time.Millisecond), func() {
			n.engine.ConfirmSnapshot(snapshot.Height, snapshot.ComputeCommitments())
			n.disk.storeSnapshot(snapshot)
			n.step()
		})
	}
}
