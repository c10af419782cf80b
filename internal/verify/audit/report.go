package audit

import (
	"fmt"
	"strings"
	"sync"

	"rowena.example/snownet/internal/verify/finding"
)

// maxFindings caps the violations of a Promise, and its missing evidence. Later violations are only counted.
const maxFindings = 10

// Promise is the result for one of P1 to P5.
type Promise struct {
	ID      string          `json:"id"`
	Title   string          `json:"title"`
	Verdict finding.Verdict `json:"verdict"`
	// Detail says what was checked, or why nothing was.
	Detail         string `json:"detail"`
	ViolationCount int    `json:"violation_count"`
	// Findings has the first violations, and what should have been checked and could not be.
	Findings []finding.Finding `json:"findings,omitempty"`
	// Violations and MissingEvidence are the messages of those two kinds of Findings.
	Violations      []string `json:"violations,omitempty"`
	MissingEvidence []string `json:"missing_evidence,omitempty"`
	// Omissions repeats the MissingEvidence about checks that this program cannot make.
	Omissions []string `json:"omissions,omitempty"`
}

// Coverage is the extent of the evidence.
type Coverage struct {
	// NodeCount excludes nodes that were drained before the audit saw them.
	NodeCount         int `json:"node_count"`
	ComparedNodeCount int `json:"compared_node_count"`
	// UncomparedNodes maps a node's name to the reason why its chain was not compared.
	UncomparedNodes map[string]string `json:"uncompared_nodes,omitempty"`
	// FromHeight to ToHeight were checked for hash links.
	FromHeight uint64 `json:"from_height"`
	ToHeight   uint64 `json:"to_height"`
	// ReplayedFromHeight to ToHeight were replayed in the model ledger without an omission.
	ReplayedFromHeight uint64          `json:"replayed_from_height"`
	TransferCount      uint64          `json:"transfer_count"`
	BalanceCount       uint64          `json:"balance_count"`
	AnswerCount        uint64          `json:"answer_count"`
	ReadCount          uint64          `json:"read_count"`
	Latency            LatencyCoverage `json:"latency"`
}

// Report is the result of an audit.
type Report struct {
	// Verdict is Fail if any promise fails, else Unchecked if any has MissingEvidence, else Pass.
	Verdict  finding.Verdict `json:"verdict"`
	Promises []Promise       `json:"promises"`
	Coverage Coverage        `json:"coverage"`
}

// Format returns the report as text for a terminal.
func (r *Report) Format() string {
	var lines []string
	for _, promise := range r.Promises {
		lines = append(lines, fmt.Sprintf("%s %-9s %s: %s", promise.ID, promise.Verdict, promise.Title, promise.Detail))
		for _, found := range promise.Findings {
			label := "not checked"
			if found.Verdict == finding.Fail {
				label = "violation"
			}
			lines = append(lines, fmt.Sprintf("    %s: %s", label, found))
		}
		if omitted := promise.ViolationCount - len(promise.Violations); omitted > 0 {
			lines = append(lines, fmt.Sprintf("    and %d more violations", omitted))
		}
	}
	coverage := r.Coverage
	lines = append(lines, fmt.Sprintf("audit: %s (%d of %d nodes, heights %d to %d)\n",
		r.Verdict, coverage.ComparedNodeCount, coverage.NodeCount, coverage.FromHeight, coverage.ToHeight))
	return strings.Join(lines, "\n")
}

// findings collects the results of all checks. It is safe for concurrent use.
type findings struct {
	reportProgress func(format string, arguments ...any)

	mutex       sync.Mutex
	promises    [promiseCount]Promise
	hasEvidence [promiseCount]bool
}

func (f *findings) recordViolation(check check, location finding.Location, format string, arguments ...any) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	promise := &f.promises[check.promise]
	if promise.ViolationCount++; promise.ViolationCount <= maxFindings {
		found := finding.New(check.name, finding.Fail, location, format, arguments...)
		promise.Findings, promise.Violations = append(promise.Findings, found), append(promise.Violations, found.Message)
	}
	if promise.ViolationCount == 1 {
		f.reportProgress("P%d violated: %s", check.promise+1, promise.Violations[0])
	}
}

func (f *findings) recordMissingEvidence(check check, location finding.Location, format string, arguments ...any) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if promise := &f.promises[check.promise]; len(promise.MissingEvidence) < maxFindings {
		found := finding.New(check.name, finding.Unchecked, location, format, arguments...)
		promise.Findings, promise.MissingEvidence = append(promise.Findings, found), append(promise.MissingEvidence, found.Message)
	}
}

func (f *findings) recordOmission(check check, location finding.Location, format string, arguments ...any) {
	f.recordMissingEvidence(check, location, format, arguments...)
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.promises[check.promise].Omissions = append(f.promises[check.promise].Omissions, fmt.Sprintf(format, arguments...))
}

// recordDetail sets a promise's Detail, and whether there is enough evidence for it to pass.
func (f *findings) recordDetail(index promiseIndex, hasEvidence bool, format string, arguments ...any) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.promises[index].Detail, f.hasEvidence[index] = fmt.Sprintf(format, arguments...), hasEvidence
}

// addNote appends to the detail of a promise, which recordDetail must have set.
func (f *findings) addNote(index promiseIndex, format string, arguments ...any) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.promises[index].Detail += "; " + fmt.Sprintf(format, arguments...)
}

func (f *findings) buildReport(coverage Coverage) *Report {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	report := &Report{Coverage: coverage}
	var verdicts []finding.Verdict
	for index, promise := range f.promises {
		promise.ID, promise.Title = fmt.Sprintf("P%d", index+1), promiseTitles[index]
		switch {
		case promise.ViolationCount > 0:
			promise.Verdict = finding.Fail
		case len(promise.MissingEvidence) == 0 && f.hasEvidence[index]:
			promise.Verdict = finding.Pass
		}
		if isApplicable := f.hasEvidence[index] || len(promise.Findings) > 0; isApplicable {
			verdicts = append(verdicts, promise.Verdict)
		}
		report.Promises = append(report.Promises, promise)
	}
	report.Verdict = finding.Combine(verdicts...)
	return report
}
