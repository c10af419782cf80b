package scenario

import (
	"cmp"
	"context"
	"errors"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/load/replay"
	"rowena.example/snownet/internal/load/trace"
	"rowena.example/snownet/internal/operator/apply"
	"rowena.example/snownet/internal/operator/events"
	"rowena.example/snownet/internal/operator/host"
	"rowena.example/snownet/internal/payments/accountset"
	"rowena.example/snownet/internal/platform/cleanup"
	"rowena.example/snownet/internal/platform/clock"
	"rowena.example/snownet/internal/platform/statefile"
	"rowena.example/snownet/internal/verify/audit"
	"rowena.example/snownet/internal/verify/conformance"
	"rowena.example/snownet/internal/verify/finding"
	"rowena.example/snownet/internal/verify/report"
)

const (
	// ResultsFileName, in the output directory, receives every transfer's answer.
	ResultsFileName = "results.csv"

	// postFailureDuration is how long the load continues after a step has failed, so that the report
	// shows whether the network carries on.
	postFailureDuration = 5 * time.Second
	// recoveryTimeout is the wait for the nodes to serve after the load has ended. After a failed step
	// or with pending transfers the verdict is certain, and failedRecoveryTimeout applies.
	recoveryTimeout       = time.Minute
	failedRecoveryTimeout = 5 * time.Second
	// interruptedAuditTimeout bounds the audit's last checks after an interrupt.
	interruptedAuditTimeout = 10 * time.Second
	// maxDrawnSeed keeps a drawn seed short, and exact in every JSON parser.
	maxDrawnSeed = 1 << 40
)

// Options configure Run.
type Options struct {
	// OutputDirectory receives the reports. It must not hold an earlier run.
	OutputDirectory string
	// NetworkDirectory must not hold a network. The default is a subdirectory of OutputDirectory.
	NetworkDirectory string
	// KeepsFailedNetwork leaves the network running unless the run passes, or is only interrupted.
	KeepsFailedNetwork bool
	// CommandWords, followed by the seed, are the command that repeats the run.
	CommandWords []string
	// Origin is recorded with the events.
	Origin events.Origin
	// ReportProgress receives lines of text, from several goroutines.
	ReportProgress func(format string, arguments ...any)
}

// rehearsal is the state of one call of Run.
type rehearsal struct {
	Scenario
	network            *apply.Executor
	outputDirectory    string
	startedAt, endedAt time.Time
	commandWords       []string
	// keptDirectory is set if the network is left running.
	keptDirectory string
	// interruptedAt is when interruptErr arose.
	interruptedAt time.Time
	// parameters is nil until the network has been created.
	parameters *chain.Parameters
	// conformanceAccounts is empty for a saved network, which lends spare accounts instead.
	conformanceAccounts accountset.Set
	// inputHashes identifies the trace and the saved network, by their keys in the file.
	inputHashes map[string]string
	savedState  string
	// binaryHashes identifies each release of a one-machine network.
	binaryHashes map[string]chain.Hash

	// timeZero is when the load's schedule begins. The fields below it are unset until then.
	timeZero    time.Time
	monitor     *monitor
	stepResults []stepResult
	summary     *replay.Summary
	auditReport *audit.Report
	events      events.Timeline
	// conformance is nil if the scenario turns those checks off.
	conformance *conformanceRunner
	// comparisons maps the index of each finished compare step to its *canary.Comparison.
	comparisons sync.Map
	// slowestRowNote is the cause of the highest latency, if a latency check has a problem.
	slowestRowNote string
	// logs has the log of each of loggedNodes, which begins with the most telling.
	loggedNodes []string
	logs        map[string][]logRecord
	logSearch   logSearch
	// deletedLogs has what keepDeletedLogs kept of the nodes that churn has deleted. failedLogCount of those show a failure.
	deletedLogs      map[string][]logRecord
	failedLogCount   int
	deletedLogsMutex sync.Mutex

	startErr, loadErr, auditErr, interruptErr, cleanupErr error
}

// Run rehearses scenario, deletes its network and writes the reports. Canceling ctx ends the
// rehearsal early, as a failure. An error means that nothing was started, or, together with a
// result, that the reports could not be written.
func Run(ctx context.Context, scenario *Scenario, options Options) (*report.Run, error) {
	directory := cmp.Or(options.NetworkDirectory, filepath.Join(options.OutputDirectory, "network"))
	if err := checkUnused(options.OutputDirectory, directory); err != nil {
		return nil, err
	}
	inputHashes, err := checkTrace(ctx, scenario, options.ReportProgress)
	if err != nil {
		return nil, err
	}
	if err := checkBackup(ctx, scenario); err != nil {
		return nil, err
	}
	network, err := apply.NewExecutor(directory)
	if err != nil {
		return nil, err
	}
	if err := os.MkdirAll(options.OutputDirectory, 0o755); err != nil {
		return nil, err
	}
	isNewDirectory := !statefile.Exists(directory)
	unlock, err := lockDirectories(options.OutputDirectory, directory)
	defer unlock()
	if err != nil {
		return nil, err
	}
	network.ReportProgress, network.Origin = options.ReportProgress, options.Origin
	r := &rehearsal{Scenario: *scenario, network: network, outputDirectory: options.OutputDirectory, inputHashes: inputHashes, commandWords: options.CommandWords, startedAt: time.Now()}
	r.Seed, r.deletedLogs = cmp.Or(r.Seed, 1+rand.Uint64N(maxDrawnSeed)), map[string][]logRecord{}
	if network.Origin.Seed = &r.Seed; !r.SkipsConformance {
		r.conformance = &conformanceRunner{}
	}
	r.useNetwork(ctx, isNewDirectory, options.KeepsFailedNetwork)
	run := r.buildRun()
	return run, errors.Join(r.saveLogs(run), run.WriteFiles(options.OutputDirectory))
}

// checkTrace validates the scenario's trace, if it has one, and returns the first of rehearsal.inputHashes.
func checkTrace(ctx context.Context, scenario *Scenario, reportProgress func(string, ...any)) (map[string]string, error) {
	path, accountCount := scenario.Load.TracePath, scenario.Network.GetAccountCount()
	if path == "" {
		return map[string]string{}, nil
	}
	if scenario.hasExistingGenesis() {
		accountCount = math.MaxUint32 // The replay checks the trace against the saved accounts.
	}
	if _, err := trace.Open(ctx, path, accountCount, reportProgress); err != nil {
		return nil, err
	}
	hash, err := host.HashFile(path)
	return map[string]string{"load.trace": hash.String()}, err
}

// useNetwork covers the network's whole life.
func (r *rehearsal) useNetwork(ctx context.Context, isNewDirectory, keepsFailedNetwork bool) {
	defer cleanup.Begin(ctx)()
	defer func() {
		if r.keptDirectory == "" {
			r.cleanupErr = r.deleteNetwork(context.WithoutCancel(ctx), isNewDirectory)
		}
	}()
	interruptTimes := make(chan time.Time, 1)
	defer context.AfterFunc(ctx, func() { interruptTimes <- time.Now() })()
	if r.startErr = r.startNetwork(ctx); r.startErr == nil {
		r.runAudited(ctx)
	}
	if r.interruptErr, r.endedAt = context.Cause(ctx), time.Now(); r.interruptErr != nil {
		r.interruptedAt = <-interruptTimes
	}
	r.explainSlowestRow(ctx)
	r.readLogs(context.WithoutCancel(ctx))
	if keepsFailedNetwork && r.parameters != nil {
		if run := r.buildRun(); run.Verdict != finding.Pass && !run.IsOnlyInterrupted() {
			r.keptDirectory = r.network.GetDirectory()
		}
	}
}

// runAudited runs the load and the timeline while an audit follows the network.
func (r *rehearsal) runAudited(ctx context.Context) {
	auditCtx, cancelAudit := context.WithCancelCause(context.WithoutCancel(ctx))
	defer cancelAudit(nil)
	stopFollowing, auditEnd := make(chan struct{}), make(chan struct{})
	go func() {
		defer close(auditEnd)
		r.auditReport, r.auditErr = audit.Run(auditCtx, r.network, audit.Options{
			ResultsFile: r.getResultsPath(), Fees: r.Fees, Follow: true, Stop: stopFollowing, ProbeRate: audit.DefaultProbeRate, StallsFromUnixMs: r.startedAt.UnixMilli(),
		})
	}()
	finishFollowing := r.followEvents()
	r.runLoaded(ctx)
	r.network.ReportProgress("checking the chains and the answers")
	close(stopFollowing)
	select {
	case <-auditEnd:
	case <-ctx.Done():
		defer time.AfterFunc(interruptedAuditTimeout, func() { cancelAudit(context.Cause(ctx)) }).Stop()
		<-auditEnd
	}
	if r.monitor != nil {
		r.monitor.takeSample(ctx, r.network)
	}
	var err error
	r.events, err = finishFollowing()
	r.auditErr = errors.Join(r.auditErr, err)
}

// followEvents reads the event log before it drops old segments, until finish is called.
func (r *rehearsal) followEvents() (finish func() (events.Timeline, error)) {
	follower := events.NewFollower(r.network.GetEventLog())
	ctx, cancel := context.WithCancel(context.Background())
	var reader sync.WaitGroup
	reader.Go(func() {
		for clock.Sleep(ctx, minSampleInterval) {
			_, _ = follower.ReadAll() // The next call repeats a failed read.
		}
	})
	return func() (events.Timeline, error) {
		cancel()
		reader.Wait()
		return follower.ReadAll()
	}
}

func (r *rehearsal) getResultsPath() string { return filepath.Join(r.outputDirectory, ResultsFileName) }

// runLoaded runs the timeline under the load, and waits for the answers and for the nodes to recover.
func (r *rehearsal) runLoaded(ctx context.Context) {
	timelineCtx, cancelTimeline := context.WithCancelCause(ctx)
	defer cancelTimeline(nil)
	load := r.Load
	if load.Duration = 0; load.TracePath == "" { // A trace has its own length.
		load.Duration = replay.MaxDuration
	}
	started, stopLoad, loadEnd := make(chan time.Time, 1), make(chan struct{}), make(chan struct{})
	load.Seed, load.ResultsPath, load.Stop, load.ReportProgress = r.Seed, r.getResultsPath(), stopLoad, r.network.ReportProgress
	load.ReportStart = func(timeZero time.Time) { started <- timeZero }
	go func() {
		defer close(loadEnd)
		defer close(started)
		if r.summary, r.loadErr = replay.Run(ctx, r.network, load); r.loadErr != nil {
			cancelTimeline(errors.New("the load failed"))
		}
	}()
	if r.timeZero = <-started; r.timeZero.IsZero() {
		<-loadEnd
		return
	}
	r.monitor = newMonitor(r.timeZero)
	monitorCtx, stopMonitor := context.WithCancel(ctx)
	var sampler sync.WaitGroup
	sampler.Go(func() { r.monitor.sampleUntilDone(monitorCtx, r.network) })
	if r.conformance != nil {
		r.conformance.stopTimeline = cancelTimeline
		sampler.Go(func() {
			r.conformance.runUntilDone(monitorCtx, r.network, r.conformanceAccounts, r.monitor.listLatestStatuses)
		})
	}

	r.stepResults = r.runTimeline(timelineCtx)
	if slices.ContainsFunc(r.stepResults, func(result stepResult) bool { return result.err != nil }) {
		clock.Sleep(timelineCtx, postFailureDuration)
		close(stopLoad)
	} else if load.TracePath == "" {
		clock.Sleep(timelineCtx, time.Until(r.timeZero.Add(r.Load.Duration)))
		close(stopLoad)
	}
	<-loadEnd
	for _, node := range conformance.SelectByRelease(r.monitor.listLatestStatuses()) {
		if node.IsServing() {
			r.conformance.waitForRelease(ctx, node.Release)
		}
	}
	stopMonitor()
	sampler.Wait()
	r.waitForRecovery(ctx)
	if r.getRecoveryTimeout() == recoveryTimeout {
		r.waitForBackfill(ctx, func() { r.monitor.takeSample(ctx, r.network) })
	}
}

func (r *rehearsal) getRecoveryTimeout() time.Duration {
	if !r.hasFinishedTimeline() || r.summary == nil || r.summary.Pending > 0 {
		return failedRecoveryTimeout
	}
	return recoveryTimeout
}

// waitForRecovery samples until every running node serves, unless the timeline left no quorum.
func (r *rehearsal) waitForRecovery(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, r.getRecoveryTimeout())
	defer cancel()
	for r.monitor.takeSample(ctx, r.network); ctx.Err() == nil && r.monitor.latest.Load() != nil; r.monitor.takeSample(ctx, r.network) {
		unrecovered, isExcused := r.findUnrecovered()
		if unrecovered = append(unrecovered, r.monitor.listDegradedStartingNodes()...); len(unrecovered) == 0 || isExcused {
			return
		}
		r.network.ReportProgress("waiting for %d nodes to serve", len(unrecovered))
		clock.Sleep(ctx, minSampleInterval)
	}
}
