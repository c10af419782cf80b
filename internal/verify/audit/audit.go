package audit

import (
	"context"
	"errors"
	"fmt"
	"math"
	"net/http"
	"slices"
	"sync/atomic"
	"time"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/load/customers"
	"rowena.example/snownet/internal/load/results"
	"rowena.example/snownet/internal/operator/apply"
	"rowena.example/snownet/internal/operator/events"
	"rowena.example/snownet/internal/operator/inventory"
	"rowena.example/snownet/internal/operator/ledgerclient"
	"rowena.example/snownet/internal/operator/observe"
	"rowena.example/snownet/internal/payments/keys"
	"rowena.example/snownet/internal/platform/cleanup"
	"rowena.example/snownet/internal/platform/credential"
	"rowena.example/snownet/internal/verify/finding"
)

// Options selects the evidence of an audit. The zero value compares and replays the chains.
type Options struct {
	// ResultsFile is a file that a replay wrote. With Follow it is read after Stop is closed.
	ResultsFile string
	// ReplayAll replays every stored block. It gains exact outcomes for the middle of a long chain,
	// and is off because it takes time in proportion to the chain. See journal/history-checker.md.
	ReplayAll bool
	// Fees specifies the ledgers of the rule versions that this program lacks.
	Fees FeeTable

	// Follow polls every node until Stop is closed. Run then makes its last checks and returns.
	Follow bool
	Stop   <-chan struct{}
	// ProbeRate is the number of transfers of amount 0 that Follow sends a second, up to MaxProbeRate.
	ProbeRate float64
	// StallsFromUnixMs makes P4 ignore the stalls that ended earlier, such as those in the log of a copied network.
	StallsFromUnixMs int64
}

// network is the part of a network's directory and hosts that an audit reads.
type network interface {
	ListNodes() ([]inventory.Node, error)
	GetInventory(ctx context.Context) (inventory.Inventory, error)
	GetGenesis() (*chain.Genesis, error)
	GetConnector() credential.Connector
	GetOpeningBalances() ([]uint64, error)
	GetAccountSeed() (keys.Seed, error)
	GetProbeAccount(ctx context.Context) (uint32, error)
	GetAnnouncedEpoch() (uint32, error)
	ReadEvents() (events.Timeline, error)
	ReadStoredHead(ctx context.Context, node inventory.Node) (observe.StoredHead, error)
}

// auditor holds the state of one audit. One goroutine owns the reference chain and the list of nodes.
// Pollers and probes use only the nodes' views, the spools, the findings and the atomic fields.
type auditor struct {
	network    network
	options    Options
	genesis    *chain.Genesis
	findings   *findings
	httpClient *http.Client

	// The limits that tests lower.
	optionalTransferLimit, indexedDecisionLimit uint64
	comparisonTimeout                           time.Duration

	reference         *referenceChain
	requiredHeight    uint64
	announcedEpoch    uint32
	lastDownloadError error
	lastProgressTime  time.Time

	nodes atomic.Pointer[[]*auditedNode]
	// unmanagedNodes are the roster members that ListNodes omits.
	unmanagedNodes []inventory.Node
	// linkFaultNodes are the nodes whose host reports a partition or a slow link.
	linkFaultNodes []string
	// emptyNodes are stopped, and their hosts last reported an empty data directory.
	emptyNodes []string
	// linkHealthTimes has the span of each query in which a node's host reported no fault of one kind.
	linkHealthTimes map[linkFaultKey][]interval
	// disputedHeights holds each height at which a node was stalled at a block that it finds invalid.
	disputedHeights map[uint64]bool
	// departedCount is the number of nodes that were compared and have since left the network.
	departedCount int
	// activeAccount is a recent sender, whose balance is the one that polls read.
	activeAccount atomic.Uint32
	// retryingCount is the number of pollers whose node serves no reads.
	retryingCount atomic.Int64

	observations spool[observation]
	outages      spool[outage]
	probes       spool[results.Row]
	// followUnixMs is when polling began, and finishUnixMs when the last answer had been recorded.
	followUnixMs, finishUnixMs int64
}

// Run audits network, and reports progress through network.ReportProgress. Violations and missing
// evidence are in the Report. An error means that the audit itself failed, or that ctx ended.
func Run(ctx context.Context, network *apply.Executor, options Options) (*Report, error) {
	auditor, err := newAuditor(clusterNetwork{network, events.NewFollower(network.GetEventLog())}, options, network.ReportProgress)
	if err != nil {
		return nil, err
	}
	return auditor.runChecks(ctx)
}

func newAuditor(network network, options Options, reportProgress func(string, ...any)) (*auditor, error) {
	if !(options.ProbeRate >= 0 && options.ProbeRate <= MaxProbeRate) {
		return nil, fmt.Errorf("probe rate %g must be 0 to %d", options.ProbeRate, MaxProbeRate)
	}
	genesis, err := network.GetGenesis()
	if err != nil {
		return nil, err
	}
	balances, err := network.GetOpeningBalances()
	if err != nil {
		return nil, err
	}
	announcedEpoch, err := network.GetAnnouncedEpoch()
	if err != nil {
		return nil, err
	}
	if err := options.Fees.CheckAccounts(genesis.AccountCount); err != nil {
		return nil, err
	}
	findings := &findings{reportProgress: reportProgress}
	return &auditor{
		network: network, options: options, genesis: genesis, findings: findings, announcedEpoch: announcedEpoch,
		httpClient:            inventory.NewHTTPClient(network.GetConnector(), idleConnectionCount),
		optionalTransferLimit: maxOptionalTransfers, indexedDecisionLimit: maxIndexedDecisions, comparisonTimeout: comparisonTimeout,
		reference: newReferenceChain(genesis, balances, options.Fees, findings), lastProgressTime: time.Now(),
		linkHealthTimes: map[linkFaultKey][]interval{}, disputedHeights: map[uint64]bool{},
	}, nil
}

func (a *auditor) runChecks(ctx context.Context) (*Report, error) {
	defer a.releaseResources()
	log, logError := readAnswerLog(a.options.ResultsFile, a.genesis.Hash, &a.probes, a.reportThrottledProgress)
	defer func() { log.rows.closeFile() }()
	if a.options.Follow { // The checks run after Stop is closed.
		defer cleanup.Begin(ctx)()
	}
	if err := errors.Join(a.findUnmanagedNodes(ctx), a.pollAllNodes(ctx)); err != nil {
		return nil, err
	}
	a.setRequiredHeight(log.lowestHeight)
	a.reference.keepsDecisions = a.options.Follow || a.options.ResultsFile != ""
	if a.options.Follow {
		if err := errors.Join(a.followNetwork(ctx), a.findUnmanagedNodes(ctx)); err != nil {
			return nil, err
		}
		log.rows.closeFile()
		log, logError = readAnswerLog(a.options.ResultsFile, a.genesis.Hash, &a.probes, a.reportThrottledProgress)
	}
	if logError != nil {
		a.findings.recordMissingEvidence(checkResultsFile, finding.Location{}, "%v", logError)
	}
	a.finishUnixMs = time.Now().UnixMilli()
	a.compareNodes(ctx)
	a.readRoster(ctx)
	if err := a.compareAllChains(ctx); err != nil {
		return nil, err
	}
	a.checkAccountTables(ctx)
	a.checkStoredBlocks(ctx)
	coverage := a.summarizeAgreement()
	var err error
	if coverage.AnswerCount, err = a.checkDurability(ctx, log); err != nil {
		return nil, err
	}
	if err := a.checkHistory(); err != nil {
		return nil, err
	}
	if err := a.checkTimedPromises(ctx, log, &coverage); err != nil {
		return nil, err
	}
	if err := context.Cause(ctx); err != nil {
		return nil, err
	}
	return a.findings.buildReport(coverage), nil
}

// checkTimedPromises checks the recoveries, P3, P4 and P5, which relate answers to faults, and completes coverage.
// It runs last, because a command writes its event only after the fault has taken effect.
func (a *auditor) checkTimedPromises(ctx context.Context, log *answerLog, coverage *Coverage) error {
	timeline, err := a.network.ReadEvents()
	if err != nil {
		return err
	}
	loadBeginUnixMs, err := a.findLoadBegin(log)
	if err != nil {
		return err
	}
	a.checkRecoveries(timeline, loadBeginUnixMs)
	views := a.getViews()
	if timeline, err = a.addUnloggedRepairs(a.completeTimeline(timeline, views), log); err != nil {
		return err
	}
	stalls, roster := listStalls(timeline, a.reference.roster)
	stalls = slices.DeleteFunc(stalls, func(listed *stall) bool { return listed.endUnixMs < a.options.StallsFromUnixMs })
	disputedSpans, err := a.listDisputedSpans(ctx, timeline, log)
	if err != nil {
		return err
	}
	availability, err := a.buildAvailabilityBounds(timeline, roster, log)
	if err != nil {
		return err
	}
	latencyCheck := &latencyCheck{findings: a.findings, log: log, availability: availability, disputedSpans: disputedSpans, backlog: backlog{}}
	partitionCheck := newPartitionCheck(timeline, stalls, a.genesis.Parameters.Depth, a.findings)
	for _, name := range a.linkFaultNodes { // The log lacks another operator's faults.
		partitionCheck.linkFaultEnds[name] = math.MaxInt64
	}
	freshnessCheck := newFreshnessCheck(timeline, views, a.findings)
	err = log.scanAnswers(func(answer answer) {
		latencyCheck.checkAnswer(answer)
		partitionCheck.recordAnswer(answer)
		if answer.isFinal() && answer.AnsweredUnixMilli != 0 {
			freshnessCheck.recordAcknowledgement(answer.AnsweredUnixMilli+answer.getClockMargin(), answer.Height)
		}
	})
	if err != nil {
		return err
	}
	err = a.observations.scanValues(func(observed observation) {
		partitionCheck.recordHeight(observed.Node, observed.AnsweredUnixMs+1, observed.Height)
		if observed.IsRead {
			freshnessCheck.recordAcknowledgement(observed.AnsweredUnixMs, observed.Height)
		}
	})
	if err != nil {
		return err
	}
	coverage.Latency = latencyCheck.recordSummary()
	partitionCheck.recordUncertainPartitions(timeline, a.options.StallsFromUnixMs)
	partitionCheck.checkStalls(views, availability.certain, loadBeginUnixMs)
	coverage.ReadCount, err = freshnessCheck.checkReads(&a.observations, a.followUnixMs)
	return err
}

// findLoadBegin returns the earlier of the first send in log and the start of following, or 0 without either.
func (a *auditor) findLoadBegin(log *answerLog) (unixMs int64, err error) {
	unixMs = a.followUnixMs
	err = log.scanAnswers(func(answer answer) {
		if answer.SentUnixMilli != 0 && (unixMs == 0 || answer.SentUnixMilli < unixMs) {
			unixMs = answer.SentUnixMilli
		}
	})
	return unixMs, err
}

func (a *auditor) releaseResources() {
	a.httpClient.CloseIdleConnections()
	a.reference.decisions.closeFile()
	a.observations.closeFile()
	a.outages.closeFile()
	a.probes.closeFile()
}

// clusterNetwork is the network of a real directory.
type clusterNetwork struct {
	*apply.Executor
	follower *events.Follower
}

func (n clusterNetwork) ReadEvents() (events.Timeline, error) { return n.follower.ReadAll() }

// GetAnnouncedEpoch also counts an epoch that the directory knows only from earlier answers.
func (n clusterNetwork) GetAnnouncedEpoch() (uint32, error) {
	ledger, err := ledgerclient.New(n.Executor)
	if err != nil {
		return 0, err
	}
	return ledger.ReadMinEpoch()
}

// GetProbeAccount returns the highest account that belongs to no client or customer.
func (n clusterNetwork) GetProbeAccount(ctx context.Context) (uint32, error) {
	ledger, err := ledgerclient.New(n.Executor)
	if err != nil {
		return 0, err
	}
	named, err := customers.ReadAccounts(n.GetDirectory())
	if err != nil {
		return 0, err
	}
	blocks, err := ledger.ListAccountBlocks(ctx, named)
	if err != nil {
		return 0, err
	} else if len(blocks[0]) == 0 {
		return 0, errors.New("probes need an account that belongs to no client or named customer: pass --probe-rate 0")
	}
	return uint32(blocks[len(blocks)-1].GetEnd() - 1), nil
}
