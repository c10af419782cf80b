package scenario

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/dustin/go-humanize/english"

	"rowena.example/snownet/internal/operator/apply"
	"rowena.example/snownet/internal/operator/inventory"
	"rowena.example/snownet/internal/payments/accountset"
	"rowena.example/snownet/internal/platform/clock"
	"rowena.example/snownet/internal/verify/conformance"
	"rowena.example/snownet/internal/verify/finding"
	"rowena.example/snownet/internal/verify/report"
)

const (
	// conformanceInterval separates two runs of the checks, unless a new process awaits its first.
	conformanceInterval     = 2 * time.Second
	conformancePollInterval = 200 * time.Millisecond
	// releaseCheckTimeout bounds the wait for the first complete result of a release.
	releaseCheckTimeout     = 45 * time.Second
	conformanceCloseTimeout = 5 * time.Second
)

// releaseConformance accumulates the results of the nodes that ran one release.
type releaseConformance struct {
	runCount int
	nodes    map[string]bool
	// results has, for each check, its first failure, or else a pass or a skip, or else its latest result.
	results map[string]conformance.Result
}

func isConclusive(result conformance.Result) bool {
	return result.Verdict != finding.Unchecked || result.IsSkipped
}

func (c *releaseConformance) isComplete() bool {
	return c != nil && !slices.ContainsFunc(slices.Collect(maps.Values(c.results)), func(result conformance.Result) bool { return !isConclusive(result) })
}

// conformanceRunner runs the conformance checks beside the load, on one node after another. So the
// chain gets boundary cases during every step, and each new process is asked for old answers. A nil
// runner checks nothing.
type conformanceRunner struct {
	mutex     sync.Mutex
	byRelease map[string]*releaseConformance
	// err is why the checks could not begin. hasEnded is true once no more results will come.
	err      error
	hasEnded bool
	// hasFailed is true once the verdict is certain: a node has diverged, or a check has failed, which also calls stopTimeline.
	hasFailed    bool
	stopTimeline func(cause error)
	// checkMutex is held by each run of the checks, and shared by the measurements that exclude those.
	checkMutex sync.RWMutex
}

// runUntilDone checks nodes until ctx ends. getStatuses returns a recent status of every node.
func (c *conformanceRunner) runUntilDone(ctx context.Context, network *apply.Executor, accounts accountset.Set, getStatuses func() []inventory.NodeStatus) {
	suite, err := conformance.Open(ctx, network, accounts)
	defer func() {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		c.err, c.hasEnded = err, true
	}()
	if err != nil {
		return
	}
	type lastCheck struct {
		startedAtUnixMs int64
		time            time.Time
	}
	lastChecks, lastEnd := map[string]lastCheck{}, time.Time{}
	// The lowest rank goes first: an unchecked release, then a new process, then the longest wait.
	getRank := func(node inventory.NodeStatus) int {
		if !c.isReleaseChecked(node.Release) {
			return 0
		} else if lastChecks[node.Name].startedAtUnixMs != node.Detail.StartedAtUnixMs {
			return 1
		}
		return 2
	}
	for clock.Sleep(ctx, conformancePollInterval) {
		if slices.ContainsFunc(getStatuses(), isDiverged) {
			c.mutex.Lock()
			c.hasFailed = true
			c.mutex.Unlock()
		}
		nodes := slices.DeleteFunc(slices.Clone(getStatuses()), func(node inventory.NodeStatus) bool { return !node.IsServing() || hasFault(node) })
		if len(nodes) == 0 {
			continue
		}
		node := slices.MinFunc(nodes, func(x, y inventory.NodeStatus) int {
			return cmp.Or(cmp.Compare(getRank(x), getRank(y)), lastChecks[x.Name].time.Compare(lastChecks[y.Name].time),
				cmp.Compare(y.Detail.StartedAtUnixMs, x.Detail.StartedAtUnixMs))
		})
		if (getRank(node) < 2 || time.Since(lastEnd) >= conformanceInterval) && c.checkMutex.TryLock() {
			c.recordReport(suite.CheckNode(ctx, node), network.ReportProgress)
			c.checkMutex.Unlock()
			lastEnd = time.Now()
			lastChecks[node.Name] = lastCheck{node.Detail.StartedAtUnixMs, lastEnd}
		}
	}
	closeCtx, cancel := context.WithTimeout(context.WithoutCancel(ctx), conformanceCloseTimeout)
	defer cancel()
	_ = suite.Close(closeCtx) // A scenario may end with a stalled network, which is deleted anyway.
}

// suspendChecks keeps the checks from running until resume is called. They cost a node as much CPU time as a second of load.
func (c *conformanceRunner) suspendChecks() (resume func()) {
	if c == nil {
		return func() {}
	}
	c.checkMutex.RLock()
	return c.checkMutex.RUnlock
}

func (c *conformanceRunner) recordReport(checked conformance.NodeReport, reportProgress func(string, ...any)) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.byRelease == nil {
		c.byRelease = map[string]*releaseConformance{}
	}
	release := c.byRelease[checked.Release]
	if release == nil {
		release = &releaseConformance{nodes: map[string]bool{}, results: map[string]conformance.Result{}}
		c.byRelease[checked.Release] = release
	}
	if checked.Verdict != finding.Unchecked {
		release.runCount, release.nodes[checked.Node] = release.runCount+1, true
	}
	for _, result := range checked.Results {
		previous := release.results[result.Check]
		if result.Verdict == finding.Fail && previous.Verdict != finding.Fail {
			reportProgress("%s (release %s) fails the conformance check %s: %s", checked.Node, checked.Release, result.Check, result.Message)
			release.results[result.Check], c.hasFailed = result, true
			c.stopTimeline(fmt.Errorf("the conformance check %s failed", result.Check))
		} else if !isConclusive(previous) || previous.IsSkipped && result.Verdict == finding.Pass {
			release.results[result.Check] = result
		}
	}
}

func (c *conformanceRunner) isReleaseChecked(release string) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.hasEnded || c.byRelease[release].isComplete()
}

func (c *conformanceRunner) isVerdictCertain() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.hasFailed
}

// waitForRelease returns once every check has a result for release, so that the next step cannot
// remove a release unchecked. After a timeout, listChecks reports the missing evidence.
func (c *conformanceRunner) waitForRelease(ctx context.Context, release string) {
	ctx, cancel := context.WithTimeout(ctx, releaseCheckTimeout)
	defer cancel()
	for c != nil && release != "" && !c.isReleaseChecked(release) && !c.isVerdictCertain() && clock.Sleep(ctx, conformancePollInterval) {
	}
}

// listChecks returns a check for each of the releases that ran.
func (c *conformanceRunner) listChecks(releases []string) (checks []report.Check) {
	for _, name := range releases {
		check := report.Check{Group: report.ConformanceGroup, Name: fmt.Sprintf("Release %s conforms to the API", name)}
		switch {
		case c == nil:
			check.Detail = "the scenario turns the conformance checks off"
		case c.byRelease[name] == nil:
			check.IsEvidenceMissing, check.Detail = true, fmt.Sprint(cmp.Or[any](c.err, "no node of this release served for long enough"))
		default:
			if c.byRelease[name].fillCheck(&check); check.Verdict == finding.Fail {
				check.Failure = fmt.Sprintf("Release %s does not conform to the API", name)
			}
		}
		checks = append(checks, check)
	}
	return checks
}

func (c *releaseConformance) fillCheck(check *report.Check) {
	var verdicts []finding.Verdict
	var failed, skipped []string
	for _, name := range slices.Sorted(maps.Keys(c.results)) {
		result := c.results[name]
		if result.IsSkipped {
			skipped = append(skipped, name)
			continue
		}
		if verdicts = append(verdicts, result.Verdict); result.Verdict != finding.Pass {
			check.Findings = append(check.Findings, result.Finding)
		}
		if result.Verdict == finding.Fail {
			failed = append(failed, name)
		}
	}
	check.Verdict = finding.Combine(verdicts...)
	check.IsEvidenceMissing = check.Verdict == finding.Unchecked
	check.Detail = fmt.Sprintf("%d checks, run %s on %s", len(verdicts), english.Plural(c.runCount, "time", ""), inventory.FormatNodeCount(len(c.nodes)))
	if len(failed) > 0 {
		check.Findings = slices.DeleteFunc(check.Findings, func(found finding.Finding) bool { return found.Verdict != finding.Fail })
		check.Detail += "; failed: " + strings.Join(failed, ", ")
	}
	if len(skipped) > 0 {
		check.Detail += fmt.Sprintf("; skipped, because %s: %s", c.results[skipped[0]].Message, strings.Join(skipped, ", "))
	}
}
