package node

import (
	"context"
	cryptorand "crypto/rand"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/node/p2p"
	"rowena.example/snownet/internal/payments/execution"
	"rowena.example/snownet/internal/protocol/engine"
)

// driver runs one engine.Engine. There is no engine goroutine: whichever goroutine has an input
// takes the mutex, feeds the engine, steps it and dispatches the output. Under the mutex there is
// no I/O and no signature work, only appends to the workers' queues.
//
// A driver ends when the node stores a newer snapshot from its peers, or replaces its key.
type driver struct {
	*session
	startedAt time.Time

	mutex  sync.Mutex
	engine *engine.Engine
	// isRunning is false before the engine's Start and after run returns. Inputs are then dropped.
	isRunning bool
	// stepDueAt is the deadline that the engine's last step asked for, or 0 before the first step.
	stepDueAt time.Duration

	// logQueue is bounded by the engine, which adds few records until earlier ones are synced.
	logQueue *workQueue[logBatch]
	// verifyQueue is bounded by the engine's cap on undecided blocks.
	verifyQueue *workQueue[verification]
	// publishQueue is bounded by the log writer, which waits while maxUnpublishedBlocks are queued.
	publishQueue *workQueue[publication]
	// snapshotQueue holds one state. A newer one replaces it: the chain has passed the older one's commitment.
	snapshotQueue *workQueue[*execution.State]
	published     publishedHead
	// syncWakeup is signaled by the supervisor while the engine may need blocks from peers.
	syncWakeup chan engine.Status
	// checkedRosterSize is the greatest size that has passed checkErrorBound.
	checkedRosterSize int
}

// newDriver loads the newest stored snapshot, or the genesis state.
func newDriver(ctx context.Context, s *session) (*driver, error) {
	var seed [32]byte
	_, _ = cryptorand.Read(seed[:]) // It never fails.
	config := engine.Config{Genesis: s.genesis, Self: s.self, Random: rand.New(rand.NewChaCha8(seed)), ClockOrigin: time.Now()}
	d := &driver{
		session: s, startedAt: config.ClockOrigin, syncWakeup: make(chan engine.Status),
		logQueue: newWorkQueue[logBatch](), verifyQueue: newWorkQueue[verification](),
		publishQueue: newWorkQueue[publication](), snapshotQueue: newWorkQueue[*execution.State](),
	}
	state, err := s.loadState(ctx)
	if err != nil {
		return nil, err
	}
	d.engine = engine.New(config, state)
	if s.genesis.Parameters.IsSnapshotHeight(state.Height) {
		commitments := state.ComputeCommitments()
		d.engine.ConfirmSnapshot(state.Height, commitments)
		s.reportSnapshot(state, commitments)
	}
	return d, nil
}

// restoreLog replays the log into the engine, and the executed blocks into the history.
func (d *driver) restoreLog(ctx context.Context) error {
	err := d.storage.Log.Replay(func(record chain.Record) error {
		output, err := d.engine.Restore(record)
		if err != nil {
			return err
		}
		d.queueSnapshots(output.Snapshots)
		d.archives.ApplyBlocks(output.Executed, d.engine.GetState().Roster)
		return errors.Join(d.appendHistory(ctx, output.Executed), ctx.Err())
	})
	if err != nil {
		return fmt.Errorf("replay the log in %s: %w", d.config.DataDirectory, err)
	}
	d.archives.ApplyBlocks(nil, d.engine.GetState().Roster)
	d.published.advance(newChainHead(d.engine.GetState()))
	return nil
}

// run starts the engine and its workers, and returns the first error of one of them.
func (d *driver) run(ctx context.Context) error {
	d.mutex.Lock()
	d.isRunning = true
	d.engine.Start(time.Since(d.startedAt))
	d.network.SetAlarm(0)
	d.mutex.Unlock()

	group, ctx := errgroup.WithContext(ctx)
	for _, worker := range []func(context.Context) error{
		d.runLogWriter, d.runVerifier, d.runPublisher, d.runSnapshotter, d.runCheckpointer, d.runSupervisor, d.runCatchUp, d.runBackfill,
	} {
		group.Go(func() error { return worker(ctx) })
	}
	err := group.Wait()

	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.isRunning = false
	return err
}

// outbox holds copies of one step's datagrams, so that they are sent after the mutex is released.
type outbox struct {
	datagrams []p2p.Datagram
	payloads  []byte
}

var outboxPool = sync.Pool{New: func() any { return new(outbox) }}

// stepEngine calls feed, which passes inputs to d.engine, and dispatches the resulting output. It
// returns false, without calling feed, if the engine is not running.
func (d *driver) stepEngine(feed func(now time.Duration)) bool {
	d.mutex.Lock()
	if !d.isRunning {
		d.mutex.Unlock()
		return false
	}
	now := time.Since(d.startedAt)
	feed(now)
	output := d.engine.Step(now)
	if d.stepDueAt != 0 && now >= d.stepDueAt {
		d.metrics.stepDelaySeconds.Observe((now - d.stepDueAt).Seconds())
	}
	d.stepDueAt = max(output.Deadline, now)
	d.queueWork(output)
	d.network.SetAlarm(output.Deadline - time.Since(d.startedAt))
	box := outboxPool.Get().(*outbox)
	for _, datagram := range output.Datagrams {
		start := len(box.payloads)
		box.payloads = append(box.payloads, datagram.Payload...)
		box.datagrams = append(box.datagrams, p2p.Datagram{Peer: datagram.To, Payload: box.payloads[start:]})
	}
	d.mutex.Unlock()

	if len(box.datagrams) > 0 {
		d.network.SendDatagrams(box.datagrams)
	}
	box.datagrams, box.payloads = box.datagrams[:0], box.payloads[:0]
	outboxPool.Put(box)
	return true
}

// queueWork passes all of output but its datagrams to queues. Doing so under the mutex keeps the
// engine's order.
func (d *driver) queueWork(output *engine.Output) {
	for _, message := range output.Messages {
		if message.Block == nil {
			d.network.SendMessage(message.To, message.Prefix)
		} else {
			d.network.SendMessage(message.To, message.Prefix, message.Block.Bytes())
		}
	}
	if len(output.Records) > 0 {
		d.logQueue.push(newLogBatch(output))
	}
	if len(output.Executed) > 0 || len(output.Decided) > 0 {
		d.publishQueue.push(newPublication(output, d.engine.GetState()))
	}
	d.verifyQueue.push(listVerifications(output)...)
	d.queueSnapshots(output.Snapshots)
	d.metrics.observeStages(output.Stages)
}

// inspectEngine calls inspect, which only reads d.engine, under the mutex.
func (d *driver) inspectEngine(inspect func(now time.Duration)) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	inspect(time.Since(d.startedAt))
}

func (d *driver) getEngineStatus() (status engine.Status) {
	d.inspectEngine(func(now time.Duration) { status = d.engine.GetStatus(now) })
	return status
}

func (d *driver) receiveDatagrams(datagrams []p2p.Datagram) {
	d.stepEngine(func(now time.Duration) {
		for _, datagram := range datagrams {
			d.engine.ReceiveDatagram(now, datagram.Peer, datagram.Payload)
		}
	})
}

func (d *driver) receiveMessage(from chain.ValidatorID, payload []byte) {
	d.stepEngine(func(now time.Duration) { d.engine.ReceiveMessage(now, from, payload) })
}
