// Package node runs one validator: it connects the engine to the peer network, the data directory
// and the HTTP API, and owns every goroutine of the process.
//
// Three things have different lifetimes:
//
//	Node     the process: API server, store, genesis, control file, metrics
//	session  one validator key: the peer network and state sync
//	driver   one engine, until a snapshot from peers replaces its state
//
// These three only assemble workers, each of which holds just what it uses.
//
// A decision reaches a client by one path only. The log writer syncs the acceptance and confirms it
// to the engine, the engine executes the block, and the publisher appends it to the history and
// then releases the API's waiters.
package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"reflect"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/chain/archiveset"
	"rowena.example/snownet/internal/node/api"
	"rowena.example/snownet/internal/node/lineage"
	"rowena.example/snownet/internal/node/nodeconfig"
	"rowena.example/snownet/internal/payments/ledger"
	"rowena.example/snownet/internal/payments/sharing"
	"rowena.example/snownet/internal/payments/signature"
	"rowena.example/snownet/internal/platform/clock"
	"rowena.example/snownet/internal/platform/cpuload"
	"rowena.example/snownet/internal/platform/memory"
	"rowena.example/snownet/internal/platform/statefile"
	"rowena.example/snownet/internal/platform/transport"
	"rowena.example/snownet/internal/platform/vfs"
	"rowena.example/snownet/internal/protocol/engine"
	"rowena.example/snownet/internal/storage/store"
)

// shutdownTimeout bounds the wait for pending transfers and the hand-over of roles.
const shutdownTimeout = 3 * time.Second

// These errors end a driver without a failure.
var (
	errStopped       = errors.New("the node was stopped")
	errDrained       = errors.New("the node has left the roster")
	errRebuildEngine = errors.New("the engine must be rebuilt from the data directory")
	errReplaceKey    = errors.New("peers remember votes that the log lacks")
)

// Node is one validator process.
type Node struct {
	config    nodeconfig.Config
	logger    *slog.Logger
	metrics   *metricSet
	startedAt time.Time
	access    *accessControl
	// isAutomaticStart says that config.BootstrapAddresses may be as old as the disk.
	isAutomaticStart bool
	control          atomic.Pointer[nodeconfig.Control]
	role             archiveRole
	// These come from the Environment.
	files        vfs.FileSystem
	stateFiles   vfs.FileSystem
	pid          int
	transport    transport.Host
	bootClock    clock.BootClock
	readCPUTimes func() (cpuload.Times, error)
	adjustStore  func(*store.Options)
	ruleTable    ledger.RuleTable
	// Tests set logSegmentBytes, which replaces the store's default.
	logSegmentBytes int64

	server                        *api.Server
	apiURL                        string
	lookupBudget, statementBudget api.LookupBudget
	archivingErrors               archivingErrors
	peerReleases                  peerReleaseCache
	// stopRequested is closed when a graceful shutdown begins.
	stopRequested <-chan struct{}

	// storage and epochs are set before the first session, and the other three before the first driver.
	storage  *store.Store
	epochs   *lineage.File
	genesis  *chain.Genesis
	accounts chain.Accounts
	// accountsCopy holds accounts.
	accountsCopy *memory.Copy
	verifier     *signature.Verifier
	groupMember  sharing.Member

	instance       atomic.Pointer[chain.InstanceID]
	currentSession atomic.Pointer[session]
	currentDriver  atomic.Pointer[driver]
	health         *healthMonitor
	tracer         blockTracer
	// pendingTransfers passes the transfers without an answer from one driver to the next.
	pendingTransfers []engine.PendingTransfer

	// endFirstCheck closes firstCheckDone, once the process has tried to check release 1's outcomes.
	firstCheckDone <-chan struct{}
	endFirstCheck  func()
}

// New checks config, and reads the credential and the control file.
func New(config nodeconfig.Config, environment Environment, logger *slog.Logger) (*Node, error) {
	if err := config.Validate(); err != nil {
		return nil, err
	}
	access, err := newAccessControl(config)
	if err != nil {
		return nil, err
	}
	n := &Node{config: config, logger: logger, startedAt: time.Now(), access: access, lookupBudget: api.NewLookupBudget(runtime.GOMAXPROCS(0))}
	n.files, n.transport = cmp.Or[vfs.FileSystem](environment.Files, vfs.OS{}), cmp.Or[transport.Host](environment.Transport, transport.OS{})
	n.bootClock, n.isAutomaticStart = environment.BootClock, environment.IsAutomaticStart
	if n.readCPUTimes = environment.ReadCPUTimes; n.readCPUTimes == nil {
		n.readCPUTimes = cpuload.ReadTimes
	}
	n.stateFiles, n.pid = cmp.Or[vfs.FileSystem](environment.StateFiles, vfs.OS{}), cmp.Or(environment.PID, os.Getpid())
	n.adjustStore, n.ruleTable = environment.AdjustStore, environment.RuleTable
	n.statementBudget = api.NewLookupBudget(runtime.GOMAXPROCS(0))
	n.role.set.Store(new(archiveset.Set))
	n.loadUnregisteredRole()
	firstCheckDone := make(chan struct{})
	n.firstCheckDone, n.endFirstCheck = firstCheckDone, sync.OnceFunc(func() { close(firstCheckDone) })
	n.metrics = newMetricSet(n.GetStatus)
	n.files = vfs.CountWrites(n.files, func(size int) { n.metrics.writtenBytes.Add(float64(size)) })
	n.server = api.NewServer(api.Config{Name: config.Name, Verify: config.GetVerification(), ThreadCount: runtime.GOMAXPROCS(0), Backend: n, Access: access.getAPIAccess(), FindValidatorName: n.findValidatorName, ListBlockTraces: n.listBlockTraces, Metrics: n.metrics.newHandler(), Logger: logger})
	n.health = &healthMonitor{bootClock: n.bootClock, dataDirectory: config.DataDirectory, server: n.server, metrics: n.metrics, logger: logger}
	n.health.invalidProposals.load(n.stateFiles, config)
	return n, n.ReloadControl()
}

// controlFile is a Control that tells a missing "archive" from a false one.
type controlFile struct {
	nodeconfig.Control
	Archive *bool `json:"archive"`
	// RetiredArchives is read only to report it.
	RetiredArchives []string `json:"retired_archives"`
}

// ReloadControl reads the control file. After an error the previous instruction stays in force.
func (n *Node) ReloadControl() error {
	var file controlFile
	if n.config.ControlFile != "" {
		var err error
		if file, err = statefile.ReadJSON[controlFile](n.config.ControlFile); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return fmt.Errorf("read control file: %w", err)
		}
	}
	control := file.Control
	control.Archive = file.Archive != nil && *file.Archive
	n.applyRoleSetting(file.Archive)
	if len(file.RetiredArchives) > 0 {
		n.logger.Warn("retired_archives in the control file has no effect; run 'snownet drain NAME' or 'snownet discard'", "names", file.RetiredArchives)
	}
	if previous := n.control.Swap(&control); previous != nil && !reflect.DeepEqual(*previous, control) {
		n.logger.Info("control changed", "partition_side", control.PartitionSide, "drain", control.Drain, "archive", n.isArchive())
	}
	if s := n.currentSession.Load(); s != nil {
		s.applyControl()
	}
	return nil
}

// Run runs the validator. It returns nil after a drain, or after the graceful shutdown that the end
// of ctx begins, and an error if the node cannot go on safely. It may be called once.
func (n *Node) Run(ctx context.Context) error {
	listener, err := n.transport.Listen(n.config.APIAddress)
	if err != nil {
		return fmt.Errorf("cannot bind the API port at %s: %w", n.config.APIAddress, err)
	}
	n.apiURL = n.access.getCredential().FormatAPIURL(n.config.FormatAdvertisedAddress(listener.Addr().String()))
	n.stopRequested = ctx.Done()
	n.health.reportStarting(phaseStarting, "opening the data directory")

	// The API outlives the validator, so that the last decisions reach their clients.
	group, workContext := errgroup.WithContext(context.WithoutCancel(ctx))
	group.Go(func() error { return n.server.Serve(workContext, listener) })
	group.Go(func() error { return n.runValidator(workContext) })
	group.Go(func() error { return n.enforceShutdownTimeout(workContext) })
	group.Go(func() error { return n.followCredential(workContext) })
	group.Go(func() error { return n.serveDiagnostics(workContext) })
	if n.config.PprofAddress != "" {
		group.Go(func() error { return servePprof(workContext, n.config.PprofAddress) })
	}
	err = group.Wait()
	if n.storage != nil {
		n.health.invalidProposals.save()
		// Every acknowledged write is synced already, so a failure here loses nothing.
		if err := n.storage.Close(); err != nil {
			n.logger.Warn("closing the data directory failed", "error", err)
		}
	}
	if n.accountsCopy != nil {
		_ = n.accountsCopy.Close() // Its files are only read.
	}
	n.logDroppedTransfers()
	switch {
	case errors.Is(err, errStopped):
		err = nil
	case errors.Is(err, errDrained):
		err = n.markDrained()
	}
	if err != nil {
		n.logger.Error("node failed", "error", err)
	} else {
		n.logger.Info("node stopped", "height", n.health.getReport().head.Height)
	}
	return err
}

// logDroppedTransfers reports the pending transfers that no peer has taken over.
func (n *Node) logDroppedTransfers() {
	dropped := slices.DeleteFunc(slices.Clone(n.pendingTransfers), func(transfer engine.PendingTransfer) bool { return transfer.IsDelegated })
	if len(dropped) > 0 {
		n.logger.Warn("dropped pending transfers that no peer took over; their clients must resend them",
			"transfer_count", len(dropped), "first_account", dropped[0].From, "first_nonce", dropped[0].Nonce)
	}
}

// enforceShutdownTimeout stops a node whose engine does not finish its shutdown, or is not running.
// An engine that is catching up gets that time only if it has transfers to finish or delegate.
func (n *Node) enforceShutdownTimeout(ctx context.Context) error {
	select {
	case <-ctx.Done():
		return nil
	case <-n.stopRequested:
	}
	if report := n.health.getReport(); report.servesReads || report.engine.PendingTransfers > 0 {
		clock.Sleep(ctx, shutdownTimeout)
	}
	return errStopped
}

// runValidator opens the store and runs one session for each key. It never returns nil.
func (n *Node) runValidator(ctx context.Context) error {
	err := n.health.logWrite.run(ctx, func() error { return n.openStorage(ctx) })
	for err == nil {
		if err = n.runSession(ctx); errors.Is(err, errReplaceKey) {
			n.health.reportOldDisk(n.storage.GetIdentity(), errReplaceKey.Error())
			err = n.health.logWrite.run(ctx, func() error {
				_, err := n.storage.Log.ReplaceIdentity()
				return err
			})
		}
	}
	return err
}

func (n *Node) openStorage(ctx context.Context) (err error) {
	options := store.Options{
		Files: n.files, LogSegmentBytes: n.logSegmentBytes, Archive: n.isArchive(), RetentionBytes: n.config.RetentionBytes,
		MinBackfillHeight: n.config.MinBackfillHeight, MarkDirectory: n.config.MarkDirectory, RequiresCopies: true,
		MarksNewStores: !n.config.IsManaged(), RepairLog: true, ReportDamage: n.health.reportDamage, ReportOldDisk: n.health.reportOldDisk,
	}
	if options.Stores, err = n.config.ReadStoreConfig(); err != nil {
		return err
	}
	if n.adjustStore != nil {
		n.adjustStore(&options)
	}
	if options.MarkDirectory, err = openMarkDirectory(n.files, n.config); err != nil {
		return err
	}
	if report, err := MigrateDataDirectory(ctx, n.files, n.config); err != nil {
		return err
	} else if report != nil {
		n.logger.Info("migrated the data directory", "warnings", report.ListWarnings())
	}
	if err := n.checkLabel(options.MarkDirectory); err != nil {
		return err
	}
	if n.storage, err = store.Open(n.config.DataDirectory, options); err != nil {
		return err
	}
	if err := n.openLineage(options.MarkDirectory); err != nil {
		return err
	}
	return nil
}

func (n *Node) markDrained() error {
	n.logger.Info("left the roster")
	if n.config.ControlFile == "" {
		return nil
	}
	return statefile.Write(n.stateFiles, filepath.Join(filepath.Dir(n.config.ControlFile), nodeconfig.DrainedFileName), nil)
}
