package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/node/nodeconfig"
	"rowena.example/snownet/internal/node/p2p"
	"rowena.example/snownet/internal/node/statesync"
	"rowena.example/snownet/internal/payments/sharing"
	"rowena.example/snownet/internal/payments/signature"
	"rowena.example/snownet/internal/platform/interval"
	"rowena.example/snownet/internal/protocol/engine"
	"rowena.example/snownet/internal/protocol/message"
	"rowena.example/snownet/internal/storage/store"
	"rowena.example/snownet/internal/storage/storedstate"
)

// session is the node's life under one validator key.
type session struct {
	node          *Node
	self          chain.Validator
	network       *p2p.Network
	syncClient    *statesync.Client
	backfiller    *statesync.Backfiller
	remoteHistory *statesync.RemoteHistory
	pruner        *statesync.Pruner
	handOver      *handOver
	// hasReadQuarantine says that the last attempt to fill the history's gaps left no block that the quarantine could still supply.
	hasReadQuarantine atomic.Bool
	// adoptedHeights is the operator's pending request to adopt stored blocks.
	adoptedHeights atomic.Pointer[interval.Range]
	// loader is set before the first driver.
	loader *stateLoader
	// controlMutex keeps an older Control from being applied after a newer one.
	controlMutex sync.Mutex
	epochFilter  epochFilter
}

// runSession joins the peer network and runs one driver after another. It never returns nil.
func (n *Node) runSession(ctx context.Context) error {
	self := chain.Validator{ID: n.storage.GetIdentity(), Name: n.config.Name, Site: n.config.Site}
	network, err := p2p.Listen(p2p.Config{
		Credential: n.access.getCredential(), GenesisHash: n.config.GenesisHash,
		Self: p2p.Peer{
			Validator: self, Address: n.config.FormatAdvertisedAddress(n.config.PeerAddress),
			APIURL: n.apiURL, Archive: n.isArchive(), Release: n.config.Release, Profile: n.getProfile(),
		},
		ListenAddress: n.config.PeerAddress, BootstrapAddresses: n.config.BootstrapAddresses,
		Files: n.stateFiles, PeerFile: filepath.Join(n.config.DataDirectory, nodeconfig.PeerFileName), EmulatedRoundTrips: n.config.GetEmulatedRoundTrips(),
		ReceiveInterval: n.config.GetReceiveInterval(), GetRoster: n.getCurrentRoster, CheckDuplicate: n.checkDuplicate, Transport: n.transport, Logger: n.logger,
	})
	if err != nil {
		return err
	}
	s := &session{node: n, self: self, network: network, syncClient: statesync.NewClient(network, n.storage.History, n.lookupBudget.RunLookup)}
	s.remoteHistory = statesync.NewRemoteHistory(s.syncClient)
	backfillRate := cmp.Or(n.config.BackfillMiBPerSecond, nodeconfig.DefaultBackfillMiBPerSecond) * (1 << 20)
	s.backfiller = statesync.NewBackfiller(s.syncClient, n.storage.History, backfillRate)
	s.pruner = statesync.NewPruner(s.syncClient, n.storage, s.discardRanges)
	s.handOver = &handOver{session: s}
	s.backfiller.SetSpaceCheck(n.hasBackfillSpace)
	s.backfiller.ServeCopyRequests(s.pruner)
	n.currentSession.Store(s)
	s.applyControl()
	statesync.ServeChain(network, n.storage, n.checkChainIsServable, s.getCoverage, n.lookupBudget.RunLookup)
	statesync.ServeStatements(network, n.storage.History, n.checkChainIsServable, n.statementBudget.RunLookup)
	statesync.ServeEpochs(network, n.epochs, n.lacksEpoch)
	statesync.ServeProcessEpoch(network, s.getProcessEpoch)
	n.logger.Info("node started", "validator_id", self.ID, "site", self.Site, "release", n.config.Release,
		"peer_address", network.GetSelf().Address, "api_url", n.apiURL, "archive", n.isArchive())

	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return network.Run(ctx, n.newHandlers()) })
	watcher := &diskWatcher{storage: n.storage, timer: network, health: n.health}
	group.Go(func() error { return watcher.run(ctx) })
	group.Go(func() error { return s.verifyEpochClaims(ctx) })
	group.Go(func() error { return s.maintainArchiveEntry(ctx) })
	group.Go(func() error { return s.runPruner(ctx) })
	group.Go(func() error { return s.runIndexer(ctx) })
	group.Go(func() error { return s.runUploader(ctx) })
	// The second scrubber reaches recent blocks while peers still hold them, however long the history is.
	group.Go(func() error { return s.runScrubber(ctx, math.MaxInt64) })
	group.Go(func() error { return s.runScrubber(ctx, store.DefaultRetentionBytes) })
	group.Go(func() error { return s.runDrivers(ctx) })
	return group.Wait()
}

// newHandlers passes peer traffic to the current driver, and drops it while there is none.
func (n *Node) newHandlers() p2p.Handlers {
	return p2p.Handlers{
		ReceiveDatagrams: func(datagrams []p2p.Datagram) {
			if d := n.currentDriver.Load(); d != nil {
				d.runner.receiveDatagrams(datagrams)
			}
		},
		HandleAlarm: func() {
			if d := n.currentDriver.Load(); d != nil {
				d.runner.step(func(*engine.Engine, time.Duration) {})
			}
		},
		ClaimTail: new(message.ChunkBuffers).ClaimBuffer, HeadSize: message.ChunkPrefixSize,
		ReceiveMessage: func(received p2p.Message) {
			if d := n.currentDriver.Load(); d != nil && n.flagDelegatedReceiverKeys(received.Payload) == nil {
				d.runner.receiveMessage(received)
			}
		},
	}
}

// flagDelegatedReceiverKeys must succeed before the engine gets payload. The engine acknowledges a delegation at once,
// and the sender may then delete its own storage.ReceiverKeyFlag. Without an acknowledgement, it tries another peer.
func (n *Node) flagDelegatedReceiverKeys(payload []byte) error {
	if !message.DelegatesReceiverKey(payload) {
		return nil
	}
	return n.storage.Log.FlagReceiverKeys()
}

// applyControl applies all of the Control but Drain, which the driver's supervisor watches.
func (s *session) applyControl() {
	n := s.node
	s.controlMutex.Lock()
	defer s.controlMutex.Unlock()
	s.network.SetPartitionSide(n.control.Load().PartitionSide)
	s.network.SetLinkFaults(n.control.Load().LinkFaults)
	n.storage.History.SetArchive(n.isArchive())
	s.network.SetArchive(n.isArchive())
}

func (s *session) runDrivers(ctx context.Context) error {
	n := s.node
	if err := s.prepareGenesis(ctx); err != nil {
		return err
	}
	statesync.ServeGenesis(s.network, n.genesis, n.accounts)
	states := storedstate.Reader{Genesis: n.genesis, Accounts: n.accounts, Store: n.storage, RuleTable: n.ruleTable}
	s.loader = &stateLoader{states: states, storage: n.storage, remoteHistory: s.remoteHistory, health: n.health, logger: n.logger}
	s.loader.syncer = statesync.NewSyncer(s.syncClient, n.storage, n.epochs, n.genesis.Parameters, s.loader.checkSnapshot, n.logger)
	s.loader.restoreLoggedBlocks(ctx)
	if err := s.loader.importSnapshotFile(ctx, n.config.SnapshotFile); err != nil {
		return err
	}
	for {
		if err := s.runDriverUnlessDiverged(ctx); !errors.Is(err, errRebuildEngine) {
			return err
		}
	}
}

// prepareGenesis loads the genesis, once for the process, after downloading it if necessary.
func (s *session) prepareGenesis(ctx context.Context) (err error) {
	n := s.node
	if n.genesis != nil {
		return nil
	}
	n.health.reportStarting(statesync.PhaseGenesis, "loading the genesis")
	err = s.syncClient.EnsureGenesis(ctx, n.stateFiles, n.config.GenesisDirectory, n.config.GenesisHash, func(err error) {
		n.health.reportStarting(statesync.PhaseGenesis, fmt.Sprintf("downloading the genesis; the last attempt failed: %v", err))
	})
	if err != nil {
		return fmt.Errorf("download the genesis to %s: %w", n.config.GenesisDirectory, err)
	}
	if n.genesis, n.accountsCopy, err = loadGenesis(ctx, n.config.GenesisDirectory, n.config.GenesisHash); err != nil {
		return err
	}
	n.accounts = n.accountsCopy.Data
	n.storage.SetSchedule(n.genesis.Parameters)
	limitMemory(n.genesis.AccountCount)
	n.verifier = signature.NewVerifier(n.genesis.Hash, n.accounts)
	n.server.SetGenesis(n.genesis, n.accounts, sharing.Publisher{Checker: n.verifier, Member: &n.groupMember})
	return nil
}

// runDriver builds an engine from the data directory and runs it. It never returns nil.
func (s *session) runDriver(ctx context.Context) error {
	n := s.node
	n.health.reportStarting(phaseRestore, "loading the snapshot and replaying the log")
	startedAt := time.Now()
	d, err := newDriver(ctx, s)
	if err != nil {
		return err
	}
	if err := d.restoreLog(ctx); err != nil {
		return err
	}
	s.publishChainView(newChainView(d.runner.engine.GetState()))
	n.health.reportHead(d.published.getHead())
	n.logger.Info("restored state", "height", d.published.getHead().Height, "duration_ms", time.Since(startedAt).Milliseconds())
	d.runner.engine.RequireEpoch(max(n.epochs.GetRecord().Epoch, n.storage.History.FindHighestDescendant(d.published.getHead().Head).Epoch))

	n.currentDriver.Store(d)
	defer n.currentDriver.Store(nil)
	defer n.health.reportStarting(phaseRestore, "the engine has stopped")
	return cmp.Or(d.run(ctx), ctx.Err())
}
