package cluster

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/node/nodeconfig"
	"rowena.example/snownet/internal/operator/apply"
	"rowena.example/snownet/internal/operator/host"
	"rowena.example/snownet/internal/operator/inventory"
	"rowena.example/snownet/internal/operator/observe"
	"rowena.example/snownet/internal/operator/plan"
	"rowena.example/snownet/internal/platform/cleanup"
	"rowena.example/snownet/internal/platform/collections"
)

const (
	// ruleRequestNodeCount is the number of nodes that pass a request on. One is enough if it stays up.
	ruleRequestNodeCount = 3
	// ruleRequestLifetime covers a node's last repetition of a request, and the second for which a proposer keeps it.
	ruleRequestLifetime = 2 * time.Second
)

// RuleReport describes the rule versions of a network.
type RuleReport struct {
	client.RuleStatus
	AcceptedHeight uint64 `json:"accepted_height"`
	// NodesByHighest lists the nodes that answered, by the highest version that their release runs.
	NodesByHighest map[uint8][]string `json:"nodes_by_highest"`
}

// listRuleSources returns the nodes that know the chain's rules, the most advanced first.
func listRuleSources(statuses []inventory.NodeStatus) []inventory.NodeStatus {
	sources := collections.Filter(statuses, func(status inventory.NodeStatus) bool {
		return status.Detail != nil && status.Detail.Rules != nil && status.Health != client.HealthDiverged && status.Health != client.HealthCatchingUp
	})
	slices.SortStableFunc(sources, func(a, b inventory.NodeStatus) int { return cmp.Compare(b.AcceptedHeight, a.AcceptedHeight) })
	return sources
}

func buildRuleReport(sources []inventory.NodeStatus) (*RuleReport, error) {
	if len(sources) == 0 {
		return nil, errors.New("no node that has caught up reports its rule versions; see 'snownet status'")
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
func GetRules(ctx context.Context, network *apply.Executor) (*RuleReport, error) {
	statuses, err := network.CollectStatuses(ctx, nil, observe.ReportLimits)
	if err != nil {
		return nil, err
	}
	return buildRuleReport(listRuleSources(statuses))
}

// ActivateRules puts a request for version on the chain, and waits until version is in force. Once on
// the chain, the request outlives ctx. A request for the version in force withdraws an earlier one.
func ActivateRules(ctx context.Context, network *apply.Executor, version chain.RuleVersion) error {
	current, err := network.GetInventory(ctx)
	if err != nil {
		return err
	}
	report, err := buildRuleReport(listRuleSources(current.Nodes))
	if err != nil {
		return err
	}
	if uint8(version) == report.InForce {
		if err := cancelRuleRequests(ctx, network, current, report); err != nil {
			return fmt.Errorf("an earlier request may still reach the chain, so run 'snownet rules activate %d' again: %w", version, err)
		}
	}
	return requestRules(ctx, network, version)
}

// cancelRuleRequests makes all nodes forget their requests. If the chain shows none, it then waits until each
// request that was under way is in an accepted block or has expired. Otherwise the withdrawal on the chain voids them.
func cancelRuleRequests(ctx context.Context, network *apply.Executor, current inventory.Inventory, report *RuleReport) error {
	managed := current.Filter(func(status inventory.NodeStatus) bool {
		return status.IsPresent() && !status.Unmanaged && !plan.NeedsRecreation(status)
	})
	_, err := network.ApplyAction(ctx, host.ActionRequest{Action: host.RequestRules, Names: inventory.ListNames(managed)})
	if report.Requested != 0 {
		return nil
	} else if err != nil && report.Highest > report.InForce {
		return err
	}
	canceledAt, targetHeight := time.Now(), uint64(0)
	return network.WaitUntil(ctx, "decide the blocks that may hold a request", nil, func(statuses []inventory.NodeStatus) ([]inventory.NodeStatus, error) {
		sources := listRuleSources(statuses)
		switch {
		case len(sources) == 0:
			return statuses, nil
		case targetHeight == 0 && time.Since(canceledAt) >= ruleRequestLifetime:
			targetHeight = slices.Max(collections.Map(sources, func(status inventory.NodeStatus) uint64 {
				return status.AcceptedHeight + uint64(status.Detail.UndecidedBlocks)
			})) + 1
		case targetHeight > 0 && sources[0].AcceptedHeight > targetHeight:
			return nil, nil
		}
		return sources[:1], nil
	})
}

// requestRules waits until version is in force and the chain holds no other request. The nodes pass the
// request on only during the call, so that none takes effect long after the operator has given it up.
func requestRules(ctx context.Context, network *apply.Executor, version chain.RuleVersion) error {
	var report *RuleReport
	var request nodeconfig.RuleRequest
	var asked []string
	target := uint8(version)
	err := network.WaitUntil(ctx, fmt.Sprintf("run rule version %d", version), nil, func(statuses []inventory.NodeStatus) (awaited []inventory.NodeStatus, err error) {
		sources := listRuleSources(statuses)
		if len(sources) == 0 && report != nil { // The nodes are restarting.
			return statuses, nil
		}
		if report, err = buildRuleReport(sources); err != nil {
			return nil, err
		}
		switch {
		case target < report.InForce:
			return nil, plan.NewOptionError("rule version %d is in force, and a chain cannot return to version %d", report.InForce, version)
		case target == report.InForce && report.Requested == 0:
			return nil, nil
		case target == report.Requested:
		case target > report.Highest:
			return nil, fmt.Errorf("no node runs rule version %d, the highest is %d; roll out a release with 'snownet restart --all --to-release NAME' first", version, report.Highest)
		default:
			request = cmp.Or(request, nodeconfig.RuleRequest{Version: version, Height: report.AcceptedHeight})
			receivers, err := sendRuleRequest(ctx, network, sources, request)
			if asked = collections.AppendAllUnique(asked, receivers); err != nil {
				return nil, err
			}
		}
		if awaited = collections.Filter(sources, func(status inventory.NodeStatus) bool { return status.Detail.Rules.Highest < target }); len(awaited) == 0 {
			awaited = sources[:1]
		}
		return awaited, nil
	})
	defer cleanup.Begin(ctx)()
	if _, err := network.CallHostsWithAction(context.WithoutCancel(ctx), host.ActionRequest{Action: host.RequestRules, Names: asked}); err != nil {
		network.ReportProgress("some nodes keep the request until they restart: %v", err)
	}
	if err != nil && report != nil && target == report.Requested {
		return fmt.Errorf("rule version %d is not in force: %d of %d validators can run it, and %d must. The request stays on the chain, and 'snownet rules activate %d' withdraws it: %w",
			version, report.CountAble(target), report.RosterSize, report.RequiredCount, report.InForce, err)
	} else if err != nil && len(asked) > 0 && target > report.InForce {
		return fmt.Errorf("the request may be in a block that is not decided yet, so check 'snownet rules' once the chain advances: %w", err)
	}
	return err
}

// sendRuleRequest gives request to some serving nodes, and returns those that may hold it.
func sendRuleRequest(ctx context.Context, network *apply.Executor, sources []inventory.NodeStatus, request nodeconfig.RuleRequest) ([]string, error) {
	names := inventory.ListNames(collections.Filter(sources, func(status inventory.NodeStatus) bool { return status.IsServing() && !status.Unmanaged }))
	if len(names) == 0 {
		return nil, errors.New("no node of this operator is serving, so none can pass the request on; see 'snownet status'")
	}
	names = names[:min(len(names), ruleRequestNodeCount)]
	if succeeded, err := network.ApplyAction(ctx, host.ActionRequest{Action: host.RequestRules, Names: names, RuleRequest: request}); len(succeeded) == 0 {
		return names, err
	}
	return names, nil
}
