package cluster

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/node/nodeconfig"
	"rowena.example/snownet/internal/operator/host"
	"rowena.example/snownet/internal/operator/inventory"
)

// ruleRequestNodeCount is the number of nodes that pass a request on. One is enough if it stays up.
const ruleRequestNodeCount = 3

// RuleReport describes the rule versions of a network.
type RuleReport struct {
	client.RuleStatus
	AcceptedHeight uint64 `json:"accepted_height"`
	// NodesByHighest lists the nodes that answered, by the highest version that their release runs.
	NodesByHighest map[uint8][]string `json:"nodes_by_highest"`
}

// listRuleSources returns the nodes that know the chain's rules, the most advanced first.
func listRuleSources(statuses []NodeStatus) []NodeStatus {
	sources := filterSlice(statuses, func(status NodeStatus) bool {
		return status.Detail != nil && status.Detail.Rules != nil && status.Health != client.HealthDiverged && status.Health != client.HealthCatchingUp
	})
	slices.SortStableFunc(sources, func(a, b NodeStatus) int { return cmp.Compare(b.AcceptedHeight, a.AcceptedHeight) })
	return sources
}

func buildRuleReport(sources []NodeStatus) (*RuleReport, error) {
	if len(sources) == 0 {
		return nil, errors.New("no node that has caught up reports its rule versions, and nodes of release 1 run only version 1; see 'snownet status'")
	}
	report := &RuleReport{*sources[0].Detail.Rules, sources[0].AcceptedHeight, map[uint8][]string{}}
	for _, source := range sources {
		highest := source.Detail.Rules.Highest
		report.Highest, report.NodesByHighest[highest] = max(report.Highest, highest), append(report.NodesByHighest[highest], source.Name)
	}
	for _, names := range report.NodesByHighest {
		slices.SortFunc(names, func(a, b string) int { return cmp.Or(cmp.Compare(len(a), len(b)), cmp.Compare(a, b)) })
	}
	return report, nil
}

// CountAble returns how many validators have announced version or a higher one.
func (r *RuleReport) CountAble(version uint8) int {
	if index := slices.IndexFunc(r.Support, func(entry client.RuleSupport) bool { return entry.Version == version }); index >= 0 {
		return r.Support[index].ValidatorCount
	}
	return 0
}

// GetRules reports the rule versions at the highest accepted height. Its Highest is that of the newest release.
func (n *Network) GetRules(ctx context.Context) (*RuleReport, error) {
	statuses, err := n.collectStatuses(ctx, nil, reportLimits)
	if err != nil {
		return nil, err
	}
	return buildRuleReport(listRuleSources(statuses))
}

// ActivateRules puts a request for version on the chain, and waits until version is in force. The
// request outlives ctx. A request for the version in force withdraws an earlier one.
func (n *Network) ActivateRules(ctx context.Context, version chain.RuleVersion) error {
	var report *RuleReport
	var asked []string
	target := uint8(version)
	err := n.waitUntil(ctx, fmt.Sprintf("run rule version %d", version), nil, func(statuses []NodeStatus) (awaited []NodeStatus, err error) {
		sources := listRuleSources(statuses)
		if len(sources) == 0 && report != nil { // The nodes are restarting.
			return statuses, nil
		}
		if report, err = buildRuleReport(sources); err != nil {
			return nil, err
		}
		switch {
		case target < report.InForce:
			return nil, newOptionError("rule version %d is in force, and a chain cannot return to version %d", report.InForce, version)
		case target == report.InForce && report.Requested == 0:
			return nil, nil
		case target == report.Requested:
		case target > report.Highest:
			return nil, fmt.Errorf("no node runs rule version %d, the highest is %d; roll out a release with 'snownet restart --all --to-release NAME' first", version, report.Highest)
		default:
			if asked, err = n.sendRuleRequest(ctx, sources, asked, nodeconfig.RuleRequest{Version: version, Height: report.AcceptedHeight}); err != nil {
				return nil, err
			}
		}
		if awaited = filterSlice(sources, func(status NodeStatus) bool { return status.Detail.Rules.Highest < target }); len(awaited) == 0 {
			awaited = sources[:1]
		}
		return awaited, nil
	})
	if err != nil && report != nil && target == report.Requested {
		return fmt.Errorf("rule version %d is not in force: %d of %d validators can run it, and %d must. The request stays on the chain, and 'snownet rules activate %d' withdraws it: %w",
			version, report.CountAble(target), report.RosterSize, report.RequiredCount, report.InForce, err)
	}
	return err
}

// sendRuleRequest gives request to serving nodes, unless one of those already asked still serves. It
// returns the nodes that hold the request.
func (n *Network) sendRuleRequest(ctx context.Context, sources []NodeStatus, asked []string, request nodeconfig.RuleRequest) ([]string, error) {
	names := inventory.ListNames(filterSlice(sources, func(status NodeStatus) bool { return status.IsServing() && !status.Unmanaged }))
	if len(names) == 0 {
		return nil, errors.New("no node of this operator is serving, so none can pass the request on; see 'snownet status'")
	}
	if slices.ContainsFunc(asked, func(name string) bool { return slices.Contains(names, name) }) {
		return asked, nil
	}
	asked, err := n.applyAction(ctx, host.ActionRequest{Action: host.RequestRules, Names: names[:min(len(names), ruleRequestNodeCount)], RuleRequest: request})
	if len(asked) > 0 {
		return asked, nil
	}
	return nil, err
}
