package scenario

import (
	"cmp"
	"context"
	"maps"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/operator/apply"
	"rowena.example/snownet/internal/operator/inventory"
	"rowena.example/snownet/internal/operator/observe"
	"rowena.example/snownet/internal/operator/plan"
	"rowena.example/snownet/internal/platform/clock"
	"rowena.example/snownet/internal/platform/cpuload"
	"rowena.example/snownet/internal/verify/conformance"
	"rowena.example/snownet/internal/verify/finding"
	"rowena.example/snownet/internal/verify/report"
)

const (
	// The sampling interval is the largest of these three terms. The last one makes the number of
	// samples logarithmic in the run's length: about 5,500 for a day.
	minSampleInterval     = time.Second
	sampleIntervalPerNode = 2 * time.Millisecond
	elapsedPerInterval    = 1000

	// exitMargin allows for a process that exits after the event which records its stop.
	exitMargin = 2 * time.Second
	// rosterChangeTimeout is how long after its cause a roster change may take effect.
	rosterChangeTimeout = 15 * time.Second
	// earlyEvictionTimeout replaces the eviction timeout while a join waits.
	earlyEvictionTimeout = 3 * time.Second
)

// observation is the latest status of a node whose host answered.
type observation struct {
	pid     int
	release string
	height  uint64
	// requestedAt precedes the moment at which the node had pid.
	requestedAt time.Time
	// cpuSeconds was reported by the process pid at reportedAt, unless that is zero.
	cpuSeconds float64
	reportedAt time.Time
	// loaded is the node's last status in which it had loaded its state, from any of its processes.
	loaded *client.Status
	// presentAt is when the node last voted and served without a fault, or else when it was first seen.
	presentAt time.Time
	// loadedAt is when that status was requested.
	loadedAt time.Time
}

// nodeChange is something that happened to a node at some time between after and before.
type nodeChange struct {
	node, release string
	after, before time.Time
	// height is the node's accepted height at after.
	height uint64
}

// rosterDecrease is a sample whose roster is smaller than the previous one's.
type rosterDecrease struct {
	at   time.Time
	size int
	// longestAbsence is an upper bound on that of any node within rosterChangeTimeout.
	longestAbsence time.Duration
	// hasWaitingJoin is true if a node may have been waiting to join since the previous sample.
	hasWaitingJoin bool
}

// monitor samples the status of every node. One goroutine uses it at a time, but any may call
// listLatestStatuses.
type monitor struct {
	timeZero time.Time
	samples  []report.Sample
	latest   atomic.Pointer[observe.Report]
	// observations has an entry for each node that has not drained.
	observations map[string]observation
	// divergences describes the first divergence of each node.
	divergences       map[string]finding.Finding
	storageViolations map[string]finding.Finding
	exits, keyChanges []nodeChange
	rosterDecreases   []rosterDecrease
	stoppedSamples    []stoppedSample
	// longestAbsences has, for each sample, the longest time since a node last voted and served without a fault.
	longestAbsences []time.Duration
	exercises       exerciseLog
	// runnerCPUTime is what this process had used at runnerMeasuredAt.
	runnerCPUTime    time.Duration
	runnerMeasuredAt time.Time
}

func newMonitor(timeZero time.Time) *monitor {
	return &monitor{timeZero: timeZero, observations: map[string]observation{}, divergences: map[string]finding.Finding{}, storageViolations: map[string]finding.Finding{}, exercises: exerciseLog{}}
}

func (m *monitor) listLatestStatuses() []inventory.NodeStatus {
	return cmp.Or(m.latest.Load(), &observe.Report{}).Nodes
}

// listReleases returns the releases that some node ran, in alphabetical order.
func (m *monitor) listReleases() []string {
	counts := map[string]int{}
	for _, sample := range m.samples {
		maps.Copy(counts, sample.ReleaseCounts)
	}
	return slices.Sorted(maps.Keys(counts))
}

// findOnlyRelease returns the release that every node ran in the last sample before at, or "".
func (m *monitor) findOnlyRelease(at time.Time) string {
	for _, sample := range slices.Backward(m.samples) {
		if releases := slices.Collect(maps.Keys(sample.ReleaseCounts)); sample.Seconds <= at.Sub(m.timeZero).Seconds() {
			if len(releases) == 1 {
				return releases[0]
			}
			break
		}
	}
	return ""
}

// sampleUntilDone takes samples until ctx ends.
func (m *monitor) sampleUntilDone(ctx context.Context, network *apply.Executor) {
	for ctx.Err() == nil {
		startedAt := time.Now()
		m.takeSample(ctx, network)
		interval := max(minSampleInterval, time.Duration(len(m.observations))*sampleIntervalPerNode, startedAt.Sub(m.timeZero)/elapsedPerInterval)
		clock.Sleep(ctx, time.Until(startedAt.Add(interval)))
	}
}

func (m *monitor) takeSample(ctx context.Context, network *apply.Executor) {
	requestedAt := time.Now()
	statuses, err := network.GetStatus(ctx, plan.Selector{})
	if ctx.Err() != nil {
		return // The statuses are those of canceled requests.
	} else if err != nil {
		network.ReportProgress("sample the nodes' status: %v", err)
		return
	}
	m.recordStatuses(statuses, requestedAt, time.Now())
}

func (m *monitor) recordStatuses(statuses *observe.Report, requestedAt, answeredAt time.Time) {
	sample := report.Sample{
		Seconds: report.RoundSeconds(requestedAt.Sub(m.timeZero)), RosterSize: statuses.RosterSize,
		HealthCounts: map[string]int{}, ReleaseCounts: map[string]int{}, RunnerCPUCores: m.measureRunnerCPU(answeredAt),
	}
	var heights, cpuCores, memoryBytes, diskBytes []float64
	observations, stopped := map[string]observation{}, stoppedSample{after: requestedAt, before: answeredAt}
	hasWaitingJoin := slices.ContainsFunc(m.listLatestStatuses(), isWaitingToJoin)
	for _, status := range statuses.Nodes {
		if status.State == inventory.Drained || status.State == inventory.Creating {
			continue
		}
		sample.HealthCounts[status.Health]++
		if status.Release != "" {
			sample.ReleaseCounts[status.Release]++
		}
		if status.State == inventory.Active && status.Health == inventory.HealthStopped {
			stopped.nodes = append(stopped.nodes, status.Name)
		}
		previous, wasSeen := m.observations[status.Name]
		hasWaitingJoin = hasWaitingJoin || !wasSeen || isWaitingToJoin(status)
		current := m.observeNode(status, previous, requestedAt, answeredAt)
		observations[status.Name] = current
		if status.Detail == nil {
			continue
		}
		if status.AcceptedHeight > 0 { // A node reports 0 until it has loaded its state.
			heights = append(heights, float64(status.AcceptedHeight))
		}
		if status.Detail.DiskBytes > 0 { // A node reports 0 until it has measured its data directory.
			diskBytes = append(diskBytes, float64(status.Detail.DiskBytes))
		}
		memoryBytes = append(memoryBytes, float64(status.Detail.MemoryBytes))
		if elapsed := current.reportedAt.Sub(previous.reportedAt); current.pid == previous.pid && !previous.reportedAt.IsZero() && elapsed >= minSampleInterval/2 {
			cpuCores = append(cpuCores, (current.cpuSeconds-previous.cpuSeconds)/elapsed.Seconds())
		}
	}
	sample.Height, sample.CPUCores = report.NewSpread(heights), report.NewSpread(cpuCores)
	sample.MemoryBytes, sample.DiskBytes = report.NewSpread(memoryBytes), report.NewSpread(diskBytes)
	m.recordRosterSize(sample, answeredAt, hasWaitingJoin)
	m.stoppedSamples = append(m.stoppedSamples, stopped)
	m.samples, m.observations = append(m.samples, sample), observations
	m.latest.Store(statuses)
	if voters := conformance.SelectByRelease(slices.DeleteFunc(slices.Clone(statuses.Nodes), isNotVoting)); len(voters) > 1 {
		for _, voter := range voters {
			m.exercises.recordExercise(voter.Release, runBesideOther, voter.Name, requestedAt)
		}
	}
}

// measureRunnerCPU returns the cores that this process has used since the previous call, or 0 for the first call and for a short interval.
func (m *monitor) measureRunnerCPU(now time.Time) (cores float64) {
	cpuTime := cpuload.ReadProcessTime()
	if elapsed := now.Sub(m.runnerMeasuredAt); !m.runnerMeasuredAt.IsZero() && elapsed >= minSampleInterval/2 {
		cores = (cpuTime - m.runnerCPUTime).Seconds() / elapsed.Seconds()
	}
	m.runnerCPUTime, m.runnerMeasuredAt = cpuTime, now
	return cores
}

// recordRosterSize runs before sample and its observations are stored. It ignores a network with
// under 80% serving, in which a join may replace a silent member early.
func (m *monitor) recordRosterSize(sample report.Sample, answeredAt time.Time, hasWaitingJoin bool) {
	var longest time.Duration
	for _, observed := range m.observations {
		longest = max(longest, answeredAt.Sub(observed.presentAt))
	}
	m.longestAbsences = append(m.longestAbsences, longest)
	if len(m.samples) == 0 || sample.RosterSize == 0 {
		return
	}
	if previous := m.samples[len(m.samples)-1]; sample.RosterSize < previous.RosterSize && 5*previous.HealthCounts[client.HealthServing] >= 4*previous.RosterSize {
		firstIndex := slices.IndexFunc(m.samples, func(earlier report.Sample) bool {
			return earlier.Seconds >= sample.Seconds-rosterChangeTimeout.Seconds()
		})
		m.rosterDecreases = append(m.rosterDecreases, rosterDecrease{answeredAt, sample.RosterSize, slices.Max(m.longestAbsences[max(firstIndex, 0):]), hasWaitingJoin})
	}
}

func isWaitingToJoin(status inventory.NodeStatus) bool {
	return status.State == inventory.Active && status.IsServing() && !status.Detail.Voting
}

func isDiverged(status inventory.NodeStatus) bool { return status.Health == client.HealthDiverged }

func isNotVoting(status inventory.NodeStatus) bool { return !status.IsVotingAndServing() }

// observeNode records a node's divergence or exit, and returns its new observation.
func (m *monitor) observeNode(status inventory.NodeStatus, previous observation, requestedAt, answeredAt time.Time) observation {
	if status.HostUnreachable {
		return previous
	}
	if _, isKnown := m.divergences[status.Name]; status.Health == client.HealthDiverged && !isKnown {
		m.divergences[status.Name] = finding.New("divergence", finding.Fail, finding.Location{Time: answeredAt, Node: status.Name, Height: status.AcceptedHeight},
			"%s (%s, release %s) has diverged: %s", status.Name, status.Site, status.Release, status.Reason)
	}
	current := previous
	if status.PID != previous.pid {
		if previous.pid != 0 && status.State == inventory.Active {
			m.exits = append(m.exits, nodeChange{status.Name, previous.release, previous.requestedAt, answeredAt, previous.height})
		}
		current = observation{pid: status.PID, presentAt: previous.presentAt, loaded: previous.loaded, loadedAt: previous.loadedAt}
	}
	current.requestedAt, current.release, current.height = requestedAt, status.Release, max(current.height, status.AcceptedHeight)
	if status.Detail != nil {
		current.cpuSeconds, current.reportedAt = status.Detail.CPUSeconds, requestedAt
	}
	if status.IsVotingAndServing() && !hasFault(status) || current.presentAt.IsZero() {
		current.presentAt = requestedAt
	}
	if status.State == inventory.Draining {
		current.presentAt = time.Unix(0, 0) // It may leave at any time.
	}
	if status.IsServing() {
		m.checkStorage(status, previous.loaded, answeredAt)
		m.compareLoadedStatuses(status, previous, answeredAt)
		current.loaded, current.loadedAt = status.Detail, requestedAt
	}
	return current
}

// compareLoadedStatuses records what a serving node has done since it last served.
func (m *monitor) compareLoadedStatuses(status inventory.NodeStatus, previous observation, answeredAt time.Time) {
	current, last := status.Detail, previous.loaded
	recordIf := func(hasHappened bool, done exercise) {
		if hasHappened {
			m.exercises.recordExercise(status.Release, done, status.Name, answeredAt)
		}
	}
	recordIf(current.Counters["proposed_blocks"] > 0, proposeBlocks)
	isNew := last == nil && len(m.samples) > 0 && time.UnixMilli(current.StartedAtUnixMs).After(m.timeZero)
	recordIf(current.Voting && (isNew || last != nil && (!last.Voting || last.ValidatorID != current.ValidatorID)), joinRoster)
	recordIf(isNew && current.HistoryFromHeight == 1 && current.SnapshotHeight > 0, backfillHistory)
	if last == nil {
		return
	}
	change := nodeChange{status.Name, status.Release, previous.loadedAt, answeredAt, last.AcceptedHeight}
	if last.ValidatorID != current.ValidatorID {
		m.keyChanges = append(m.keyChanges, change)
	} else if last.StartedAtUnixMs == current.StartedAtUnixMs {
		recordIf(current.HistoryFromHeight < last.HistoryFromHeight, backfillHistory)
		recordIf(len(current.HistoryRanges) > 0 && getLowestHeight(current) > getLowestHeight(last), pruneHistory)
	}
}

// getLowestHeight returns the lowest height that a node stores, or else the highest possible one.
func getLowestHeight(status *client.Status) uint64 {
	if len(status.HistoryRanges) == 0 {
		return math.MaxUint64
	}
	return status.HistoryRanges[0].First
}

// isAbsent reports whether a node is paused, stopped or cut off from all others.
func isAbsent(status inventory.NodeStatus) bool {
	return status.Paused || len(status.Cuts) > 0 || status.Health == inventory.HealthStopped
}

func hasFault(status inventory.NodeStatus) bool { return isAbsent(status) || status.HasNetworkFault() }
