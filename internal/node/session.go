package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/node/nodeconfig"
	"rowena.example/snownet/internal/node/p2p"
	"rowena.example/snownet/internal/node/statesync"
	"rowena.example/snownet/internal/payments/execution"
	"rowena.example/snownet/internal/payments/signature"
	"rowena.example/snownet/internal/protocol/engine"
)

const (
	peerFileName    = "peers"
	archiveFileName = "archives"
)

// session is the node's life under one validator key.
type session struct {
	*Node
	self          chain.Validator
	network       *p2p.Network
	syncClient    *statesync.Client
	backfiller    *statesync.Backfiller
	remoteHistory *statesync.RemoteHistory
	// syncer is set before the first driver.
	syncer *statesync.Syncer
	// syncError is the failure of the last sync step, or nil.
	syncError atomic.Pointer[error]
	// controlMutex keeps an older Control from being applied after a newer one.
	controlMutex sync.Mutex
	// newestSnapshot is nil until the node has loaded or reached a scheduled snapshot.
	newestSnapshot atomic.Pointer[snapshotHash]
	// rules is nil until the first driver runs.
	rules atomic.Pointer[ruleView]
}

// runSession joins the peer network and runs one driver after another. It never returns nil.
func (n *Node) runSession(ctx context.Context) error {
	self := chain.Validator{ID: n.storage.GetIdentity(), Name: n.config.Name, Site: n.config.Site}
	network, err := p2p.Listen(p2p.Config{
		Credential: n.credential, GenesisHash: n.config.GenesisHash,
		Self: p2p.Peer{
			Validator: self, Address: n.config.FormatAdvertisedAddress(n.config.PeerAddress),
			APIURL: n.apiURL, Archive: n.isArchive(), Release: n.config.Release,
		},
		ListenAddress: n.config.PeerAddress, BootstrapAddresses: n.config.BootstrapAddresses,
		PeerFile: filepath.Join(n.config.DataDirectory, peerFileName), EmulatedRoundTrips: n.config.GetEmulatedRoundTrips(),
		ReceiveInterval: n.config.GetReceiveInterval(), Logger: n.logger,
	})
	if err != nil {
		return err
	}
	s := &session{Node: n, self: self, network: network, syncClient: statesync.NewClient(network, n.archives)}
	s.remoteHistory = statesync.NewRemoteHistory(s.syncClient)
	backfillRate := cmp.Or(n.config.BackfillMiBPerSecond, nodeconfig.DefaultBackfillMiBPerSecond) * (1 << 20)
	s.backfiller = statesync.NewBackfiller(s.syncClient, n.storage.History, backfillRate)
	s.backfiller.SetGenesisState(func() *execution.State { return execution.NewState(s.genesis, s.accounts) })
	n.currentSession.Store(s)
	s.applyControl()
	statesync.ServeChain(network, n.storage, func() error {
		if report := n.health.getReport(); report.health == engine.Diverged {
			return fmt.Errorf("node %s has diverged: %s", self.Name, report.reason)
		}
		return nil
	}, s.getCoverage)
	n.logger.Info("node started", "validator_id", self.ID, "site", self.Site, "release", n.config.Release,
		"peer_address", network.GetSelf().Address, "api_url", n.apiURL, "archive", n.isArchive())

	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return network.Run(ctx, n.newHandlers()) })
	group.Go(func() error { return s.watchDisk(ctx) })
	group.Go(func() error { return s.runDrivers(ctx) })
	return group.Wait()
}

// checkBackfillIsDone returns an error if the node is an archive that may still obtain blocks that it lacks.
func (s *session) checkBackfillIsDone() error {
	if s.isArchive() && !s.config.DisableBackfill && s.backfiller.HasOpenGaps() {
		return errors.New("it is still backfilling")
	}
	return nil
}

func (s *session) getCoverage() statesync.Coverage {
	return statesync.Coverage{Name: s.self.Name, Archives: s.archives.ListNames(), IsBackfilling: s.checkBackfillIsDone() != nil}
}

// newHandlers passes peer traffic to the current driver, and drops it while there is none.
func (n *Node) newHandlers() p2p.Handlers {
	return p2p.Handlers{
		ReceiveDatagrams: func(datagrams []p2p.Datagram) {
			if d := n.currentDriver.Load(); d != nil {
				d.receiveDatagrams(datagrams)
			}
		},
		HandleAlarm: func() {
			if d := n.currentDriver.Load(); d != nil {
				d.stepEngine(func(time.Duration) {})
			}
		},
		ReceiveMessage: func(from chain.ValidatorID, payload []byte) {
			if d := n.currentDriver.Load(); d != nil {
				d.receiveMessage(from, payload)
			}
		},
	}
}

// applyControl applies all of the Control but Drain, which the driver's supervisor watches.
func (s *session) applyControl() {
	s.controlMutex.Lock()
	defer s.controlMutex.Unlock()
	s.network.SetPartitionSide(s.control.Load().PartitionSide)
	s.storage.History.SetArchive(s.isArchive())
	s.network.SetArchive(s.isArchive())
}

func (s *session) runDrivers(ctx context.Context) error {
	if err := s.prepareGenesis(ctx); err != nil {
		return err
	}
	statesync.ServeGenesis(s.network, s.genesis, s.accounts)
	s.syncer = statesync.NewSyncer(s.syncClient, s.storage, s.genesis.Parameters, s.checkSnapshot, s.logger)
	if err := s.importSnapshotFile(ctx); err != nil {
		return err
	}
	for {
		if err := s.runDriver(ctx); !errors.Is(err, errRebuildEngine) {
			return err
		}
	}
}

// prepareGenesis loads the genesis, once for the process, after downloading it if necessary.
func (s *session) prepareGenesis(ctx context.Context) (err error) {
	if s.genesis != nil {
		return nil
	}
	s.reportStarting(statesync.PhaseGenesis, "loading the genesis")
	err = s.syncClient.EnsureGenesis(ctx, s.config.GenesisDirectory, s.config.GenesisHash, func(err error) {
		s.reportStarting(statesync.PhaseGenesis, fmt.Sprintf("downloading the genesis; the last attempt failed: %v", err))
	})
	if err != nil {
		return fmt.Errorf("download the genesis to %s: %w", s.config.GenesisDirectory, err)
	}
	if s.genesis, s.accounts, err = loadGenesis(s.config.GenesisDirectory, s.config.GenesisHash); err != nil {
		return err
	}
	s.storage.Snapshots.SetSchedule(s.genesis.Parameters)
	limitMemory(s.genesis.AccountCount)
	s.verifier = signature.NewVerifier(s.genesis.Hash, s.accounts)
	s.server.SetGenesis(s.genesis, s.accounts, s.verifier)
	return nil
}

// runDriver builds an engine from the data directory and runs it. It never returns nil.
func (s *session) runDriver(ctx context.Context) error {
	s.reportStarting(phaseRestore, "loading the snapshot and replaying the log")
	startedAt := time.Now()
	d, err := newDriver(ctx, s)
	if err != nil {
		return err
	}
	if err := d.restoreLog(ctx); err != nil {
		return err
	}
	s.publishHead(d.published.getHead())
	s.logger.Info("restored state", "height", d.published.getHead().Height, "duration_ms", time.Since(startedAt).Milliseconds())

	s.currentDriver.Store(d)
	defer s.currentDriver.Store(nil)
	defer s.reportStarting(phaseRestore, "the engine has stopped")
	return cmp.Or(d.run(ctx), ctx.Err())
}
