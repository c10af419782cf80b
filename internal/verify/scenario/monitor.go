package scenario

import (
	"context"
	"fmt"
	"slices"
	"time"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/operator/cluster"
	"rowena.example/snownet/internal/platform/clock"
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
)

// observation is the latest status of a node whose host answered.
type observation struct {
	pid int
	// requestedAt precedes the moment at which the node had pid.
	requestedAt time.Time
	// cpuSeconds was reported by the process pid at reportedAt, unless that is zero.
	cpuSeconds float64
	reportedAt time.Time
}

// processExit is the end of a node's process, at some time between after and before.
type processExit struct {
	node, release string
	after, before time.Time
}

// monitor samples the status of every node. One goroutine uses it at a time.
type monitor struct {
	timeZero time.Time
	samples  []report.Sample
	latest   *cluster.Report
	// observations has an entry for each node that has not drained.
	observations map[string]observation
	// divergences describes the first divergence of each node.
	divergences map[string]string
	exits       []processExit
}

func newMonitor(timeZero time.Time) *monitor {
	return &monitor{timeZero: timeZero, observations: map[string]observation{}, divergences: map[string]string{}}
}

// sampleUntilDone takes samples until ctx ends.
func (m *monitor) sampleUntilDone(ctx context.Context, network *cluster.Network) {
	for ctx.Err() == nil {
		startedAt := time.Now()
		m.takeSample(ctx, network)
		interval := max(minSampleInterval, time.Duration(len(m.observations))*sampleIntervalPerNode, startedAt.Sub(m.timeZero)/elapsedPerInterval)
		clock.Sleep(ctx, time.Until(startedAt.Add(interval)))
	}
}

func (m *monitor) takeSample(ctx context.Context, network *cluster.Network) {
	requestedAt := time.Now()
	statuses, err := network.GetStatus(ctx, cluster.Selector{})
	if ctx.Err() != nil {
		return // The statuses are those of canceled requests.
	} else if err != nil {
		network.ReportProgress("sample the nodes' status: %v", err)
		return
	}
	m.recordStatuses(statuses, requestedAt, time.Now())
}

func (m *monitor) recordStatuses(statuses *cluster.Report, requestedAt, answeredAt time.Time) {
	sample := report.Sample{
		Seconds: report.RoundSeconds(requestedAt.Sub(m.timeZero)), RosterSize: statuses.RosterSize,
		HealthCounts: map[string]int{}, ReleaseCounts: map[string]int{},
	}
	var heights, cpuCores, memoryBytes, diskBytes []float64
	observations := map[string]observation{}
	for _, status := range statuses.Nodes {
		if status.State == cluster.Drained || status.State == cluster.Creating {
			continue
		}
		sample.HealthCounts[status.Health]++
		if status.Release != "" {
			sample.ReleaseCounts[status.Release]++
		}
		previous := m.observations[status.Name]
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
	m.samples, m.observations, m.latest = append(m.samples, sample), observations, statuses
}

// observeNode records a node's divergence or exit, and returns its new observation.
func (m *monitor) observeNode(status cluster.NodeStatus, previous observation, requestedAt, answeredAt time.Time) observation {
	if status.HostUnreachable {
		return previous
	}
	if _, isKnown := m.divergences[status.Name]; status.Health == client.HealthDiverged && !isKnown {
		m.divergences[status.Name] = fmt.Sprintf("%s (%s, release %s) was diverged at %.0f s: %s",
			status.Name, status.Site, status.Release, answeredAt.Sub(m.timeZero).Seconds(), status.Reason)
	}
	current := previous
	if status.PID != previous.pid {
		if previous.pid != 0 && status.State == cluster.Active {
			m.exits = append(m.exits, processExit{status.Name, status.Release, previous.requestedAt, answeredAt})
		}
		current = observation{pid: status.PID}
	}
	current.requestedAt = requestedAt
	if status.Detail != nil {
		current.cpuSeconds, current.reportedAt = status.Detail.CPUSeconds, requestedAt
	}
	return current
}

// findCrashes describes the first exit of each node that no event explains.
func (m *monitor) findCrashes(events []cluster.Event) map[string]string {
	stopsByNode := map[string][]cluster.Event{}
	for _, event := range events {
		switch event.Action {
		case cluster.EventStop, cluster.EventKill, cluster.EventWipe, cluster.EventDrain, cluster.EventLeave:
			for _, name := range event.Nodes {
				stopsByNode[name] = append(stopsByNode[name], event)
			}
		}
	}
	crashes := map[string]string{}
	for _, exit := range slices.Backward(m.exits) {
		isExplained := slices.ContainsFunc(stopsByNode[exit.node], func(event cluster.Event) bool {
			return event.BeginUnixMs <= exit.before.UnixMilli() && event.EndUnixMs >= exit.after.Add(-exitMargin).UnixMilli()
		})
		if !isExplained {
			crashes[exit.node] = fmt.Sprintf("%s (release %s) exited by itself before %.0f s", exit.node, exit.release, exit.before.Sub(m.timeZero).Seconds())
		}
	}
	return crashes
}

// findUnrecovered describes the nodes that run and do not serve, diverged ones excepted. hasFault
// reports whether some node is still paused, partitioned or stopped, which may be the cause.
func (m *monitor) findUnrecovered() (unrecovered map[string]string, hasFault bool) {
	unrecovered = map[string]string{}
	for _, status := range m.latest.Nodes {
		switch {
		case status.State != cluster.Active || status.IsServing() && len(status.Cuts) == 0 || status.Health == client.HealthDiverged:
		case status.Paused || len(status.Cuts) > 0 || status.Health == cluster.HealthStopped:
			hasFault = true
		default:
			unrecovered[status.Name] = fmt.Sprintf("%s (%s, release %s) is %s: %s", status.Name, status.Site, status.Release, status.Health, status.Reason)
		}
	}
	return unrecovered, hasFault
}
