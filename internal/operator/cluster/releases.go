package cluster

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"os/exec"
	"path/filepath"
	"slices"

	"rowena.example/snownet/internal/operator/host"
)

// ReleaseSummary describes one release across the network.
type ReleaseSummary struct {
	host.Release
	NodeCount int `json:"node_count"`
	// MissingHosts lists the hosts that answered and lack the binary.
	MissingHosts []string `json:"missing_hosts,omitempty"`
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
	output, err := exec.CommandContext(ctx, binaryPath, "version", "--json").Output()
	if err != nil {
		return newOptionError("%s is not a snownet binary for this machine: %w", binaryPath, err)
	}
	var version struct {
		Program string `json:"program"`
	}
	if json.Unmarshal(output, &version) != nil || version.Program != "snownet" {
		return newOptionError("%s is not a snownet binary: 'version --json' printed %.80q", binaryPath, output)
	}
	return n.local.AddRelease(name, binaryPath)
}

// ListReleases returns the releases on the network's hosts, or in the directory if it holds no network.
func (n *Network) ListReleases(ctx context.Context) ([]ReleaseSummary, error) {
	current, err := n.readState()
	var statuses []NodeStatus
	if errors.Is(err, ErrNoNetwork) {
		current, err = &state{}, nil
	} else if err == nil {
		statuses, err = n.collectStatuses(ctx, nil, processLimits)
	}
	if err != nil {
		return nil, err
	}
	descriptions, failures := describeHosts(ctx, n.groupAllHosts(current))
	n.reportHostFailures(failures)
	releases := map[string]host.Release{}
	for _, description := range descriptions {
		for _, release := range description.Releases {
			releases[release.Name] = release
		}
	}
	return mapSlice(slices.Sorted(maps.Keys(releases)), func(name string) ReleaseSummary {
		nodes := filterSlice(statuses, func(status NodeStatus) bool { return status.Release == name && status.State != Drained })
		return ReleaseSummary{Release: releases[name], NodeCount: len(nodes), MissingHosts: listHostsWithoutRelease(descriptions, name)}
	}), nil
}

func listHostsWithoutRelease(descriptions map[string]host.Description, release string) []string {
	return filterSlice(slices.Sorted(maps.Keys(descriptions)), func(address string) bool {
		return !descriptions[address].LoadOnly && !descriptions[address].HasRelease(release)
	})
}

// checkReleaseIsPresent fails if a host of nodes lacks release, before any node is stopped.
func (n *Network) checkReleaseIsPresent(ctx context.Context, release string, nodes []NodeStatus) error {
	if release == "" {
		return nil
	}
	current, err := n.readState()
	if err != nil {
		return err
	}
	group, _ := n.groupByHost(current, mapSlice(nodes, func(status NodeStatus) Node { return status.Node }))
	descriptions, _ := describeHosts(ctx, group)
	if missing := listHostsWithoutRelease(descriptions, release); len(missing) > 0 {
		return fmt.Errorf("host %s: %w", FormatNames(missing), host.NewMissingReleaseError(release))
	}
	return nil
}
