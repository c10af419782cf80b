package cluster

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"path/filepath"
	"slices"

	"rowena.example/snownet/internal/operator/host"
	"rowena.example/snownet/internal/operator/inventory"
)

// ReleaseSummary describes one release across the network.
type ReleaseSummary struct {
	host.Release
	NodeCount int `json:"node_count"`
	// MissingHosts lists the hosts that answered and lack the binary.
	MissingHosts []string `json:"missing_hosts,omitempty"`
	// DifferingHosts lists the hosts that have another binary under this name.
	DifferingHosts []string `json:"differing_hosts,omitempty"`
}

// AddRelease copies a snownet binary into the directory, which is that of a one-machine network,
// present or future, or of an agent. Binaries are never sent to other machines.
func (n *Network) AddRelease(ctx context.Context, name, binaryPath string) error {
	if err := host.ValidateLabel("release", name); err != nil {
		return OptionError{err}
	}
	if current, err := n.readState(); err == nil && len(current.Hosts) > 0 {
		return errors.New("agents accept no programs: copy the binary to each host, and run 'snownet release add NAME BINARY --dir AGENT_DIRECTORY' there")
	}
	binaryPath, err := filepath.Abs(binaryPath)
	if err != nil {
		return err
	}
	if _, err := host.ReadProgramVersion(ctx, n.Environment, binaryPath); err != nil {
		return OptionError{err}
	}
	return n.local.AddRelease(name, binaryPath)
}

// RegisterRelease is AddRelease, and also reports whether the directory's releases changed.
func (n *Network) RegisterRelease(ctx context.Context, name, binaryPath string) (isChanged bool, err error) {
	before, err := n.local.ListReleases()
	if err != nil {
		return false, err
	}
	if err := n.AddRelease(ctx, name, binaryPath); err != nil {
		return false, err
	}
	after, err := n.local.ListReleases()
	return !slices.Equal(before, after), err
}

// surveyReleases returns the hosts of the network with their descriptions, and the nodes that have
// not drained. A directory without a network counts as one host without nodes.
func (n *Network) surveyReleases(ctx context.Context) (hostGroup, map[string]host.Description, []NodeStatus, error) {
	current, err := n.readState()
	var statuses []NodeStatus
	if errors.Is(err, ErrNoNetwork) {
		current, err = &state{}, nil
	} else if err == nil {
		statuses, err = n.collectStatuses(ctx, nil, processLimits)
	}
	if err != nil {
		return hostGroup{}, nil, nil, err
	}
	group := n.groupAllHosts(current)
	descriptions, failures := describeHosts(ctx, group)
	n.reportHostFailures(failures)
	if len(statuses) > 0 {
		if _, err := n.bindReleases(ctx, descriptions, statuses); err != nil {
			n.ReportProgress("record the hashes of the releases: %v", err)
		}
	}
	return group, descriptions, filterSlice(statuses, func(status NodeStatus) bool { return status.State != inventory.Drained }), nil
}

// ListReleases returns the releases on the network's hosts, or in the directory if it holds no network.
func (n *Network) ListReleases(ctx context.Context) ([]ReleaseSummary, error) {
	_, descriptions, nodes, err := n.surveyReleases(ctx)
	if err != nil {
		return nil, err
	}
	releases := map[string]host.Release{}
	for _, description := range descriptions {
		for _, release := range description.Releases {
			releases[release.Name] = release
		}
	}
	return mapSlice(slices.Sorted(maps.Keys(releases)), func(name string) ReleaseSummary {
		common, failures := host.CheckRelease(descriptions, name)
		summary := ReleaseSummary{Release: cmp.Or(common, releases[name]), NodeCount: len(filterByRelease(nodes, name))}
		for _, address := range slices.Sorted(maps.Keys(failures)) {
			if _, found := descriptions[address].FindRelease(name); found {
				summary.DifferingHosts = append(summary.DifferingHosts, address)
			} else {
				summary.MissingHosts = append(summary.MissingHosts, address)
			}
		}
		return summary
	}), nil
}

func filterByRelease(nodes []NodeStatus, release string) []NodeStatus {
	return filterSlice(nodes, func(status NodeStatus) bool { return status.Release == release })
}

// RemoveRelease deletes a release that no node uses from every host, or from the directory if it
// holds no network.
func (n *Network) RemoveRelease(ctx context.Context, name string) error {
	if err := host.ValidateLabel("release", name); err != nil {
		return OptionError{err}
	}
	group, descriptions, nodes, err := n.surveyReleases(ctx)
	if err != nil {
		return err
	}
	if users := inventory.ListNames(filterByRelease(nodes, name)); len(users) > 0 {
		return fmt.Errorf("release %q is in use by %s: restart them with --to-release, or drain them", name, inventory.FormatNames(users))
	}
	holders := filterSlice(group.addresses, func(address string) bool {
		description, answered := descriptions[address]
		_, found := description.FindRelease(name)
		return found || !answered
	})
	if len(holders) == 0 {
		return fmt.Errorf("no host has a release %q: see 'snownet release list'", name)
	}
	group.addresses = holders
	_, failures := callHosts(ctx, group, queryTimeout, func(ctx context.Context, _ string, target host.Host) (struct{}, error) {
		return struct{}{}, target.RemoveRelease(ctx, name)
	})
	return joinHostFailures(failures)
}

// checkReleaseIsPresent fails, before any node is stopped or created, unless nodes can run release
// beside the running ones: their hosts have it, no host has another binary of that name, and it has
// the running nodes' peer protocol.
func (n *Network) checkReleaseIsPresent(ctx context.Context, release string, nodes []NodeStatus) error {
	if release == "" {
		return nil
	}
	_, descriptions, allNodes, err := n.surveyReleases(ctx)
	if err != nil {
		return err
	}
	common, failures := host.CheckRelease(descriptions, release)
	isUsed := buildSet(mapSlice(nodes, func(status NodeStatus) string { return status.Host }))
	maps.DeleteFunc(failures, func(address string, _ error) bool {
		_, found := descriptions[address].FindRelease(release)
		return !found && !isUsed[address]
	})
	if len(failures) > 0 {
		return joinHostFailures(failures)
	}
	return checkPeerProtocol(common, descriptions, allNodes)
}

// checkRunsBeside fails if new nodes with release could not talk to the running ones.
func (n *Network) checkRunsBeside(ctx context.Context, release string) error {
	_, descriptions, nodes, err := n.surveyReleases(ctx)
	if err != nil {
		return err
	}
	common, _ := host.CheckRelease(descriptions, release)
	return checkPeerProtocol(common, descriptions, nodes)
}

// checkPeerProtocol fails if a running node could not talk to one that runs target, or target could not
// read the chain of a node. Once most running nodes have the peer protocol of target, the others are isolated anyway.
func checkPeerProtocol(target host.Release, descriptions map[string]host.Description, nodes []NodeStatus) error {
	if err := target.CheckSupported(); err != nil {
		return err
	}
	runningNodes := filterSlice(nodes, func(node NodeStatus) bool { return node.PID != 0 })
	isEstablished := 2*len(filterSlice(runningNodes, func(node NodeStatus) bool {
		running, _ := descriptions[node.Host].FindRelease(node.Release)
		return running.PeerProtocol == target.PeerProtocol
	})) > len(runningNodes)
	for _, node := range nodes {
		running, isKnown := descriptions[node.Host].FindRelease(node.Release)
		if isKnown && !node.DataLost && node.StopCause != inventory.NeverStarted {
			if err := host.CheckDowngrade(node.Name, running, target); err != nil {
				return err
			}
		}
		if !isEstablished && node.PID != 0 && running.PeerProtocol != 0 && target.PeerProtocol != 0 && running.PeerProtocol != target.PeerProtocol {
			return fmt.Errorf("release %q has peer protocol version %d, but %s runs release %q with version %d, and the two cannot run together: run 'snownet down', then 'snownet up --to-release %s'",
				target.Name, target.PeerProtocol, node.Name, running.Name, running.PeerProtocol, target.Name)
		}
	}
	return nil
}
