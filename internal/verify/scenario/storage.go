package scenario

import (
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/operator/events"
	"rowena.example/snownet/internal/operator/inventory"
	"rowena.example/snownet/internal/verify/finding"
)

// Peers repair what one node's storage loses, so these faults rarely reach a client. The checks
// follow docs/storage.md.

// maxSnapshotCount is the newest three, one checkpoint, and one that is about to replace the oldest.
const maxSnapshotCount = 5

// checkStorage records a serving node's first violation. last is its previous status, or nil.
func (m *monitor) checkStorage(status inventory.NodeStatus, last *client.Status, at time.Time) {
	recordViolation := func(check, format string, arguments ...any) {
		if _, isKnown := m.storageViolations[status.Name]; !isKnown {
			location := finding.Location{Time: at, Node: status.Name, Height: status.AcceptedHeight}
			m.storageViolations[status.Name] = finding.New(check, finding.Fail, location, "%s (release %s) "+format, append([]any{status.Name, status.Release}, arguments...)...)
		}
	}
	current := status.Detail
	if last != nil && last.Archive && current.Archive && last.ValidatorID == current.ValidatorID && getLowestHeight(current) > getLowestHeight(last) {
		recordViolation("archive_history", "is an archive node, and no longer stores height %d", getLowestHeight(last))
	}
	if status.Host == inventory.LocalHost && status.DataDirectory != "" {
		if paths, _ := fs.Glob(os.DirFS(filepath.Join(status.DataDirectory, "snapshots")), "*.snapshot"); len(paths) > maxSnapshotCount {
			recordViolation("snapshot_count", "keeps %d snapshots, expected at most %d", len(paths), maxSnapshotCount)
		}
	}
}

// findLostHeights returns a finding for each start at which a node restored less than its previous
// process had reported as durable. After a change of release it may lack a readable snapshot instead.
func (r *rehearsal) findLostHeights() (findings []finding.Finding) {
	for _, exit := range r.monitor.exits {
		records := r.logs[exit.node]
		startIndex := slices.IndexFunc(records, func(record logRecord) bool { return record.Message == logStarted && record.Time.After(exit.after) })
		if startIndex < 0 || records[startIndex].Release != exit.release {
			continue
		}
		records = records[startIndex:]
		index := slices.IndexFunc(records, func(record logRecord) bool { return record.Message == logRestored })
		if index >= 0 && records[index].Height < exit.height && !r.hasEvent(exit.node, exit.after.Add(-exitMargin), records[index].Time, events.Wipe, events.Recover) {
			location := finding.Location{Time: records[index].Time, Node: exit.node, Height: records[index].Height}
			findings = append(findings, finding.New("restored_height", finding.Fail, location,
				"%s (release %s) restored height %d from its disk, and had accepted height %d before", exit.node, exit.release, records[index].Height, exit.height))
		}
	}
	return findings
}
