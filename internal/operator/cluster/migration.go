package cluster

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"rowena.example/snownet/internal/operator/apply"
	"rowena.example/snownet/internal/operator/host"
	"rowena.example/snownet/internal/operator/inventory"
	"rowena.example/snownet/internal/operator/observe"
	"rowena.example/snownet/internal/operator/plan"
	"rowena.example/snownet/internal/operator/spec"
	"rowena.example/snownet/internal/platform/collections"
)

// migrationTimeout bounds the migration of one host's nodes, which may execute the whole chain.
const migrationTimeout = time.Hour

// checkUpgradeMayBegin applies plan.CheckEarlierReleaseCannotContinue to a network that is not upgraded yet.
func checkUpgradeMayBegin(ctx context.Context, network *apply.Executor, whole inventory.Inventory) error {
	current, err := network.ReadState()
	if err != nil || current.Version == spec.StateVersion {
		return err
	}
	// A node behind an agent of the earlier release still reports the size of its roster.
	whole.Nodes = slices.Clone(whole.Nodes)
	inventory.ProbeNodes(ctx, network.GetConnector(), whole.Nodes, current.GenesisHash, func(status inventory.NodeStatus) bool { return status.HostUnreachable })
	return plan.CheckEarlierReleaseCannotContinue(whole)
}

// MigrateNodes lets release migrate the stopped nodes that need it, drained ones included. It changes nothing unless release
// has the rule versions of every readable disk. Any other failure of a node is only reported, and its next start tries again.
func MigrateNodes(ctx context.Context, network *apply.Executor, release string) error {
	current, err := network.ReadState()
	if err != nil {
		return err
	}
	group := network.GroupAllHosts(current)
	descriptions, failures := observe.DescribeHosts(ctx, group)
	if len(descriptions) == 0 {
		return plan.JoinHostFailures(failures)
	}
	group.Addresses = collections.Filter(group.Addresses, func(address string) bool { return len(descriptions[address].UnmigratedNodes) > 0 })
	runTask := func(isCheck bool) ([]host.MigrationResult, error) {
		results, failures := observe.CallHosts(ctx, group, migrationTimeout, func(ctx context.Context, address string, target host.Host) ([]host.MigrationResult, error) {
			return host.MigrateTask.Call(ctx, target, host.MigrationRequest{Names: descriptions[address].UnmigratedNodes, Release: release, IsCheck: isCheck})
		})
		return slices.Concat(slices.Collect(maps.Values(results))...), plan.JoinHostFailures(failures)
	}
	checks, err := runTask(true)
	if err := errors.Join(err, findMigrationRefusal(checks, current.Version == spec.StateVersion)); err != nil {
		return fmt.Errorf("%w\nNo data was migrated", err)
	}
	if current.Version != spec.StateVersion {
		if err := network.UpdateState(ctx, (*spec.State).Migrate); err != nil {
			return err
		}
	}
	if len(checks) > 0 {
		network.ReportProgress("migrating the data of %s", inventory.FormatNodeCount(len(checks)))
	}
	results, err := runTask(false)
	for _, result := range results {
		if result.Error != "" {
			network.ReportProgress("%s is not migrated: %s", result.Name, result.Error)
		}
		for _, warning := range result.Warnings {
			network.ReportProgress("%s: %s", result.Name, warning)
		}
	}
	return err
}

// findMigrationRefusal fails if the release lacks a rule version, or if the upgrade would begin although no check has passed.
func findMigrationRefusal(checks []host.MigrationResult, isUpgraded bool) error {
	hasPassed := isUpgraded || slices.ContainsFunc(checks, func(check host.MigrationResult) bool { return check.Error == "" })
	for _, check := range checks {
		if check.LacksRules || !hasPassed {
			return fmt.Errorf("%s: %s", check.Name, check.Error)
		}
	}
	return nil
}
