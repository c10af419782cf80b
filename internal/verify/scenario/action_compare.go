package scenario

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/dustin/go-humanize/english"
	"golang.org/x/sync/errgroup"

	"rowena.example/snownet/internal/operator/cluster"
	"rowena.example/snownet/internal/operator/host"
	"rowena.example/snownet/internal/operator/inventory"
	"rowena.example/snownet/internal/operator/plan"
	"rowena.example/snownet/internal/operator/profiling"
	"rowena.example/snownet/internal/platform/clock"
	"rowena.example/snownet/internal/platform/collections"
	"rowena.example/snownet/internal/verify/canary"
	"rowena.example/snownet/internal/verify/finding"
	"rowena.example/snownet/internal/verify/report"
)

const (
	defaultCPULimit        = 0.05
	defaultHeapGrowthLimit = 24
	defaultMaxRoundCount   = 3
	// roundTimeMargin times the length of the last round must remain of the timeout for another to begin.
	roundTimeMargin = 1.2
	// minPeriodSeconds has two measurements of the heap.
	minPeriodSeconds = 3
	maxRoundDuration = 20 * time.Minute
	// warmUpDuration lets the last restarted node open its streams and fill its caches.
	warmUpDuration = 2 * time.Second
	// restartBatchCount keeps four fifths of the network up while a batch of each half restarts.
	restartBatchCount = 10

	profileDirectoryName = "profiles"
)

// CompareAction runs the experiment of package canary. Each period is half of the step's Duration. It adds
// rounds until the result is conclusive, as far as MaxRoundCount and the step's Timeout allow.
type CompareAction struct {
	Baseline, Candidate string
	MaxRoundCount       int
	// Limits is canary.Experiment.Limits.
	Limits map[string]float64
}

func (a *CompareAction) newDecoder(d *fileDecoder, step *Step) decoder {
	a.Baseline, a.Limits = host.DefaultRelease, map[string]float64{canary.CPUKey: defaultCPULimit, canary.HeapGrowthKey: defaultHeapGrowthLimit}
	limits := fields{canary.HeapGrowthKey: decodeAndStore(decodeBytes, func(limit float64) { a.Limits[canary.HeapGrowthKey] = limit })}
	for _, key := range canary.ListRelativeKeys() {
		limits[key] = decodeAndStore(decodePercentage, func(limit float64) { a.Limits[key] = limit })
	}
	a.MaxRoundCount = defaultMaxRoundCount
	decode := decodeFields(fields{
		"baseline": d.decodeStepRelease(step, "baseline", &a.Baseline), "candidate": d.decodeStepRelease(step, "candidate", &a.Candidate),
		"max_increase": decodeFields(limits, nil), "max_rounds": decodeInteger(&a.MaxRoundCount, 1),
	}, nil)
	return d.deferCheck("compare", decode, func() error {
		if a.Candidate == "" || a.Candidate == a.Baseline {
			return fmt.Errorf("candidate must name a release other than the baseline, %s", a.Baseline)
		}
		d.referencedReleases = append(d.referencedReleases, a.Baseline)
		return nil
	})
}

func decodePercentage(fraction *float64) decoder {
	return decodeScalar(fraction, "a percentage above 0, such as 5%", func(text string) (float64, bool) {
		number, hasSign := strings.CutSuffix(text, "%")
		value, isValid := parseFiniteNumber(number)
		return value / 100, hasSign && isValid && value > 0
	})
}

func (*CompareAction) validateDuration(step Step) error {
	if step.Duration == 0 || step.Duration > maxRoundDuration {
		return fmt.Errorf("compare requires the key for, with the time to measure in each round, of at most %s", maxRoundDuration)
	}
	return nil
}

func (a *CompareAction) applyAction(ctx context.Context, r *rehearsal, step Step, seed uint64) (string, error) {
	experiment := canary.Experiment{Baseline: a.Baseline, Candidate: a.Candidate, Limits: a.Limits, MaxRoundCount: a.MaxRoundCount}
	random, deadline := rand.New(rand.NewPCG(seed, 0)), time.Now().Add(step.Duration+step.Timeout)
	var recordings []profiling.Recording
	for {
		startedAt := time.Now()
		round, err := a.runRound(ctx, r, max(minPeriodSeconds, int(step.Duration.Seconds()/2)), random)
		if err != nil {
			return "", err
		}
		experiment.Rounds, recordings = append(experiment.Rounds, round), slices.Concat(recordings, round[0], round[1])
		comparison, err := canary.Compare(experiment)
		if err != nil {
			return "", err
		}
		hasTime := time.Until(deadline).Seconds() > roundTimeMargin*time.Since(startedAt).Seconds()
		if comparison.IsConclusive() || comparison.RoundCount == a.MaxRoundCount || comparison.NodeCount < canary.MinNodeCount || !hasTime {
			comparison.Step = step.Name
			comparison.Profiles, err = r.saveProfiles(step, recordings)
			r.comparisons.Store(step.Index, comparison)
			return fmt.Sprintf("%s ran both releases, in %s", inventory.FormatNodeCount(comparison.NodeCount), english.Plural(comparison.RoundCount, "round", "")), err
		}
		r.network.ReportProgress("round %d is inconclusive, so another follows", comparison.RoundCount)
	}
}

func (a *CompareAction) runRound(ctx context.Context, r *rehearsal, periodSeconds int, random *rand.Rand) (round canary.Round, err error) {
	statuses, err := r.network.GetStatus(ctx, plan.Selector{})
	if err != nil {
		return round, err
	}
	var nodes []inventory.Node
	for _, status := range statuses.Nodes {
		if status.State == inventory.Active && !status.Unmanaged && !status.HostUnreachable && !hasFault(status) {
			nodes = append(nodes, status.Node)
		}
	}
	halves := splitNodes(nodes, random)
	for period, releases := range [][2]string{{a.Candidate, a.Baseline}, {a.Baseline, a.Candidate}} {
		if err := r.restartHalves(ctx, halves, releases); err != nil {
			return round, err
		}
		r.conformance.waitForRelease(ctx, a.Candidate)
		clock.Sleep(ctx, warmUpDuration)
		r.network.ReportProgress("measuring for %d s, with %s on %s", periodSeconds, inventory.FormatNames(halves[period]), a.Candidate)
		resumeChecks := r.conformance.suspendChecks()
		round[period], err = profiling.Record(ctx, r.network.Observer, nodes, profiling.Options{CPUSeconds: periodSeconds, HasHeap: true, HasUsage: true})
		if resumeChecks(); err != nil {
			return round, err
		}
	}
	return round, nil
}

// splitNodes divides nodes at random into halves that differ by at most one node on each host and in each site.
func splitNodes(nodes []inventory.Node, random *rand.Rand) (halves [2][]string) {
	nodes = slices.Clone(nodes)
	random.Shuffle(len(nodes), func(x, y int) { nodes[x], nodes[y] = nodes[y], nodes[x] })
	slices.SortStableFunc(nodes, func(x, y inventory.Node) int {
		return cmp.Or(cmp.Compare(x.Site, y.Site), cmp.Compare(x.Host, y.Host))
	})
	for index, node := range nodes {
		halves[index%2] = append(halves[index%2], node.Name)
	}
	return halves
}

// restartHalves restarts each half on its release. The halves keep in step, and a node that has its release
// already restarts too, so that the processes of both releases are equally old.
func (r *rehearsal) restartHalves(ctx context.Context, halves [2][]string, releases [2]string) error {
	batchSize := (len(halves[0]) + len(halves[1])) / restartBatchCount
	for first := 0; first < len(halves[0]); first += max(1, batchSize) {
		var restarts errgroup.Group
		if batchSize == 0 { // Two nodes are over a fifth of this network.
			restarts.SetLimit(1)
		}
		for index, half := range halves {
			names := half[min(first, len(half)):min(first+max(1, batchSize), len(half))]
			restarts.Go(func() error { return r.restartOnRelease(ctx, names, releases[index]) })
		}
		if err := restarts.Wait(); err != nil {
			return err
		}
	}
	return nil
}

// restartOnRelease returns when the named nodes vote again. It skips the waits of a rollout, which would take longer than the measurement.
func (r *rehearsal) restartOnRelease(ctx context.Context, names []string, release string) error {
	if len(names) == 0 {
		return nil
	}
	statuses, err := r.network.GetStatus(ctx, plan.Selector{})
	if err != nil {
		return err
	}
	if faulty := collections.Filter(statuses.Nodes, func(node inventory.NodeStatus) bool { return isDiverged(node) || plan.HasDisagreement(node) }); len(faulty) > 0 {
		return fmt.Errorf("the releases disagree on %s, so no more nodes are moved", inventory.FormatNames(inventory.ListNames(faulty)))
	}
	namesByTarget := map[string][]string{}
	for _, node := range collections.Filter(statuses.Nodes, func(node inventory.NodeStatus) bool { return slices.Contains(names, node.Name) }) {
		target := release
		if node.Release == release {
			target = "" // A rollout skips the nodes that have its release.
		}
		namesByTarget[target] = append(namesByTarget[target], node.Name)
	}
	for target, batch := range namesByTarget {
		if _, err := cluster.Restart(ctx, r.network, plan.RestartOptions{Selector: plan.Selector{Names: batch}, Release: target, BatchSize: len(batch), Force: true}); err != nil {
			return err
		}
	}
	return r.network.WaitUntilVoting(ctx, names)
}

// saveProfiles writes the sum of each release's profiles, and returns their paths in the output directory.
func (r *rehearsal) saveProfiles(step Step, recordings []profiling.Recording) (paths []string, err error) {
	directory := filepath.Join(profileDirectoryName, fmt.Sprint("step-", step.Index+1))
	files, err := profiling.SaveReleaseFiles(filepath.Join(r.outputDirectory, directory), recordings)
	for _, file := range files {
		paths = append(paths, filepath.Join(directory, filepath.Base(file.Path)))
	}
	return paths, err
}

// listComparisons returns the results of the compare steps that finished, in the timeline's order.
func (r *rehearsal) listComparisons() (comparisons []canary.Comparison) {
	for _, step := range r.Timeline {
		if comparison, exists := r.comparisons.Load(step.Index); exists {
			comparisons = append(comparisons, *comparison.(*canary.Comparison))
		}
	}
	return comparisons
}

// checkComparisons returns a check for each limit of each finished compare step.
func (r *rehearsal) checkComparisons() (checks []report.Check) {
	for _, comparison := range r.listComparisons() {
		step := r.Timeline[slices.IndexFunc(r.Timeline, func(step Step) bool { return step.Name == comparison.Step })]
		for _, metric := range comparison.Metrics {
			if metric.Limit != nil {
				checks = append(checks, newComparisonCheck(comparison, metric, r.timeZero.Add(r.getStepResult(step).window.End)))
			}
		}
	}
	return checks
}

func newComparisonCheck(comparison canary.Comparison, metric canary.Metric, endedAt time.Time) report.Check {
	check := report.Check{
		Group: report.ComparisonGroup, Name: fmt.Sprintf("%s: %s at most %s", comparison.Step, metric.Name, metric.FormatLimit()),
		Verdict: metric.Verdict, Detail: "measured " + metric.FormatChange(), IsEvidenceMissing: metric.Verdict == finding.Unchecked,
	}
	switch {
	case metric.Change == nil:
		check.Detail = fmt.Sprintf("%s gave a measurement of both releases; expected at least %d, and four fifths of all", inventory.FormatNodeCount(comparison.NodeCount), canary.MinNodeCount)
	case metric.Verdict == finding.Unchecked:
		check.Detail += ", an interval that contains the limit; raise for, max_rounds and timeout, or use more nodes"
	case metric.Verdict == finding.Fail:
		message := fmt.Sprintf("measured %s against release %s", metric.FormatChange(), comparison.Baseline)
		if len(metric.Functions) > 0 {
			message += ", in " + metric.FormatFunctions()
		}
		check.Failure = fmt.Sprintf("Release %s exceeds the limit of %s on %s", comparison.Candidate, metric.FormatLimit(), metric.Name)
		check.Findings = []finding.Finding{finding.New(metric.Key, finding.Fail, finding.Location{Time: endedAt, Phase: comparison.Step}, "%s", message)}
	}
	return check
}
