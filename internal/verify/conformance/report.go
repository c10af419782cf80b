package conformance

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"

	"rowena.example/snownet/internal/operator/inventory"
	"rowena.example/snownet/internal/verify/finding"
)

// Report is the result of checking several nodes.
type Report struct {
	Verdict finding.Verdict `json:"verdict"`
	Nodes   []NodeReport    `json:"nodes"`
}

// CheckNodes checks one node after another.
func (s *Suite) CheckNodes(ctx context.Context, nodes []inventory.NodeStatus) *Report {
	report := &Report{Nodes: []NodeReport{}}
	var verdicts []finding.Verdict
	for _, node := range nodes {
		s.ledger.ReportProgress("checking %s, which runs release %s", node.Name, node.Release)
		checked := s.CheckNode(ctx, node)
		report.Nodes, verdicts = append(report.Nodes, checked), append(verdicts, checked.Verdict)
	}
	report.Verdict = finding.Combine(verdicts...)
	return report
}

// SelectByRelease returns one of statuses for each release that runs: a serving node if there is one.
func SelectByRelease(statuses []inventory.NodeStatus) (selected []inventory.NodeStatus) {
	byRelease := map[string]inventory.NodeStatus{}
	for _, status := range statuses {
		if previous, exists := byRelease[status.Release]; status.Detail != nil && (!exists || !previous.IsServing()) {
			byRelease[status.Release] = status
		}
	}
	for _, release := range slices.Sorted(maps.Keys(byRelease)) {
		selected = append(selected, byRelease[release])
	}
	return selected
}

// Format returns the report as text for a terminal.
func (r *Report) Format() string {
	var text strings.Builder
	for _, node := range r.Nodes {
		fmt.Fprintf(&text, "%s (release %s)\n", node.Node, node.Release)
		for _, result := range node.Results {
			label := result.Verdict.String()
			if result.IsSkipped {
				label = "skipped"
			}
			fmt.Fprintf(&text, "  %-9s %-22s %s\n", label, result.Check, result.Title)
			if result.Message != "" {
				fmt.Fprintf(&text, "      %s\n", finding.EscapeControls(result.String()))
			}
		}
	}
	fmt.Fprintf(&text, "check: %s (%d checks on %s)\n", r.Verdict, len(checks), inventory.FormatNodeCount(len(r.Nodes)))
	return text.String()
}
