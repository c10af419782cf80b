package inventory

import (
	"cmp"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/dustin/go-humanize/english"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/platform/collections"
)

// NumberPattern matches the parts in which two reasons with the same cause differ.
var NumberPattern = regexp.MustCompile(`[0-9a-f]{16,}|[0-9][0-9.:]*`)

// OutlierGroup is a set of nodes that need attention for the same cause.
type OutlierGroup struct {
	Health string `json:"health"`
	// Reason is the first node's. The others' differ at most in numbers and hashes, and then it says so.
	Reason string   `json:"reason"`
	Nodes  []string `json:"nodes"`
	Hosts  []string `json:"hosts"`
	Sites  []string `json:"sites"`
}

func (g OutlierGroup) String() string {
	location := "site " + FormatNames(g.Sites)
	if g.Hosts[0] != LocalHost {
		location += "; host " + FormatNames(g.Hosts)
	}
	return fmt.Sprintf("%d %s (%s): %s [%s]", len(g.Nodes), g.Health, g.Reason, FormatNames(g.Nodes), location)
}

// FormatNodeCount returns "1 node" or "2 nodes".
func FormatNodeCount(count int) string { return english.Plural(count, "node", "") }

// explainOutlier returns why the node needs attention, or "".
func explainOutlier(status NodeStatus) string {
	var causes []string
	if !status.IsServing() {
		causes = append(causes, cmp.Or(status.Reason, "no reason given"))
	} else if !status.Detail.Voting {
		causes = append(causes, cmp.Or(status.Reason, "not voting yet"))
	}
	if status.ReservedBy != "" && len(causes) > 0 {
		causes = append(causes, "reserved by "+status.ReservedBy)
	}
	if len(status.Cuts) > 0 {
		causes = append(causes, "partitioned by an operator")
	}
	for _, fault := range status.LinkFaults {
		causes = append(causes, "degraded by an operator: "+fault)
	}
	if status.Detail != nil {
		if progress := status.Detail.Sync; progress.Phase != "" && (progress.LagBlocks > 0 || progress.EtaMs > 0) {
			causes = append(causes, formatProgress(progress, status.Archive))
		}
		causes = append(causes, status.Detail.Warnings...)
	}
	return strings.Join(causes, "; ")
}

// formatProgress leaves out the rate and the time left while the node has no estimate. An archive's
// backfill has its own text, so that it is not grouped with the short ones of other nodes.
func formatProgress(progress client.SyncStatus, isArchive bool) string {
	if isArchive && progress.Phase == "backfill" {
		progress.Phase = "archive backfill"
	}
	text := fmt.Sprintf("%s: %d blocks left", progress.Phase, progress.LagBlocks)
	if progress.EtaMs > 0 {
		text += fmt.Sprintf(" at %.0f blocks/s, about %.0f s", progress.BlocksPerSecond, float64(progress.EtaMs)/1000)
	}
	return text
}

// GroupOutliers returns the groups, largest first.
func GroupOutliers(statuses []NodeStatus) []OutlierGroup {
	groups, indexByCause := []OutlierGroup{}, map[string]int{}
	hasDifferentFigures := map[int]bool{}
	for _, status := range statuses {
		reason := explainOutlier(status)
		if reason == "" {
			continue
		}
		cause := status.Health + NumberPattern.ReplaceAllString(reason, "")
		index, exists := indexByCause[cause]
		if !exists {
			index, indexByCause[cause] = len(groups), len(groups)
			groups = append(groups, OutlierGroup{Health: status.Health, Reason: reason})
		}
		group := &groups[index]
		group.Nodes = append(group.Nodes, status.Name)
		if group.Reason != reason && !hasDifferentFigures[index] {
			group.Reason, hasDifferentFigures[index] = group.Reason+"; these are the figures of "+group.Nodes[0], true
		}
		group.Hosts, group.Sites = collections.AppendUnique(group.Hosts, status.Host), collections.AppendUnique(group.Sites, status.Site)
	}
	slices.SortStableFunc(groups, func(a, b OutlierGroup) int { return len(b.Nodes) - len(a.Nodes) })
	return groups
}

// DescribeOutliers returns the groups of statuses as indented lines, each preceded by a newline.
func DescribeOutliers(statuses []NodeStatus) string {
	return strings.Join(collections.Map(GroupOutliers(statuses), func(group OutlierGroup) string { return "\n  " + group.String() }), "")
}
