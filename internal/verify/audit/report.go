package audit

import (
	"fmt"
	"strings"
	"sync"
)

// maxMessages caps each list of messages in a Promise. Later violations are only counted.
const maxMessages = 10

// Verdict is the result for one promise, or for a whole audit.
type Verdict string

const (
	// Pass means that there was evidence, and that none of it violates the promise.
	Pass Verdict = "pass"
	// Fail means that there was at least one violation.
	Fail Verdict = "fail"
	// Unchecked means that the promise's conditions never arose, or that evidence was unavailable.
	Unchecked Verdict = "unchecked"
)

type promiseIndex int

const (
	durability   promiseIndex = iota // P1
	agreement                        // P2
	latency                          // P3
	partitioning                     // P4
	freshness                        // P5
	promiseCount
)

var promiseTitles = [promiseCount]string{
	"final answers are durable",
	"nodes agree on one valid chain",
	"conflict-free transfers take at most 2 s",
	"a side without a quorum stalls, then resumes",
	"reads are served only after catching up",
}

// Promise is the result for one of P1 to P5.
type Promise struct {
	ID      string  `json:"id"`
	Title   string  `json:"title"`
	Verdict Verdict `json:"verdict"`
	// Detail says what was checked, or why nothing was.
	Detail         string `json:"detail"`
	ViolationCount int    `json:"violation_count"`
	// Violations describes the first violations.
	Violations []string `json:"violations,omitempty"`
	// MissingEvidence names what should have been checked and could not be.
	MissingEvidence []string `json:"missing_evidence,omitempty"`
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
	ReplayedFromHeight uint64 `json:"replayed_from_height"`
	TransferCount      uint64 `json:"transfer_count"`
	BalanceCount       uint64 `json:"balance_count"`
	AnswerCount        uint64 `json:"answer_count"`
	ReadCount          uint64 `json:"read_count"`
}

// Report is the result of an audit.
type Report struct {
	// Verdict is Fail if any promise fails, else Unchecked if any has MissingEvidence, else Pass.
	Verdict  Verdict   `json:"verdict"`
	Promises []Promise `json:"promises"`
	Coverage Coverage  `json:"coverage"`
}

// Format returns the report as text for a terminal.
func (r *Report) Format() string {
	var lines []string
	for _, promise := range r.Promises {
		lines = append(lines, fmt.Sprintf("%s %-9s %s: %s", promise.ID, promise.Verdict, promise.Title, promise.Detail))
		for _, violation := range promise.Violations {
			lines = append(lines, "    violation: "+violation)
		}
		if omitted := promise.ViolationCount - len(promise.Violations); omitted > 0 {
			lines = append(lines, fmt.Sprintf("    and %d more violations", omitted))
		}
		for _, missing := range promise.MissingEvidence {
			lines = append(lines, "    not checked: "+missing)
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

func (f *findings) recordViolation(index promiseIndex, format string, arguments ...any) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	promise := &f.promises[index]
	if promise.ViolationCount++; promise.ViolationCount <= maxMessages {
		promise.Violations = append(promise.Violations, fmt.Sprintf(format, arguments...))
	}
	if promise.ViolationCount == 1 {
		f.reportProgress("P%d violated: %s", index+1, promise.Violations[0])
	}
}

func (f *findings) recordMissingEvidence(index promiseIndex, format string, arguments ...any) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if promise := &f.promises[index]; len(promise.MissingEvidence) < maxMessages {
		promise.MissingEvidence = append(promise.MissingEvidence, fmt.Sprintf(format, arguments...))
	}
}

// recordDetail sets a promise's Detail, and whether there is enough evidence for it to pass.
func (f *findings) recordDetail(index promiseIndex, hasEvidence bool, format string, arguments ...any) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.promises[index].Detail, f.hasEvidence[index] = fmt.Sprintf(format, arguments...), hasEvidence
}

func (f *findings) buildReport(coverage Coverage) *Report {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	report := &Report{Verdict: Pass, Coverage: coverage}
	for index, promise := range f.promises {
		promise.ID, promise.Title, promise.Verdict = fmt.Sprintf("P%d", index+1), promiseTitles[index], Unchecked
		switch {
		case promise.ViolationCount > 0:
			promise.Verdict, report.Verdict = Fail, Fail
		case len(promise.MissingEvidence) > 0 && report.Verdict == Pass:
			report.Verdict = Unchecked
		case len(promise.MissingEvidence) == 0 && f.hasEvidence[index]:
			promise.Verdict = Pass
		}
		report.Promises = append(report.Promises, promise)
	}
	return report
}
