package scenario

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/goccy/go-yaml/ast"

	"rowena.example/snownet/internal/operator/events"
	"rowena.example/snownet/internal/verify/finding"
	"rowena.example/snownet/internal/verify/report"
)

// exercise is something that a release can break, and that a rehearsal shows only if it happens.
type exercise string

const (
	runBesideOther         exercise = "run_beside_other_release"
	proposeBlocks          exercise = "propose_blocks"
	writeSnapshot          exercise = "write_snapshot"
	restoreSnapshot        exercise = "restore_snapshot"
	restoreForeignSnapshot exercise = "restore_other_release_snapshot"
	recoverFromCrash       exercise = "recover_from_crash"
	useStateSync           exercise = "use_state_sync"
	serveStateSync         exercise = "serve_state_sync"
	backfillHistory        exercise = "backfill_history"
	pruneHistory           exercise = "prune_history"
	joinRoster             exercise = "join_roster"
	leaveRoster            exercise = "leave_roster"
)

var allExercises = []exercise{
	runBesideOther, proposeBlocks, writeSnapshot, restoreSnapshot, restoreForeignSnapshot, recoverFromCrash,
	useStateSync, serveStateSync, backfillHistory, pruneHistory, joinRoster, leaveRoster,
}

// exerciseLog holds the first time that each release did each exercise.
type exerciseLog map[string]map[exercise]finding.Location

func (l exerciseLog) recordExercise(release string, done exercise, node string, at time.Time) {
	if release == "" {
		return
	}
	if l[release] == nil {
		l[release] = map[exercise]finding.Location{}
	}
	if first, exists := l[release][done]; !exists || at.Before(first.Time) {
		l[release][done] = finding.Location{Time: at, Node: node}
	}
}

func decodeRequirements(d *fileDecoder) decoder {
	names := []string{"all"}
	for _, known := range allExercises {
		names = append(names, string(known))
	}
	return decodeEntries(func(release string, node ast.Node) error {
		d.requirementChecks = append(d.requirementChecks, func() error {
			if release != d.Network.Release && !slices.Contains(d.referencedReleases, release) {
				return attachLine(node, "require", fmt.Errorf("the scenario never runs the release %q", release))
			}
			return nil
		})
		return decodeSequence(decodeAndStore(func(name *string) decoder {
			return decodeScalar(name, "one of "+strings.Join(names, ", "), func(text string) (string, bool) { return text, slices.Contains(names, text) })
		}, func(name string) {
			if name == "all" {
				d.Requirements[release] = allExercises
			} else {
				d.Requirements[release] = append(slices.Clip(d.Requirements[release]), exercise(name))
			}
		}))(node)
	})
}

// recordLoggedExercises adds what one node's log shows.
func (r *rehearsal) recordLoggedExercises(node string, records []logRecord) {
	var process logRecord
	// snapshotRelease wrote or downloaded the node's newest snapshot.
	var snapshotRelease string
	// isRestoring holds from a start until the node has loaded its disk, or has resorted to a download.
	isRestoring, isAfterCrash := false, false
	for _, record := range records {
		recordExercise := func(done exercise) {
			if !record.Time.Before(r.startedAt) { // A saved network brings its old logs.
				r.monitor.exercises.recordExercise(process.Release, done, node, record.Time)
			}
		}
		switch record.Message {
		case logStarted:
			if record.ValidatorID != process.ValidatorID {
				snapshotRelease = "" // The data directory is new.
			} else if process.Time.Before(r.startedAt) && snapshotRelease == record.Release {
				snapshotRelease = "" // In a saved network, that name may have meant another binary.
			}
			isAfterCrash = record.ValidatorID == process.ValidatorID && r.hasEvent(node, process.Time, record.Time, events.Kill)
			process, isRestoring = record, true
		case logStored:
			snapshotRelease = process.Release
			recordExercise(writeSnapshot)
		case logRestored:
			if !isRestoring {
				continue
			}
			if isRestoring = false; snapshotRelease == process.Release {
				recordExercise(restoreSnapshot)
			} else if snapshotRelease != "" {
				recordExercise(restoreForeignSnapshot)
			}
			if isAfterCrash {
				recordExercise(recoverFromCrash)
			}
		case logDownloaded:
			snapshotRelease, isRestoring = r.monitor.findOnlyRelease(record.Time), false
			recordExercise(useStateSync)
			r.monitor.exercises.recordExercise(snapshotRelease, serveStateSync, "", record.Time)
		case logLeft:
			recordExercise(leaveRoster)
		}
	}
}

// hasEvent reports whether an event with one of actions applied to node at some time between after and before.
func (r *rehearsal) hasEvent(node string, after, before time.Time, actions ...events.Action) bool {
	return slices.ContainsFunc(r.events, func(event events.Event) bool {
		return event.BeginUnixMs <= before.UnixMilli() && event.EndUnixMs >= after.UnixMilli() && slices.Contains(actions, event.Action) && slices.Contains(event.Nodes, node)
	})
}

// listExercises returns every exercise of every release that ran, done or not.
func (r *rehearsal) listExercises() (listed []report.Exercise) {
	for _, release := range r.monitor.listReleases() {
		for _, known := range allExercises {
			entry := report.Exercise{Release: release, Name: string(known)}
			if first, isDone := r.monitor.exercises[release][known]; isDone {
				entry.Seconds, entry.Node = new(report.RoundSeconds(max(0, first.Time.Sub(r.timeZero)))), first.Node
			}
			listed = append(listed, entry)
		}
	}
	return listed
}

// checkRequirements returns a check for each release under the key "require". After a complete
// timeline, a missing exercise means that the release avoided it, such as by a fallback.
func (r *rehearsal) checkRequirements() (checks []report.Check) {
	for _, release := range slices.Sorted(maps.Keys(r.Requirements)) {
		check := report.Check{Group: report.ConformanceGroup, Name: fmt.Sprintf("Release %s does what the scenario requires", release), Detail: "skipped: the timeline did not finish"}
		if r.hasFinishedTimeline() {
			var missing []finding.Finding
			for _, required := range r.Requirements[release] {
				if _, isDone := r.monitor.exercises[release][required]; !isDone {
					missing = append(missing, finding.New(string(required), finding.Fail, finding.Location{Time: r.endedAt}, "no node of release %s was seen to %s", release, strings.ReplaceAll(string(required), "_", " ")))
				}
			}
			check = newFindingsCheck(check.Group, check.Name, fmt.Sprintf("Release %s did not do what the scenario requires", release), fmt.Sprintf("%d of %d exercises", len(r.Requirements[release])-len(missing), len(r.Requirements[release])), missing)
		}
		checks = append(checks, check)
	}
	return checks
}
