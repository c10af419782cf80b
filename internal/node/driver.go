package node

import (
	"context"
	cryptorand "crypto/rand"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"golang.org/x/sync/errgroup"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/payments/signature"
	"rowena.example/snownet/internal/payments/verdict"
	"rowena.example/snownet/internal/protocol/engine"
)

// coarseTimer is the part of p2p.Network that times periodic work without wake-ups of its own.
type coarseTimer interface {
	After(delay time.Duration) <-chan struct{}
	Sleep(ctx context.Context, delay time.Duration) bool
}

// driver is one engine and its workers. It ends when the node stores a newer snapshot from its
// peers, or replaces its key.
type driver struct {
	session        *session
	runner         *engineRunner
	published      *publishedHead
	publisher      *publisher
	mismatchTracer *mismatchTracer
}

// newDriver builds an engine on the newest stored snapshot, or on the genesis state.
func newDriver(ctx context.Context, s *session) (*driver, error) {
	state, err := s.loader.loadState(ctx)
	if err != nil {
		return nil, err
	}
	n := s.node
	if err := n.health.historyWrite.run(ctx, func() error { return n.storage.History.SetAccumulator(state.Ancestry) }); err != nil {
		return nil, err
	}
	if n.ruleTable != nil {
		state.SetRuleTable(n.ruleTable)
	}
	mismatchTracer := newMismatchTracer(s, state)
	var seed [32]byte
	_, _ = cryptorand.Read(seed[:]) // It never fails.
	config := engine.Config{Genesis: n.genesis, Self: s.self, Random: rand.New(rand.NewChaCha8(seed)), ReadWallClock: time.Now}
	config.Authority, config.Verify = n.newAuthority(signature.GetBackend()), n.config.GetVerification()
	config.IsDiskUnverified = n.storage.Log.IsUnverified()
	if header, id, err := n.storage.History.ReadHeader(state.Height); err == nil && id == state.BlockID {
		config.RootHeader = &header
	}
	runner := &engineRunner{network: s.network, tracer: &n.tracer, metrics: n.metrics, queues: newWorkQueues(), startedAt: time.Now(), bootClock: n.bootClock, engine: engine.New(config, state), epochFilter: &s.epochFilter}
	runner.rules = &n.health.rules
	runner.engine.SetSignatureCheck(n.verifier.VerifyAll)
	runner.updateProfiles(0)
	runner.engine.SetRosterUnverified(discoveryReason)
	if n.genesis.Parameters.IsSnapshotHeight(state.Height) {
		commitments := state.ComputeCommitments()
		runner.engine.ConfirmSnapshot(state.Height, commitments)
		n.health.reportSnapshot(state, commitments)
	}
	d := &driver{session: s, runner: runner, published: new(publishedHead), mismatchTracer: mismatchTracer}
	d.publisher = &publisher{
		queue: runner.queues.publications, history: n.storage.History, publishChainView: s.publishChainView,
		published: d.published, health: n.health, server: n.server, metrics: n.metrics, noteEvictions: s.network.NoteEvictions,
		recordDigest: s.syncClient.RecordDigest,
	}
	return d, nil
}

// restoreLog replays the log into the engine, and the executed blocks into the history.
func (d *driver) restoreLog(ctx context.Context) error {
	n, e := d.session.node, d.runner.engine
	err := n.storage.Log.Replay(func(record chain.Record) error {
		if record.Kind == chain.BlockRecord && record.Height == 1 && record.Block.Parent != n.genesis.Hash {
			return fmt.Errorf("it belongs to another network (genesis %.16s): move the directory away", record.Block.Parent)
		}
		output, err := e.Restore(record)
		if err != nil {
			return err
		}
		d.runner.queues.pushSnapshots(output.Snapshots)
		return errors.Join(d.publisher.appendHistory(ctx, output.Executed), ctx.Err())
	})
	if err != nil {
		return fmt.Errorf("replay the log in %s: %w", n.config.DataDirectory, err)
	}
	n.storage.History.AdvanceAccumulator(e.GetState().Ancestry)
	d.published.advance(newChainHead(e.GetState()))
	return nil
}

// run starts the engine and its workers, and returns the first error of one of them.
func (d *driver) run(ctx context.Context) error {
	n := d.session.node
	receipts := &receiptWriter{storage: n.storage, runner: d.runner, logger: n.logger}
	d.runner.start(n.pendingTransfers, receipts.readReceipts())
	n.pendingTransfers = nil
	defer func() {
		n.pendingTransfers = d.runner.stop()
		receipts.writeReceipts(true)
	}()
	group, ctx := errgroup.WithContext(ctx)
	for _, run := range append(d.buildWorkers(), receipts.run) {
		group.Go(func() error { return run(ctx) })
	}
	group.Go(func() error {
		// Until the node votes, it needs all the CPU that its machine can spare.
		for !d.runner.getStatus().Voting {
			if !d.runner.network.Sleep(ctx, superviseInterval) {
				return nil
			}
		}
		reserveHeap(ctx, n.genesis.AccountCount)
		return nil
	})
	return group.Wait()
}

// buildWorkers returns the function of each goroutine.
func (d *driver) buildWorkers() []func(context.Context) error {
	s, n, runner, published := d.session, d.session.node, d.runner, d.published
	parameters := n.genesis.Parameters
	logWriter := &logWriter{queue: runner.queues.log, storage: n.storage, write: &n.health.logWrite, runner: runner, published: published, metrics: n.metrics}
	verifier := &verifier{
		queue: runner.queues.verifications, checker: blockChecker{verifier: n.verifier, cachesTransfers: parameters.Proposers > 1},
		member: &n.groupMember, published: published, metrics: n.metrics, flagReceiverKeys: n.storage.Log.FlagReceiverKeys,
		confirmJob: func(job *verdict.Job) {
			runner.step(func(e *engine.Engine, now time.Duration) { e.ConfirmJob(now, job) })
		},
	}
	snapshotter := &snapshotter{
		queue: runner.queues.snapshots, writes: newWorkQueue[hashedSnapshot](), parameters: parameters, storage: n.storage, runner: runner, published: published,
		timer: s.network, health: n.health, metrics: n.metrics, logger: n.logger,
	}
	catchUp := &catchUp{wakeup: make(chan engine.Status), syncer: s.loader.syncer, runner: runner, published: published, health: n.health, logger: n.logger}
	supervisor := &supervisor{
		genesis: n.genesis, runner: runner, published: published, catchUp: catchUp, timer: s.network, health: n.health,
		rules:   &ruleSupervisor{self: s.self, runner: runner, control: &n.control, health: n.health},
		control: &n.control, handOver: s.handOver, stopRequested: n.stopRequested, logger: n.logger,
	}
	d.publisher.refreshHealth = supervisor.refreshHealth
	backfill := &backfillWorker{
		backfiller: s.backfiller, states: s.loader.states, history: n.storage.History, depth: parameters.Depth, isArchive: n.isArchive, canBackfill: n.canBackfill,
		endFirstCheck: n.endFirstCheck, hasReadQuarantine: &s.hasReadQuarantine, timer: s.network, health: n.health, logger: n.logger,
	}
	keeper := &lineageKeeper{
		key: s.self.ID, epochs: n.epochs, history: n.storage.History, syncer: s.loader.syncer,
		listPeers: s.network.ListPeers, timer: s.network, health: n.health, logger: n.logger,
	}
	rosterChecker := &rosterChecker{
		network: s.network, client: s.syncClient, storage: n.storage, runner: runner, published: published,
		parameters: parameters, isAutomaticStart: n.isAutomaticStart,
	}
	return []func(context.Context) error{
		rosterChecker.run, logWriter.storeUnverifiedFlag, d.followMachines, d.followGroupSize, d.mismatchTracer.run,
		keeper.recordMembership, keeper.recordMembers, keeper.watchOutsiders, d.collectIDLists, d.recordBaseSpans,
		logWriter.run, verifier.run, d.publisher.run, snapshotter.runSnapshots, snapshotter.runWrites, snapshotter.runCheckpoints, supervisor.run, catchUp.run, backfill.run,
	}
}
