package observe

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/dustin/go-humanize"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/operator/inventory"
	"rowena.example/snownet/internal/operator/plan"
	"rowena.example/snownet/internal/operator/spec"
	"rowena.example/snownet/internal/platform/collections"
)

// maxForecastSeconds, 30 days, leaves out the forecast of an idle network.
const maxForecastSeconds = 30 * 24 * 3600

// AddDiagnosis adds what only a view of the whole network shows.
func (r *Report) AddDiagnosis(current inventory.Inventory) {
	if r.MissingHeights = current.ListMissingHeights(); len(r.MissingHeights) > 0 {
		r.Findings = append(r.Findings, DescribeMissingHeights(current, r.MissingHeights))
	}
	var overload []string
	r.Bottleneck, overload = findBottleneck(current)
	r.Findings = slices.Concat(r.Findings, describeFork(current), describeDisagreement(current), overload, DescribeDemotions(current), describeDiskForecast(current), DescribeSilentHosts(r))
	if r.HealthCounts[client.HealthServing] == 0 {
		r.Advice = adviseRecovery(current)
	}
}

func DescribeSilentHosts(report *Report) []string {
	if len(report.UnreachableHosts) == 0 {
		return nil
	}
	return []string{fmt.Sprintf("hosts that do not answer: %s. Their nodes may be running. Check this directory's %s, start their agents, or pass their new addresses to 'snownet up --hosts'",
		inventory.FormatNames(slices.Sorted(maps.Keys(report.UnreachableHosts))), spec.OperatorCredentialFileName)}
}

func DescribeMissingHeights(current inventory.Inventory, missing inventory.Heights) string {
	if holders := current.ListPossibleHolders(); len(holders) > 0 {
		return fmt.Sprintf("no node that answers holds heights %s; %s may", missing, inventory.FormatNames(holders))
	}
	for _, node := range current.Filter(inventory.NodeStatus.IsServing) {
		if unproven := missing.Intersect(node.Detail.UnprovenRanges); len(unproven) > 0 {
			return fmt.Sprintf("no node serves heights %s, but a history store of %s may hold heights %s", missing, node.Name, unproven)
		}
		if withheld := missing.Intersect(node.Detail.WithheldRanges); len(withheld) > 0 {
			return fmt.Sprintf("no node serves heights %s, but %s stores heights %s without a proof; see 'snownet adopt-history --help'", missing, node.Name, withheld)
		}
	}
	if !current.MayHaveArchive() {
		return fmt.Sprintf("no node holds heights %s, because the network has no archive node", missing)
	}
	return fmt.Sprintf("no node holds heights %s: their blocks and answers are lost. Clients get 503 for them until 'snownet discard'", missing)
}

// describeFork names two nodes with different blocks at one height, of which neither has diverged because no quorum contradicts it.
func describeFork(current inventory.Inventory) []string {
	nodesByHeight := map[uint64]inventory.NodeStatus{}
	for _, node := range current.Filter(func(status inventory.NodeStatus) bool {
		return status.Detail != nil && status.Health == client.HealthStalled
	}) {
		if other, isFound := nodesByHeight[node.AcceptedHeight]; isFound && other.Detail.AcceptedBlockID != node.Detail.AcceptedBlockID {
			return []string{fmt.Sprintf("the chain has forked: %s and %s have accepted different blocks at height %d; 'snownet recover' lists the branches", other.Name, node.Name, node.AcceptedHeight)}
		}
		nodesByHeight[node.AcceptedHeight] = node
	}
	return nil
}

// describeDisagreement names the lowest height at which releases disagree, what they
// disagree on, and the releases on each side.
func describeDisagreement(current inventory.Inventory) []string {
	dissenters := current.Filter(plan.HasDisagreement)
	if len(dissenters) == 0 {
		return nil
	}
	first := *slices.MinFunc(dissenters, func(a, b inventory.NodeStatus) int {
		return cmp.Compare(a.Detail.Disagreement.Height, b.Detail.Disagreement.Height)
	}).Detail.Disagreement
	dissenters = collections.Filter(dissenters, func(status inventory.NodeStatus) bool { return *status.Detail.Disagreement == first })
	proposerRelease := "unknown"
	for _, proposer := range current.Filter(func(status inventory.NodeStatus) bool { return status.Name == first.Proposer }) {
		proposerRelease = cmp.Or(proposer.Release, proposerRelease)
	}
	releases := slices.Compact(slices.Sorted(slices.Values(collections.Map(dissenters, func(status inventory.NodeStatus) string { return status.Release }))))
	proposal, objection := "result "+first.ClaimedResult, "computed "+first.ComputedResult
	if first.Cause != "" {
		proposal, objection = "a block", "rejected it: "+first.Cause
	}
	return []string{fmt.Sprintf("releases disagree at height %d: %s on release %s proposed %s, but %s on release %s %s. "+
		"Move one side to the other's release with 'snownet restart --release FAULTY --to-release CORRECT'",
		first.Height, first.Proposer, proposerRelease, proposal,
		inventory.FormatNames(inventory.ListNames(dissenters)), strings.Join(releases, ", "), objection)}
}

// describeDiskForecast names the archive node whose disk will be full first.
func describeDiskForecast(current inventory.Inventory) []string {
	filling := current.Filter(func(status inventory.NodeStatus) bool {
		return status.Detail != nil && status.Detail.DiskFullInSeconds > 0 && status.Detail.DiskFullInSeconds <= maxForecastSeconds
	})
	if len(filling) == 0 {
		return nil
	}
	first := slices.MinFunc(filling, func(a, b inventory.NodeStatus) int {
		return cmp.Compare(a.Detail.DiskFullInSeconds, b.Detail.DiskFullInSeconds)
	})
	timeLeft := strings.TrimSpace(humanize.RelTime(time.Time{}, time.Time{}.Add(time.Duration(first.Detail.DiskFullInSeconds)*time.Second), "", ""))
	return []string{fmt.Sprintf("at the present rate, the disk of the archive node %s is full in %s", first.Name, timeLeft)}
}

// adviseRecovery returns "" if a quorum of the roster is known to have its keys. It advises recover only if
// the observed losses prove that none is left, and never because of a node that could not be observed.
func adviseRecovery(current inventory.Inventory) string {
	nodes := current.Filter(inventory.NodeStatus.IsPresent)
	_, rosterSize := current.GetHead()
	rosterSize = cmp.Or(rosterSize, len(nodes))
	intact := collections.Filter(nodes, func(status inventory.NodeStatus) bool {
		// A node reports a roster only once it has read its disk.
		isOutsideRoster := status.Detail != nil && status.Detail.RosterSize > 0 && !status.Detail.Member
		return !status.DataLost && !isOutsideRoster
	})
	reachableCount := len(collections.Filter(intact, func(status inventory.NodeStatus) bool { return !status.HostUnreachable }))
	switch {
	case len(nodes) == 0 || current.IsQuorum(reachableCount, rosterSize):
		return ""
	case len(current.ListUnknownHosts()) == 0 && rosterSize > len(nodes) && current.IsQuorum(reachableCount+rosterSize-len(nodes), rosterSize):
		return fmt.Sprintf("%d of %d validators are on no host of this directory, and the others are not a quorum: "+
			"start them, or 'snownet attach' to their hosts", rosterSize-len(nodes), rosterSize)
	case current.IsQuorum(len(intact), rosterSize) || len(current.ListUnknownHosts()) > 0:
		return fmt.Sprintf("only %d of %d validators could be observed with their disks, so it is unknown whether a quorum is intact: "+
			"first make the other hosts answer", reachableCount, rosterSize)
	}
	return fmt.Sprintf("only %d of %d validators have their disks, which is not a quorum: run 'snownet recover'", len(intact), rosterSize)
}
