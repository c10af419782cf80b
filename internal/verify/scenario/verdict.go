package scenario

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"path/filepath"
	"regexp"
	"slices"
	"time"

	"github.com/dustin/go-humanize/english"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/load/replay"
	"rowena.example/snownet/internal/operator/events"
	"rowena.example/snownet/internal/operator/inventory"
	"rowena.example/snownet/internal/platform/statefile"
	"rowena.example/snownet/internal/verify/finding"
	"rowena.example/snownet/internal/verify/report"
)

// maxFindingCount bounds the findings of a check. Its detail counts all.
const maxFindingCount = 20

// latencyLimitCheck is the finding.Finding.Check of a transfer that violates P3.
const latencyLimitCheck = "latency_limit"

const pageCacheNote = "A kill is a SIGKILL. The kernel keeps its page cache, so writes that were never synced survive. " +
	"This run tests recovery from crashes, and not the loss of unsynced writes in a real power cut."

// advicePattern matches from the clause of a message that names a snownet command, to the end of its line.
var advicePattern = regexp.MustCompile("(?m)(?:[:;.] |\n)[^:;.\n]*['`]snownet [a-z].*$")

// buildRun turns everything that the rehearsal recorded into the report.
func (r *rehearsal) buildRun() *report.Run {
	run := &report.Run{
		Version: report.FormatVersion, Name: r.Name, Description: r.Description, StartedAt: r.startedAt.UTC().Truncate(time.Second),
		TimeZero: r.timeZero.UTC().Truncate(time.Millisecond), Setup: r.describeSetup(), Replay: r.summary, Audit: r.auditReport,
		Total: report.Phase{Name: wholeRunName}, IsInterrupted: r.interruptErr != nil, ReleaseComparisons: r.listComparisons(),
	}
	if r.summary != nil {
		run.Samples, run.Events, run.Exercises, run.Notes = r.monitor.samples, r.listReportEvents(), r.listExercises(), slices.Clone(r.summary.Warnings)
	}
	run.Checks = r.listChecks(run)
	if run.KeptDirectory = r.keptDirectory; r.keptDirectory == "" {
		if r.startErr == nil {
			removeAdvice(run.Checks)
		}
		run.Checks = append(run.Checks, r.newErrorCheck("The network is deleted", "The network could not be deleted", "no process or file is left", r.cleanupErr))
	}
	if len(r.commandWords) > 0 {
		run.RepeatCommand = report.FormatCommand(append(slices.Clone(r.commandWords), "--seed", fmt.Sprint(r.Seed))...)
	}
	if slices.ContainsFunc(r.Timeline, func(step Step) bool { return step.Key == string(events.Kill) }) {
		run.Notes = append(run.Notes, pageCacheNote)
	}
	if r.slowestRowNote != "" {
		run.Notes = append(run.Notes, r.slowestRowNote)
	}
	run.Verdict = report.CombineVerdicts(run.Checks)
	return run
}

// listChecks fills in run's phases, and returns every check but that of the cleanup.
func (r *rehearsal) listChecks(run *report.Run) []report.Check {
	runChecks := []report.Check{r.newErrorCheck("The network starts", "The network did not start", fmt.Sprintf("%d validators", r.Network.NodeCount), r.startErr)}
	if r.interruptErr != nil {
		interrupt := finding.New(report.InterruptCheck, finding.Fail, finding.Location{Time: r.interruptedAt}, "%v", r.interruptErr)
		if r.startErr != nil { // The interrupt has ended the start.
			runChecks[0] = report.Check{Group: report.RunGroup, Name: runChecks[0].Name, Detail: r.startErr.Error()}
		}
		runChecks = append(runChecks, newFindingsCheck(report.RunGroup, "The rehearsal runs to its end", "The rehearsal was interrupted", "", []finding.Finding{interrupt}))
	}
	var measureErr error
	var releaseChecks []report.Check
	limitChecks := listSkippedLimits(r.Limits, wholeRunName)
	if r.summary != nil {
		limitChecks, measureErr = r.measurePhases(run)
		releaseChecks, runChecks = r.conformance.listChecks(r.monitor.listReleases()), append(runChecks, r.checkNodes()...)
	}
	for _, step := range r.Timeline {
		if r.summary == nil || !r.getStepResult(step).hasStarted {
			limitChecks = append(limitChecks, listSkippedLimits(step.Limits, step.Name)...)
		}
	}
	if r.startErr == nil {
		runChecks = append(runChecks, r.checkLoad(run, measureErr))
	}
	return slices.Concat(r.checkPromises(), releaseChecks, r.checkRequirements(), r.checkComparisons(), limitChecks, r.checkSteps(), runChecks)
}

// removeAdvice drops the commands that messages suggest, because their network has been deleted.
func removeAdvice(checks []report.Check) {
	for index := range checks {
		check := &checks[index]
		check.Detail = advicePattern.ReplaceAllString(check.Detail, "")
		for index, found := range check.Findings {
			check.Findings[index].Message = advicePattern.ReplaceAllString(found.Message, "")
		}
	}
}

// listReportEvents returns the faults and membership changes from time zero on.
func (r *rehearsal) listReportEvents() (listed []report.Event) {
	for _, event := range r.events {
		offset := time.UnixMilli(event.BeginUnixMs).Sub(r.timeZero.Truncate(time.Millisecond))
		if offset >= 0 && event.Action != events.Ready && len(event.Nodes) > 0 {
			listed = append(listed, report.Event{Seconds: report.RoundSeconds(offset), Action: string(event.Action), Nodes: event.Nodes})
		}
	}
	slices.SortStableFunc(listed, func(a, b report.Event) int { return cmp.Compare(a.Seconds, b.Seconds) })
	return listed
}

// newFindingsCheck returns a check that fails if there are violations, and otherwise passes. failure is its report.Check.Failure.
func newFindingsCheck(group report.Group, name, failure, detail string, violations []finding.Finding) report.Check {
	if len(violations) == 0 {
		return report.Check{Group: group, Name: name, Verdict: finding.Pass, Detail: detail}
	}
	slices.SortStableFunc(violations, func(x, y finding.Finding) int { return x.Time.Compare(y.Time) })
	return report.Check{Group: group, Name: name, Failure: failure, Verdict: finding.Fail, Detail: detail, Findings: violations[:min(len(violations), maxFindingCount)]}
}

// newErrorCheck returns a check of the run that fails with err, or passes with detail if err is nil.
func (r *rehearsal) newErrorCheck(name, failure, detail string, err error) report.Check {
	if err == nil {
		return newFindingsCheck(report.RunGroup, name, failure, detail, nil)
	}
	return newFindingsCheck(report.RunGroup, name, failure, "", []finding.Finding{finding.New("run", finding.Fail, finding.Location{Time: r.endedAt}, "%v", err)})
}

func (r *rehearsal) checkPromises() (checks []report.Check) {
	if r.auditErr != nil || r.auditReport == nil {
		cause := cmp.Or(r.auditErr, errors.New("the network did not start"))
		checks = append(checks, report.Check{Group: report.PromiseGroup, Name: "The audit finishes", Detail: cause.Error(), IsEvidenceMissing: true})
	}
	if r.auditReport == nil {
		return checks
	}
	for _, promise := range r.auditReport.Promises {
		check := report.Check{
			Group: report.PromiseGroup, Name: promise.ID + " " + promise.Title, Verdict: promise.Verdict, Detail: promise.Detail,
			Findings: slices.Clone(promise.Findings), IsEvidenceMissing: len(promise.MissingEvidence) > 0,
		}
		for index, found := range check.Findings {
			if found.Check == latencyLimitCheck && r.summary != nil && found.Time.After(r.timeZero) { // The audit gives the time of sending.
				check.Findings[index].Time = found.Time.Add(r.getUsualLatency(found.Time.Sub(r.timeZero)))
			}
		}
		if promise.ViolationCount > 0 {
			check.Detail = english.Plural(promise.ViolationCount, "violation", "") + "; " + promise.Detail
		}
		checks = append(checks, check)
	}
	return checks
}

func (r *rehearsal) checkLoad(run *report.Run, measureErr error) report.Check {
	const name, failure = "Every transfer gets a correct final answer", "A transfer got a wrong answer, or none"
	if r.summary == nil && r.interruptErr != nil {
		return report.Check{Group: report.RunGroup, Name: name, Detail: "skipped"}
	} else if r.summary == nil {
		return r.newErrorCheck(name, "The load failed", "", cmp.Or(r.loadErr, errors.New("the load gave no summary")))
	}
	summary := *r.summary
	summary.Interruption = "" // It has a check of its own, or is in loadErr.
	if r.interruptErr != nil {
		summary.Pending = 0 // The load did not wait for its last answers.
	}
	check := r.newErrorCheck(name, failure, "", errors.Join(r.loadErr, measureErr, summary.Check()))
	check.Detail = fmt.Sprintf("%d transfers: %d accepted, %d rejected, %d pending", summary.Submitted, summary.Accepted, summary.Rejected, r.summary.Pending)
	if check.Verdict == finding.Pass && r.summary.Pending > 0 {
		check.Verdict, check.IsEvidenceMissing = finding.Unchecked, true
	} else if index := slices.IndexFunc(summary.Series, func(second replay.Second) bool { return second.Pending > 0 }); index >= 0 && summary.Pending > 0 {
		second := float64(summary.Series[index].Second)
		check.Findings[0].Time = run.ConvertSeconds(r.findDelayBegin(second, second+1))
	}
	return check
}

// listUnexplained returns a finding for the first change of each node during which, or in the margin
// before which, the node had no event with one of actions.
func (r *rehearsal) listUnexplained(changes []nodeChange, check, description string, margin time.Duration, actions ...events.Action) []finding.Finding {
	byNode := map[string]finding.Finding{}
	for _, change := range slices.Backward(changes) {
		if !r.hasEvent(change.node, change.after.Add(-margin), change.before, actions...) {
			byNode[change.node] = finding.New(check, finding.Fail, finding.Location{Time: change.before, Node: change.node}, "%s (release %s) %s", change.node, change.release, description)
		}
	}
	return slices.Collect(maps.Values(byNode))
}

// findEarlyEvictions returns a finding for each time that the roster shrank without a reason.
func (r *rehearsal) findEarlyEvictions() (findings []finding.Finding) {
	timeout := cmp.Or(r.parameters, &chain.Parameters{}).EvictionTimeout()
	for _, decrease := range r.monitor.rosterDecreases {
		isRequested := slices.ContainsFunc(r.events, func(event events.Event) bool {
			return slices.Contains([]events.Action{events.Drain, events.Leave, events.Wipe, events.Recover}, event.Action) &&
				event.BeginUnixMs <= decrease.at.UnixMilli() && event.EndUnixMs >= decrease.at.Add(-rosterChangeTimeout).UnixMilli()
		})
		isReplacement := decrease.hasWaitingJoin && decrease.longestAbsence >= earlyEvictionTimeout
		if !isRequested && !isReplacement && decrease.longestAbsence < timeout {
			findings = append(findings, finding.New("early_eviction", finding.Fail, finding.Location{Time: decrease.at},
				"the roster shrank to %d, and no node had been absent for over %s; the eviction timeout is %s", decrease.size, decrease.longestAbsence.Round(100*time.Millisecond), timeout))
		}
	}
	return findings
}

func (r *rehearsal) checkNodes() []report.Check {
	newNodeCheck := func(name, failure string, violations []finding.Finding) report.Check {
		detail := fmt.Sprintf("%d samples of every node's status", len(r.monitor.samples))
		if len(violations) > 0 {
			detail = english.Plural(len(violations), "finding", "")
		}
		return newFindingsCheck(report.RunGroup, name, failure, detail, violations)
	}
	logCheck := newNodeCheck("No node logs an error", "A node logged an error", r.findLoggedErrors())
	if logCheck.Verdict == finding.Pass {
		logCheck.Detail = "the logs of " + inventory.FormatNodeCount(len(r.listKnownRecords()))
		if r.logSearch.err != nil {
			logCheck.Detail = r.logSearch.err.Error()
		}
		if len(r.logs) == 0 || r.logSearch.err != nil {
			logCheck.Verdict, logCheck.IsEvidenceMissing = finding.Unchecked, true
		}
	}
	checks := []report.Check{
		newNodeCheck("No node diverges", "A node diverged", r.findDivergences()),
		newNodeCheck("No node crashes by itself", "A node crashed", r.findCrashes()),
		newNodeCheck("No intact node loses its key or its membership", "An intact node lost its key or its membership", append(r.findEarlyEvictions(),
			r.listUnexplained(r.monitor.keyChanges, "key_change", "replaced its key, as after a damaged or restored disk", exitMargin, events.Wipe, events.Recover)...)),
		newNodeCheck("Every disk keeps what it should", "A disk does not keep what it should", slices.AppendSeq(r.findLostHeights(), maps.Values(r.monitor.storageViolations))),
		logCheck,
	}
	return append(checks, r.checkRecovery())
}

// checkSteps returns a check for each step but a plain wait that ran to its end.
func (r *rehearsal) checkSteps() (checks []report.Check) {
	for _, step := range r.Timeline {
		result := r.getStepResult(step)
		check := report.Check{Group: report.StepGroup, Name: step.Name, Detail: result.detail}
		switch _, isWait := step.Action.(*WaitAction); {
		case !result.hasStarted:
			check.Detail = "skipped"
		case result.isCanceled:
			check.Detail = fmt.Sprintf("canceled: %v", result.err)
		case result.err != nil:
			location := finding.Location{Time: r.timeZero.Add(result.window.End), Phase: step.Name, Node: nodeNamePattern.FindString(result.err.Error())}
			if path := getStepLogPath(step); statefile.Exists(filepath.Join(r.outputDirectory, path)) {
				location.Log = path
			}
			check = newFindingsCheck(check.Group, check.Name, fmt.Sprintf(`The step "%s" failed`, step.Name), fmt.Sprintf("line %d", step.Line), []finding.Finding{finding.New(step.Key, finding.Fail, location, "%v", result.err)})
		case isWait:
			continue
		default:
			check.Verdict = finding.Pass
		}
		checks = append(checks, check)
	}
	return checks
}

// nodeNamePattern finds the first node that an error names, whose log is the one to read.
var nodeNamePattern = regexp.MustCompile(`\bn[0-9]+\b`)
