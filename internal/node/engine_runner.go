package node

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"rowena.example/snownet/internal/node/p2p"
	"rowena.example/snownet/internal/payments/execution"
	"rowena.example/snownet/internal/payments/verdict"
	"rowena.example/snownet/internal/platform/clock"
	"rowena.example/snownet/internal/protocol/engine"
)

// engineRunner runs one engine.Engine. There is no engine goroutine: whichever goroutine has an input
// takes the mutex, feeds the engine, steps it and dispatches the output. Under the mutex there is
// no I/O and no signature work, only appends to the workers' queues.
type engineRunner struct {
	network   *p2p.Network
	metrics   *metricSet
	tracer    *blockTracer
	queues    *workQueues
	startedAt time.Time
	bootClock clock.BootClock
	// epochFilter is applied under the mutex, so that no packet renews a claim after its retraction.
	epochFilter *epochFilter
	// rules is written only under the mutex.
	rules *atomic.Pointer[ruleView]

	mutex  sync.Mutex
	engine *engine.Engine
	// isRunning is false before start and after stop. Inputs are then dropped.
	isRunning bool
	// stepDueAt is the deadline that the engine's last step asked for, or 0 before the first step.
	stepDueAt time.Duration
	// forwardedAt is when the sender of the latest message began to write it, on its own clock.
	forwardedAt time.Time
	// bootOrigin is the bootClock time of startedAt, or 0 before the first readClock.
	bootOrigin time.Duration
}

// workQueues carry the engine's output to the workers.
type workQueues struct {
	// log is bounded by the engine, which adds few records until earlier ones are synced.
	log *workQueue[logBatch]
	// verifications is bounded by the engine's cap on undecided blocks.
	verifications *workQueue[*verdict.Job]
	// publications is bounded by the log writer, which waits while maxUnpublishedBlocks are queued.
	publications *workQueue[publication]
	// snapshots holds one state. A newer one replaces it: the chain has passed the older one's commitment.
	snapshots *workQueue[*execution.State]
}

func newWorkQueues() *workQueues {
	return &workQueues{newWorkQueue[logBatch](), newWorkQueue[*verdict.Job](), newWorkQueue[publication](), newWorkQueue[*execution.State]()}
}

func (q *workQueues) pushSnapshots(states []*execution.State) {
	if len(states) > 0 {
		q.snapshots.takeAll()
		q.snapshots.push(states[len(states)-1])
	}
}

// readClock returns the engine's time. It runs while the machine is suspended, so that the engine sees
// that as a pause. The caller holds the mutex.
func (r *engineRunner) readClock() time.Duration {
	now := r.bootClock.Read()
	if r.bootOrigin == 0 {
		r.bootOrigin = now - time.Since(r.startedAt)
	}
	return now - r.bootOrigin
}

func (r *engineRunner) start(pending []engine.PendingTransfer, receipts []engine.PeerReceipt) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.isRunning = true
	r.engine.Start(r.readClock())
	r.engine.AdoptReceipts(receipts)
	r.engine.AdoptPending(pending)
	r.network.SetAlarm(0)
}

// stop returns the transfers that the engine has not answered.
func (r *engineRunner) stop() []engine.PendingTransfer {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.isRunning = false
	return r.engine.ListPending(r.readClock())
}

// outbox holds copies of one step's datagrams, so that they are sent after the mutex is released.
type outbox struct {
	datagrams []p2p.Datagram
	payloads  []byte
}

var outboxPool = sync.Pool{New: func() any { return new(outbox) }}

// step calls feed, which passes inputs to the engine, and dispatches the resulting output. It
// returns false, without calling feed, if the engine is not running.
func (r *engineRunner) step(feed func(e *engine.Engine, now time.Duration)) bool {
	r.mutex.Lock()
	if !r.isRunning {
		r.mutex.Unlock()
		return false
	}
	now := r.readClock()
	feed(r.engine, now)
	output := r.engine.Step(now)
	r.epochFilter.raiseOwnEpoch(r.engine.GetEpoch(), r.engine.GetState().Ancestry.GetHead())
	if r.stepDueAt != 0 && now >= r.stepDueAt {
		r.metrics.stepDelaySeconds.Observe((now - r.stepDueAt).Seconds())
	}
	r.stepDueAt = max(output.Deadline, now)
	r.queueWork(output)
	r.network.SetAlarm(output.Deadline - r.readClock())
	box := outboxPool.Get().(*outbox)
	for _, datagram := range output.Datagrams {
		start := len(box.payloads)
		box.payloads = append(box.payloads, datagram.Payload...)
		box.datagrams = append(box.datagrams, p2p.Datagram{Peer: datagram.To, Payload: box.payloads[start:]})
	}
	assemblies := slices.Clone(output.Assemblies)
	r.mutex.Unlock()

	if len(box.datagrams) > 0 {
		r.network.SendDatagrams(box.datagrams)
	}
	box.datagrams, box.payloads = box.datagrams[:0], box.payloads[:0]
	outboxPool.Put(box)
	r.network.FlushMessages()
	for _, assembly := range assemblies {
		block, err := assembly.DecodeBlock()
		r.step(func(e *engine.Engine, now time.Duration) { e.ConfirmAssembled(now, assembly.BlockID, block, err) })
	}
	return true
}

// queueWork passes all of output but its datagrams to queues. Doing so under the mutex keeps the
// engine's order.
func (r *engineRunner) queueWork(output *engine.Output) {
	for _, message := range output.Messages {
		r.network.QueueMessage(message.To, message.Prefix, message.GetBody())
	}
	if len(output.Records) > 0 {
		r.queues.log.push(newLogBatch(output))
	}
	if len(output.Executed) > 0 || len(output.Decided)+len(output.Refused) > 0 {
		r.rules.Store(newRuleView(r.engine.GetState())) // No status may be older than an answer.
		r.queues.publications.push(newPublication(output, r.engine.GetState()))
	}
	r.queues.verifications.push(output.Jobs...)
	r.queues.pushSnapshots(output.Snapshots)
	r.tracer.noteOutput(output, r.forwardedAt)
	r.metrics.observeStages(output.Stages)
}

// inspect calls read, which causes no output of the engine, under the mutex.
func (r *engineRunner) inspect(read func(e *engine.Engine, now time.Duration)) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	read(r.engine, r.readClock())
}

func (r *engineRunner) getStatus() (status engine.Status) {
	r.inspect(func(e *engine.Engine, now time.Duration) { status = e.GetStatus(now) })
	return status
}

func (r *engineRunner) receiveDatagrams(datagrams []p2p.Datagram) {
	r.step(func(e *engine.Engine, now time.Duration) {
		for _, datagram := range datagrams {
			if r.epochFilter.admitDatagram(datagram) {
				e.ReceiveDatagram(now, datagram.Peer, datagram.Payload)
			}
		}
	})
}

func (r *engineRunner) receiveMessage(received p2p.Message) {
	r.step(func(e *engine.Engine, now time.Duration) {
		if r.forwardedAt = received.SentAt; received.Tail != nil {
			e.ReceiveChunk(now, received.From, received.Payload, received.Tail)
		} else {
			e.ReceiveMessage(now, received.From, received.Payload)
		}
	})
}
