package scenario

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"rowena.example/snownet/internal/load/explain"
	"rowena.example/snownet/internal/operator/events"
	"rowena.example/snownet/internal/operator/inventory"
	"rowena.example/snownet/internal/operator/observe"
	"rowena.example/snownet/internal/operator/plan"
	"rowena.example/snownet/internal/verify/finding"
	"rowena.example/snownet/internal/verify/report"
)

const (
	// The last readLogLineCount lines of up to maxReadLogCount nodes are read for crashes and exercises. Every log is searched for errors.
	readLogLineCount = 2000
	maxReadLogCount  = 64
	// logDirectoryName, in the output directory, receives up to maxSavedLogCount of those logs.
	logDirectoryName = "logs"
	maxSavedLogCount = 20

	explainTimeout = 20 * time.Second
)

// The messages of a node's log that show what it has done. TestUpgradeExercisesTheCandidate fails if one changes.
const (
	logStarted    = "node started"
	logRestored   = "restored state"
	logStored     = "stored snapshot"
	logDownloaded = "downloaded snapshot"
	logLeft       = "left the roster"
)

// logRecord is the part of a node's log line that a rehearsal reads.
type logRecord struct {
	Time        time.Time `json:"time"`
	Level       string    `json:"level"`
	Message     string    `json:"msg"`
	Release     string    `json:"release"`
	ValidatorID string    `json:"validator_id"`
	Height      uint64    `json:"height"`
	// Difference says at which transfer and account the node's results differ from a proposer's.
	Difference string `json:"difference"`
	line       string
	// writtenAt dates a line that states no Time. It is zero if the host does not tell.
	writtenAt time.Time
}

// readLogs keeps the ends of the most telling logs in memory, because the network is deleted next.
func (r *rehearsal) readLogs(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, cleanupTimeout)
	defer cancel()
	statuses, err := r.network.GetStatus(ctx, plan.Selector{})
	if err != nil {
		return // The network was not created.
	}
	nodes := slices.DeleteFunc(statuses.Nodes, func(node inventory.NodeStatus) bool { return node.Unmanaged || node.State == inventory.Creating })
	r.searchLogs(ctx, inventory.ListNames(nodes))
	slices.Reverse(nodes)
	suspects := map[string]bool{}
	for _, check := range r.buildRun().Checks {
		for _, found := range check.Findings {
			suspects[found.Node] = true
		}
	}
	getRank := func(node inventory.NodeStatus) int {
		switch {
		case suspects[node.Name]:
			return 0
		case !node.IsServing():
			return 1
		case r.hasEvent(node.Name, r.startedAt, time.Now(), events.Kill, events.Wipe):
			return 2
		}
		return 3
	}
	slices.SortStableFunc(nodes, func(x, y inventory.NodeStatus) int { return cmp.Compare(getRank(x), getRank(y)) })
	r.loggedNodes = inventory.ListNames(nodes[:min(len(nodes), maxReadLogCount)])
	r.logs = r.readNodeLogs(ctx, r.loggedNodes)
	maps.Copy(r.logs, r.deletedLogs)
	for name, records := range r.logs {
		if r.monitor != nil {
			r.recordLoggedExercises(name, records)
		}
	}
}

func (r *rehearsal) readNodeLogs(ctx context.Context, names []string) map[string][]logRecord {
	logs, err := r.readLogRecords(ctx, observe.LogOptions{Selector: plan.Selector{Names: names}, LineCount: readLogLineCount})
	if err != nil {
		r.network.ReportProgress("read the nodes' logs: %v", err)
	}
	return logs
}

func (r *rehearsal) readLogRecords(ctx context.Context, options observe.LogOptions) (map[string][]logRecord, error) {
	logs := map[string][]logRecord{}
	err := r.network.ReadLogs(ctx, options, func(line observe.LogLine) error {
		record := logRecord{line: line.Text, writtenAt: line.Time}
		_ = json.Unmarshal([]byte(line.Text), &record) // A stack dump is not JSON.
		logs[line.Node] = append(logs[line.Node], record)
		return nil
	})
	return logs, err
}

// logSearch is what the hosts have found in the whole logs of the nodes.
type logSearch struct {
	mutex sync.Mutex
	// matches has an entry for each searched node, with at least its first error and its first difference.
	matches map[string][]logRecord
	// err says why a part of the logs was not searched.
	err error
}

// searchLogs adds the whole logs of the named nodes to r.logSearch.
func (r *rehearsal) searchLogs(ctx context.Context, names []string) {
	if len(names) == 0 {
		return
	}
	logs, err := r.readLogRecords(ctx, observe.LogOptions{
		Selector: plan.Selector{Names: names}, LineCount: math.MaxInt32, Since: time.Since(r.startedAt), Substrings: []string{`"level":"ERROR"`, `"difference":`},
	})
	search := &r.logSearch
	search.mutex.Lock()
	defer search.mutex.Unlock()
	if search.err = cmp.Or(search.err, err); search.matches == nil {
		search.matches = map[string][]logRecord{}
	}
	for _, name := range names {
		matches := slices.DeleteFunc(logs[name], func(record logRecord) bool { return !r.isLoggedError(record) && record.Difference == "" })
		search.matches[name] = append(search.matches[name], matches...)
	}
}

// listKnownRecords returns, for each node, the matches of the search and then the end of its log.
func (r *rehearsal) listKnownRecords() map[string][]logRecord {
	r.logSearch.mutex.Lock()
	defer r.logSearch.mutex.Unlock()
	records := map[string][]logRecord{}
	for _, logs := range [...]map[string][]logRecord{r.logSearch.matches, r.logs} {
		for name := range logs {
			records[name] = append(records[name], logs[name]...)
		}
	}
	return records
}

// keepDeletedLogs adds logs to r.deletedLogs. It keeps up to maxSavedLogCount logs with an error or
// a crash whole, and of the others only the records that show an exercise.
func (r *rehearsal) keepDeletedLogs(logs map[string][]logRecord) {
	r.deletedLogsMutex.Lock()
	defer r.deletedLogsMutex.Unlock()
	for name, records := range logs {
		if _, hasCrashed := r.findStackDump(records); (hasCrashed || slices.ContainsFunc(records, r.isLoggedError)) && r.failedLogCount < maxSavedLogCount {
			r.deletedLogs[name] = records
			r.failedLogCount++
		} else {
			r.deletedLogs[name] = listExerciseRecords(records)
		}
	}
}

// listExerciseRecords returns the records that recordLoggedExercises needs, in a new slice.
func listExerciseRecords(records []logRecord) (listed []logRecord) {
	for _, record := range records {
		if slices.Contains([]string{logStarted, logRestored, logStored, logDownloaded, logLeft}, record.Message) {
			listed = append(listed, record)
		}
	}
	return slices.Clone(slices.CompactFunc(listed, func(x, y logRecord) bool { return x.Message == logStored && y.Message == logStored }))
}

func (r *rehearsal) isLoggedError(record logRecord) bool {
	return record.Level == "ERROR" && !record.Time.Before(r.startedAt)
}

// explainSlowestRow asks the network, while it still runs, where the slowest transfer's time went.
func (r *rehearsal) explainSlowestRow(ctx context.Context) {
	isLatencyProblem := func(check report.Check) bool {
		return check.Group == report.LimitGroup || strings.HasPrefix(check.Name, "P3")
	}
	if !slices.ContainsFunc(r.buildRun().ListProblems(), isLatencyProblem) {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, explainTimeout)
	defer cancel()
	rows, rowsErr := explain.FindSlowestRows(r.getResultsPath(), 1, nil)
	explainer, explainerErr := explain.New(ctx, r.network)
	if errors.Join(rowsErr, explainerErr) != nil || len(rows) == 0 {
		return // The checks report a load or a network that failed.
	}
	if explanation, err := explainer.ExplainRow(ctx, rows[0]); err == nil {
		r.slowestRowNote = fmt.Sprintf("The slowest transfer is row %d of %s: %s", rows[0].Index, ResultsFileName, explanation.Cause.Message)
	}
}

// findLoggedErrors returns the first error that each node has logged during the rehearsal.
func (r *rehearsal) findLoggedErrors() (findings []finding.Finding) {
	for name, records := range r.listKnownRecords() {
		if index := slices.IndexFunc(records, r.isLoggedError); index >= 0 {
			findings = append(findings, finding.New("logged_error", finding.Fail, finding.Location{Time: records[index].Time, Node: name}, "%s logged %.600s", name, records[index].line))
		}
	}
	return findings
}

// findDivergences returns a finding for each node that has diverged, and for the first difference between
// results that any has logged. A faulty proposer causes such a difference before it diverges.
func (r *rehearsal) findDivergences() []finding.Finding {
	findings := slices.Collect(maps.Values(r.monitor.divergences))
	var first finding.Finding
	for name, records := range r.listKnownRecords() {
		index := slices.IndexFunc(records, func(record logRecord) bool { return record.Difference != "" && !record.Time.Before(r.startedAt) })
		if index >= 0 && (first.Node == "" || records[index].Time.Before(first.Time)) {
			location := finding.Location{Time: records[index].Time, Node: name, Height: records[index].Height}
			first = finding.New("difference", finding.Fail, location, "%s", records[index].Difference)
		}
	}
	if first.Node != "" {
		findings = append(findings, first)
	}
	return findings
}

// saveLogs writes the logs that may explain a run that did not pass, and links its findings to them.
func (r *rehearsal) saveLogs(run *report.Run) (err error) {
	if run.Verdict == finding.Pass {
		return nil
	}
	var names []string
	for _, problem := range run.ListProblems() {
		for _, found := range problem.Findings {
			names = append(names, found.Node)
		}
	}
	pathsByNode := map[string]string{}
	for _, name := range append(names, r.loggedNodes...) {
		if len(r.logs[name]) == 0 || pathsByNode[name] != "" || len(pathsByNode) == maxSavedLogCount {
			continue
		}
		var text strings.Builder
		for _, record := range r.logs[name] {
			text.WriteString(record.line + "\n")
		}
		path := filepath.Join(logDirectoryName, name+".log")
		err = errors.Join(err, os.MkdirAll(filepath.Join(r.outputDirectory, logDirectoryName), 0o755), os.WriteFile(filepath.Join(r.outputDirectory, path), []byte(text.String()), 0o644))
		pathsByNode[name], run.Logs = path, append(run.Logs, path)
	}
	slices.Sort(run.Logs)
	for _, check := range run.Checks {
		for index, found := range check.Findings {
			check.Findings[index].Log = cmp.Or(found.Log, pathsByNode[found.Node])
		}
	}
	return err
}
