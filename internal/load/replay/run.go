package replay

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/operator/inventory"
	"rowena.example/snownet/internal/operator/ledgerclient"
	"rowena.example/snownet/internal/payments/accountset"
	"rowena.example/snownet/internal/payments/keys"
	"rowena.example/snownet/internal/platform/cleanup"
	"rowena.example/snownet/internal/platform/clock"
)

const (
	// lookahead is how long before its due time a row is planned and signed.
	lookahead = time.Second
	// localStartDelay lets the first rows be signed before time zero. With remote generators the
	// delay is lookahead, so that the first calls carry no more rows than later ones.
	localStartDelay = 300 * time.Millisecond
	planInterval    = 10 * time.Millisecond
	// maxStepsPerPlan bounds the time for which planning delays the handling of answers.
	maxStepsPerPlan = 1 << 14
	// maxUnansweredRepeats bounds the rows in flight while a resumed run collects the answers of its repeated steps.
	maxUnansweredRepeats = 1 << 13
	// interruptedDrainTimeout replaces Options.DrainTimeout after an interruption.
	interruptedDrainTimeout = 2 * time.Second
	refreshInterval         = time.Second
	discoveryInterval       = 15 * time.Second
	progressInterval        = 5 * time.Second
	// maxSendLagMs is the p99 of the send lag above which the generator is reported as the bottleneck.
	maxSendLagMs = 50
)

// run is the state of one call of Run. One goroutine uses it.
type run struct {
	usedForms usedForms
	// currentAccounts has the accounts of an ordered replay at startHeight.
	currentAccounts ledgerclient.AccountTable

	network ledgerclient.Network
	ledger  *ledgerclient.Client
	signer  *keys.Signer
	lease   *ledgerclient.Lease
	rewrite pendingRewrite
	// startHeight is the accepted height before the load's accounts were read.
	startHeight uint64
	// start is set for a trace, and so are customerAccounts.
	start            replayStart
	customerAccounts accountset.Set
	// manifest is nil for a generated load, and generatedAccounts is empty for a trace.
	manifest          *manifest
	generatedAccounts accountset.Set
	// isRecordedAsUnfinished says that recordUnfinished has told the agents.
	isRecordedAsUnfinished bool

	options Options
	load    load
	tracker *tracker
	// targets are the links that were responsive at the last planning.
	links, targets []*link
	endpoints      []client.Endpoint
	overload       *overloadMonitor
	warnings       []string

	pullStep func() (step, error, bool)
	// nextStep has been pulled from the load, and is not due for planning yet.
	nextStep                   *step
	linkIndex, reassignedCount int
	// scheduleShift is added to the load's times, so that a resumed schedule continues right after its repeated steps.
	scheduleShift time.Duration
	// loadErr is the error that ended the schedule.
	loadErr error
	// hasScheduleEnded is set once no more rows will be planned, which was at scheduleEnd.
	hasScheduleEnded bool
	scheduleEnd      time.Duration
	// lastSendAt is the latest scheduled time of a row that the gate has released.
	lastSendAt time.Duration
	// wasCutShort is set if the schedule ended before the load did.
	wasCutShort bool
	// wasBlocked is set once MaxUnanswered has delayed a row.
	wasBlocked      bool
	isChainReplaced atomic.Bool
}

// sendLoad runs the schedule, waits for the answers and closes the generators.
func (r *run) sendLoad(ctx context.Context) (*Summary, error) {
	// Adding to time.Now keeps its monotonic reading.
	now, delay := time.Now(), localStartDelay
	if !r.options.StartAt.IsZero() {
		delay = r.options.StartAt.Sub(now)
	} else if r.links[0].host != inventory.LocalHost {
		delay = lookahead
	}
	r.tracker.timeZero = now.Add(delay)
	if r.options.ReportStart != nil {
		r.options.ReportStart(r.tracker.timeZero)
	}
	length := "for " + r.load.getDuration().Round(time.Millisecond).String()
	if r.load.getDuration() == MaxDuration {
		length = "continuously"
	}
	r.options.ReportProgress("sending %s to %d nodes, starting in %s", length, len(r.endpoints), delay.Round(time.Millisecond))
	var stopPulling func()
	r.pullStep, stopPulling = iter.Pull2(r.load.listSteps())
	defer stopPulling()

	defer cleanup.Begin(ctx)()
	linkCtx, closeLinks := context.WithCancel(context.WithoutCancel(ctx))
	deliveries := make(chan delivery, len(r.links))
	var links sync.WaitGroup
	for _, active := range r.links {
		links.Go(func() { active.runExchanges(linkCtx, r.signer, r.tracker.timeZero, deliveries) })
	}
	var monitors sync.WaitGroup
	defer monitors.Wait()
	monitors.Go(func() { r.overload.sampleNetwork(linkCtx, r.ledger) })
	monitors.Go(func() {
		for clock.Sleep(linkCtx, discoveryInterval) {
			_ = r.ledger.DiscoverNodes(linkCtx) // After a failure, the nodes of the last call stay.
		}
	})
	monitors.Go(func() {
		// A recovery counts the answered blocks that it drops from this record. recordPending reports a failure to write it.
		for clock.Sleep(linkCtx, refreshInterval) {
			_ = r.ledger.SavePosition(linkCtx)
		}
	})
	newCustomers := make(chan error, 1)
	if r.tracker.isGenerated {
		monitors.Go(func() { newCustomers <- r.watchCustomerAccounts(linkCtx) })
	}
	go func() {
		links.Wait()
		close(deliveries)
	}()
	r.followSchedule(ctx, deliveries, newCustomers)
	closeLinks()
	if r.rewrite.prepared != nil {
		r.abortOnError(r.finishRewrite(<-r.rewrite.prepared))
	}
	r.tracker.gate = nil
	for delivered := range deliveries {
		r.tracker.endJobs(delivered)
	}
	if !errors.Is(r.loadErr, ledgerclient.ErrNetworkDeleted) {
		r.loadErr = errors.Join(r.loadErr, r.recordPending(ctx))
	}
	r.tracker.endUnanswered()
	r.resolveSuspicions(ctx)
	for !r.hasScheduleEnded && ctx.Err() == nil && r.tracker.writeErr == nil && r.peekStep() { // The network never made room for these rows.
		r.tracker.addStep(*r.nextStep, func(*trackedRow) {})
		r.tracker.endUnanswered()
		r.nextStep = nil
	}
	r.tracker.withheldRowCount = 0
	r.tracker.writeEndedRows()
	if r.tracker.flushRows(); r.tracker.writeErr != nil {
		r.loadErr = errors.Join(r.loadErr, fmt.Errorf("--results: %w", r.tracker.writeErr))
	}
	summary := r.buildSummary(ctx)
	r.recordFinished(ctx, summary)
	return summary, r.loadErr
}

// watchCustomerAccounts returns an error once an import has given a customer one of r.generatedAccounts, and nil when ctx ends.
func (r *run) watchCustomerAccounts(ctx context.Context) error {
	for clock.Sleep(ctx, refreshInterval) {
		// After a failure, the next exchange tells.
		if named, _ := r.ledger.ExchangeCustomerAccounts(ctx, nil); named.Overlaps(r.generatedAccounts) {
			return errors.New("an import has given accounts of this generated load to named customers; start it again, and it leaves them out")
		}
	}
	return nil
}

func (r *run) getElapsed() time.Duration { return time.Since(r.tracker.timeZero) }

// followSchedule plans rows and applies outcomes until the run is over.
func (r *run) followSchedule(ctx context.Context, deliveries <-chan delivery, newCustomers <-chan error) {
	planTicker, refreshTicker, progressTicker := time.NewTicker(planInterval), time.NewTicker(refreshInterval), time.NewTicker(progressInterval)
	defer planTicker.Stop()
	defer refreshTicker.Stop()
	defer progressTicker.Stop()
	interrupted, stopped := ctx.Done(), r.options.Stop
	for r.planRows(); !r.isOver(); {
		select {
		case delivered := <-deliveries:
			if r.tracker.endJobs(delivered); delivered.lostLink != nil {
				r.reassignRows(delivered.lostLink)
			}
			if r.abortOnError(r.checkChain()) {
				return
			}
		case <-planTicker.C:
			r.planRows()
		case <-refreshTicker.C:
			if r.abortOnError(r.ledger.CheckNetworkExists()) {
				return // No further answer can come, and a new network may take over the addresses.
			}
			r.refreshEndpoints(ctx)
			if r.isRewriteDue() {
				r.startRewrite(ctx)
			}
			if r.tracker.flushRows(); r.tracker.writeErr != nil {
				r.cutScheduleShort()
			}
		case err := <-r.rewrite.prepared:
			r.abortOnError(r.finishRewrite(err))
		case err := <-newCustomers:
			r.abortOnError(err)
		case <-progressTicker.C:
			r.reportProgress()
		case <-stopped:
			stopped = nil
			r.cutScheduleShort()
		case <-interrupted:
			interrupted, r.options.DrainTimeout = nil, min(r.options.DrainTimeout, interruptedDrainTimeout)
			r.tracker.gate = nil
			r.cutScheduleShort()
		}
	}
}

// isOver reports whether every row is answered, or the drain timeout has expired. While rows wait
// for MaxUnanswered, that timeout runs from the load's scheduled end or from the last answer.
func (r *run) isOver() bool {
	if r.hasScheduleEnded {
		return r.tracker.unanswered.count == 0 || r.getElapsed() > max(r.scheduleEnd, r.tracker.lastDueAt, r.lastSendAt)+r.options.DrainTimeout
	}
	return r.tracker.unanswered.count >= r.getUnansweredLimit() && r.getElapsed() > max(r.load.getDuration()+r.scheduleShift, r.tracker.lastAnswerAt)+r.options.DrainTimeout
}

// refreshEndpoints passes added and drained nodes to the generators. If the network's directory
// cannot be read, they keep the nodes that they have.
func (r *run) refreshEndpoints(ctx context.Context) {
	if endpoints, err := r.ledger.ListEndpoints(ctx); err == nil && !slices.Equal(endpoints, r.endpoints) {
		r.endpoints = endpoints
		for _, active := range r.links {
			active.setEndpoints(endpoints)
		}
	}
}

func (r *run) reportProgress() {
	var unansweredCount, servingCount int
	for _, active := range r.links {
		stats, err := active.getState()
		if err != nil {
			r.options.ReportProgress("%v", err)
		}
		unansweredCount, servingCount = unansweredCount+stats.Outstanding, max(servingCount, stats.Serving)
	}
	r.options.ReportProgress("%4.0f s: %d accepted, %d rejected, %d in flight, p99 of answered %s, %d of %d nodes serving%s",
		r.getElapsed().Seconds(), r.tracker.summary.Accepted, r.tracker.summary.Rejected, unansweredCount,
		formatPercentile(r.tracker.freeLatencies.summarize().P99), servingCount, len(r.endpoints), r.overload.formatLatest())
}

func (r *run) buildSummary(ctx context.Context) *Summary {
	scheduleDuration := r.load.getDuration() + r.scheduleShift
	if r.wasCutShort {
		scheduleDuration = r.tracker.lastDueAt
	}
	summary := r.tracker.buildSummary(scheduleDuration)
	summary.Seed, summary.StartUnixMs = r.options.Seed, r.tracker.timeZero.UnixMilli()
	summary.ManifestPath = cmp.Or(r.options.ResumePath, r.options.ManifestPath)
	summary.MaxP99Ms = r.options.MaxP99.Seconds() * 1000
	if cause := cmp.Or(context.Cause(ctx), r.loadErr); cause != nil {
		summary.Interruption = cause.Error()
	}
	for _, active := range r.links {
		stats, err := active.getState()
		summary.Throttled += stats.Throttled
		summary.Failovers += stats.Failovers
		summary.Resent += stats.Resent
		summary.Rechecks.add(active.rechecks)
		if active.site != "" {
			summary.Generators = append(summary.Generators, active.site+"/"+active.host)
		}
		if err != nil {
			r.addWarning("%v", err)
		} else if active.lostCount > 0 {
			r.addWarning("load generator on %s: %v; new sessions opened: %d", active.host, errGeneratorLost, active.lostCount)
		}
	}
	if summary.Rechecks.Different > 0 {
		summary.ViolationCount, summary.Violations = summary.ViolationCount+summary.Rechecks.Different, append(summary.Violations, summary.Rechecks.FirstDifference)
	}
	if summary.Bottleneck, summary.OverloadedSeconds = r.overload.summarize(); summary.Bottleneck != "" {
		r.addWarning("the network was overloaded for about %d s; the bottleneck was %s", summary.OverloadedSeconds, summary.Bottleneck)
	}
	if r.reassignedCount > 0 {
		r.addWarning("%d transfers were moved away from a load generator that stopped responding; the delay is in their latency", r.reassignedCount)
	}
	if lag := *summary.SendLagMs.P99; r.wasBlocked {
		r.addWarning("the network fell %d transfers behind, so later ones were sent late; their latency still runs from the scheduled time (see --max-unanswered)", r.options.MaxUnanswered)
	} else if summary.GeneratorBottleneck = lag > maxSendLagMs; summary.GeneratorBottleneck {
		r.addWarning("the load generator, not the network, was a bottleneck: 1%% of transfers were sent over %.0f ms late; lower --rate, or check the CPU of its host", lag)
	}
	if generated, isGenerated := r.load.(*generatedLoad); isGenerated && generated.substitutionCount > 0 {
		r.addWarning("%d overdrafts were replaced by nonce conflicts, because no funded account was idle; use more accounts",
			generated.substitutionCount)
	}
	if !r.options.Ordered || r.ledger.HasSeenOwnRules() { // Nothing promises or predicts those outcomes.
		summary.unexpectedCount = 0
	}
	if summary.Reordered > 0 && !r.options.Ordered {
		r.addWarning("%d payments were rejected only because they overtook the rows that fund them; pass --ordered to hold such rows", summary.Reordered)
	}
	summary.Warnings = r.warnings
	return summary
}

func (r *run) addWarning(format string, arguments ...any) {
	r.warnings = append(r.warnings, fmt.Sprintf(format, arguments...))
}
