package cluster

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"path/filepath"
	"slices"

	"rowena.example/snownet/internal/operator/apply"
	"rowena.example/snownet/internal/operator/host"
	"rowena.example/snownet/internal/operator/inventory"
	"rowena.example/snownet/internal/operator/observe"
	"rowena.example/snownet/internal/operator/plan"
	"rowena.example/snownet/internal/platform/collections"
)

// AddRelease copies a snownet binary into the directory, which is that of a one-machine network,
// present or future, or of an agent.
func AddRelease(ctx context.Context, network *apply.Executor, name, binaryPath string) error {
	if err := host.ValidateLabel("release", name); err != nil {
		return plan.OptionError{Cause: err}
	}
	if current, err := network.ReadState(); err == nil && len(current.Hosts) > 0 {
		return errors.New("for a network on hosts, run 'snownet release push', or copy the binary to each host and run 'snownet release add NAME BINARY --dir AGENT_DIRECTORY' there")
	}
	binaryPath, err := filepath.Abs(binaryPath)
	if err != nil {
		return err
	}
	if _, err := host.ReadProgramVersion(ctx, network.Environment, binaryPath); err != nil {
		return plan.OptionError{Cause: err}
	}
	return network.Local.AddRelease(name, binaryPath)
}

// RegisterRelease is AddRelease, and also reports whether the directory's releases changed.
func RegisterRelease(ctx context.Context, network *apply.Executor, name, binaryPath string) (isChanged bool, err error) {
	before, err := network.Local.ListReleases()
	if err != nil {
		return false, err
	}
	if err := AddRelease(ctx, network, name, binaryPath); err != nil {
		return false, err
	}
	after, err := network.Local.ListReleases()
	return !slices.Equal(before, after), err
}

// RemoveRelease deletes a release that no node uses from every host, or from the directory if it
// holds no network.
func RemoveRelease(ctx context.Context, network *apply.Executor, name string) error {
	if err := host.ValidateLabel("release", name); err != nil {
		return plan.OptionError{Cause: err}
	}
	group, descriptions, nodes, err := network.SurveyReleases(ctx)
	if err != nil {
		return err
	}
	if users := inventory.ListNames(plan.FilterByRelease(nodes, name)); len(users) > 0 {
		return fmt.Errorf("release %q is in use by %s: restart them with --to-release, or drain them", name, inventory.FormatNames(users))
	}
	holders := collections.Filter(group.Addresses, func(address string) bool {
		description, answered := descriptions[address]
		_, found := description.FindRelease(name)
		return found || !answered
	})
	if len(holders) == 0 {
		return fmt.Errorf("no host has a release %q: see 'snownet release list'", name)
	}
	group.Addresses = holders
	_, failures := observe.CallHosts(ctx, group, observe.QueryTimeout, func(ctx context.Context, _ string, target host.Host) (struct{}, error) {
		return struct{}{}, target.RemoveRelease(ctx, name)
	})
	return plan.JoinHostFailures(failures)
}

// checkReleaseIsPresent fails, before any node is stopped or created, unless nodes can run release
// beside the running ones: their hosts have it, no host has another binary of that name, and it has
// the running nodes' peer protocol.
func checkReleaseIsPresent(ctx context.Context, network *apply.Executor, release string, nodes []inventory.NodeStatus) error {
	if release == "" {
		return nil
	}
	_, descriptions, allNodes, err := network.SurveyReleases(ctx)
	if err != nil {
		return err
	}
	common, failures := host.CheckRelease(descriptions, release)
	isUsed := collections.BuildSet(collections.Map(nodes, func(status inventory.NodeStatus) string { return status.Host }))
	maps.DeleteFunc(failures, func(address string, _ error) bool {
		_, found := descriptions[address].FindRelease(release)
		return !found && !isUsed[address]
	})
	if len(failures) > 0 {
		return plan.JoinHostFailures(failures)
	}
	return plan.CheckPeerProtocol(common, descriptions, allNodes)
}

// checkRunsBeside fails if new nodes with release could not talk to the running ones.
func checkRunsBeside(ctx context.Context, network *apply.Executor, release string, descriptions map[string]host.Description, statuses []inventory.NodeStatus) error {
	if _, err := network.BindReleases(ctx, descriptions, statuses); err != nil {
		network.ReportProgress("record the hashes of the releases: %v", err)
	}
	common, _ := host.CheckRelease(descriptions, release)
	return plan.CheckPeerProtocol(common, descriptions, collections.Filter(statuses, func(status inventory.NodeStatus) bool { return status.State != inventory.Drained }))
}
