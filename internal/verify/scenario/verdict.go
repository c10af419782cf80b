package scenario

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"runtime"
	"slices"
	"time"

	"github.com/dustin/go-humanize/english"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/load/replay"
	"rowena.example/snownet/internal/operator/cluster"
	"rowena.example/snownet/internal/operator/host"
	"rowena.example/snownet/internal/verify/finding"
	"rowena.example/snownet/internal/verify/report"
)

// maxEvidenceCount bounds the nodes that a check describes. Its detail counts all.
const maxEvidenceCount = 20

const pageCacheNote = "A kill is a SIGKILL. The kernel keeps its page cache, so writes that were never synced survive. " +
	"This run tests recovery from crashes, and not the loss of unsynced writes in a real power cut."

// buildRun turns everything that the rehearsal recorded into the report.
func (r *rehearsal) buildRun(startedAt time.Time) *report.Run {
	run := &report.Run{
		Version: report.FormatVersion, Name: r.Name, Description: r.Description, StartedAt: startedAt.UTC().Truncate(time.Second),
		Setup: r.describeSetup(), Replay: r.summary, Audit: r.auditReport, Total: report.Phase{Name: wholeRunName},
	}
	run.Checks = []report.Check{newErrorCheck(report.RunGroup, "The network starts", fmt.Sprintf("%d validators", r.Network.NodeCount), r.startErr)}
	if r.interruptErr != nil {
		run.Checks = append(run.Checks, newErrorCheck(report.RunGroup, "The rehearsal runs to its end", "", fmt.Errorf("interrupted: %w", r.interruptErr)))
	}
	var limitChecks []report.Check
	if r.summary != nil {
		run.Samples, run.Events, run.Notes = r.monitor.samples, r.listReportEvents(), slices.Clone(r.summary.Warnings)
		var err error
		limitChecks, err = r.measurePhases(run)
		r.loadErr = errors.Join(r.loadErr, err)
		run.Checks = append(run.Checks, r.checkNodes()...)
	}
	if r.startErr == nil {
		run.Checks = append(run.Checks, r.checkLoad())
	}
	run.Checks = append(run.Checks, newErrorCheck(report.RunGroup, "The network is deleted", "no process or file is left", r.cleanupErr))
	run.Checks = slices.Concat(r.checkPromises(), limitChecks, r.checkSteps(), run.Checks)
	if slices.ContainsFunc(r.Timeline, func(step Step) bool { return step.Action == Action(host.Kill) }) {
		run.Notes = append(run.Notes, pageCacheNote)
	}
	run.Verdict = report.CombineVerdicts(run.Checks)
	return run
}

func (r *rehearsal) describeSetup() report.Setup {
	setup := report.Setup{
		NodeCount: r.Network.NodeCount, AccountCount: r.Network.GetAccountCount(),
		HostCount: len(r.Network.HostAddresses), Rate: r.Load.Rate, DoubleSpend: r.Load.DoubleSpend, Trace: r.Load.TracePath,
		Seed: r.Seed, Release: r.Network.Release, Platform: runtime.GOOS + "/" + runtime.GOARCH, CoreCount: runtime.NumCPU(),
		BinaryHashes: r.binaryHashes,
	}
	if setup.Trace == "" {
		setup.Rate = cmp.Or(setup.Rate, replay.DefaultRate)
	}
	for _, roundTrip := range r.Network.SiteRoundTrips {
		setup.SiteRoundTrips = append(setup.SiteRoundTrips, roundTrip.String())
	}
	return setup
}

// listReportEvents returns the faults and membership changes from time zero on.
func (r *rehearsal) listReportEvents() (events []report.Event) {
	for _, event := range r.events {
		offset := time.UnixMilli(event.BeginUnixMs).Sub(r.timeZero.Truncate(time.Millisecond))
		if offset >= 0 && event.Action != cluster.EventReady && len(event.Nodes) > 0 {
			events = append(events, report.Event{Seconds: report.RoundSeconds(offset), Action: string(event.Action), Nodes: event.Nodes})
		}
	}
	slices.SortStableFunc(events, func(a, b report.Event) int { return cmp.Compare(a.Seconds, b.Seconds) })
	return events
}

// newErrorCheck returns a check that fails with err, or passes with detail if err is nil.
func newErrorCheck(group report.Group, name, detail string, err error) report.Check {
	if err != nil {
		return report.Check{Group: group, Name: name, Verdict: finding.Fail, Detail: err.Error()}
	}
	return report.Check{Group: group, Name: name, Verdict: finding.Pass, Detail: detail}
}

func (r *rehearsal) checkPromises() (checks []report.Check) {
	if r.auditErr != nil || r.auditReport == nil {
		cause := cmp.Or(r.auditErr, errors.New("the network did not start"))
		checks = append(checks, report.Check{Group: report.PromiseGroup, Name: "The audit finishes", Verdict: finding.Unchecked, Detail: cause.Error(), IsEvidenceMissing: true})
	}
	if r.auditReport == nil {
		return checks
	}
	for _, promise := range r.auditReport.Promises {
		check := report.Check{
			Group: report.PromiseGroup, Name: promise.ID + " " + promise.Title, Verdict: promise.Verdict, Detail: promise.Detail,
			Evidence: slices.Concat(promise.Violations, promise.MissingEvidence), IsEvidenceMissing: len(promise.MissingEvidence) > 0,
		}
		if promise.ViolationCount > 0 {
			check.Detail = english.Plural(promise.ViolationCount, "violation", "") + "; " + promise.Detail
		}
		checks = append(checks, check)
	}
	return checks
}

func (r *rehearsal) checkLoad() report.Check {
	const name = "Every transfer gets a correct final answer"
	if r.summary == nil {
		return newErrorCheck(report.RunGroup, name, "", r.loadErr)
	}
	summary := *r.summary
	summary.Interruption = "" // It has a check of its own, or is in loadErr.
	detail := fmt.Sprintf("%d transfers: %d accepted, %d rejected", summary.Submitted, summary.Accepted, summary.Rejected)
	check := newErrorCheck(report.RunGroup, name, detail, errors.Join(r.loadErr, summary.Check()))
	check.Evidence = summary.Violations
	return check
}

func (r *rehearsal) checkNodes() []report.Check {
	newNodeCheck := func(name, failure string, descriptions map[string]string) report.Check {
		if len(descriptions) == 0 {
			return newErrorCheck(report.RunGroup, name, fmt.Sprintf("%d samples of every node's status", len(r.monitor.samples)), nil)
		}
		check := newErrorCheck(report.RunGroup, name, "", fmt.Errorf("%s %s", cluster.FormatNodeCount(len(descriptions)), failure))
		check.Evidence = slices.Sorted(maps.Values(descriptions))[:min(len(descriptions), maxEvidenceCount)]
		return check
	}
	checks := []report.Check{
		newNodeCheck("No node diverges", "diverged", r.monitor.divergences),
		newNodeCheck("No node crashes by itself", "crashed", r.monitor.findCrashes(r.events)),
	}
	recovery := report.Check{Group: report.RunGroup, Name: "The other nodes serve at the end", Verdict: finding.Unchecked, Detail: "the rehearsal ended early"}
	if r.interruptErr == nil && r.monitor.latest != nil {
		if unrecovered, hasFault := r.monitor.findUnrecovered(); hasFault && len(unrecovered) > 0 {
			recovery.Detail = "some nodes are still paused, partitioned or stopped"
		} else if recovery = newNodeCheck(recovery.Name, fmt.Sprintf("did not serve within %s", recoveryTimeout), unrecovered); len(unrecovered) == 0 {
			recovery.Detail = fmt.Sprintf("%d nodes serve", r.monitor.latest.HealthCounts[client.HealthServing])
		}
	}
	return append(checks, recovery)
}

// checkSteps returns a check for each step that changes the network.
func (r *rehearsal) checkSteps() (checks []report.Check) {
	for index, step := range r.Timeline {
		var result stepResult
		if index < len(r.stepResults) {
			result = r.stepResults[index]
		}
		check := newErrorCheck(report.StepGroup, step.Name, result.detail, result.err)
		switch {
		case !result.hasStarted:
			check.Verdict, check.Detail = finding.Unchecked, "skipped"
		case result.isCanceled:
			check.Verdict, check.Detail = finding.Unchecked, "canceled: "+check.Detail
		case result.err != nil:
			check.Detail = fmt.Sprintf("line %d: %s", step.Line, check.Detail)
		}
		if step.Action != Wait {
			checks = append(checks, check)
		}
	}
	return checks
}
