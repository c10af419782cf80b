// Package preload gives a chain to the nodes of a network that has never run.
//
// The host of the first archive node stages the chain in a directory of its own. That node gets the
// history, and every node the last snapshot and the blocks after it. An interrupted call can be repeated.
package preload

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"path/filepath"
	"slices"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/operator/apply"
	"rowena.example/snownet/internal/operator/events"
	"rowena.example/snownet/internal/operator/host"
	"rowena.example/snownet/internal/operator/inventory"
	"rowena.example/snownet/internal/platform/cleanup"
)

// StageFunc calls a task on sourceHost that runs Stage for the node sourceName.
type StageFunc func(ctx context.Context, sourceHost host.Host, sourceName string) (Staged, error)

// FillNetwork stages a chain and installs it. It calls recordInstalled, which may be nil, while the
// installation can still be repeated.
func FillNetwork(ctx context.Context, network *apply.Executor, stage StageFunc, recordInstalled func() error) (report *Report, err error) {
	// The lock file is in the genesis directory so that it is deleted with the network.
	lock, err := network.Environment.Files.Lock(filepath.Join(network.GetDirectory(), host.GenesisDirectoryName, "generate.lock"))
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, lock.Close()) }()
	nodes, err := listUnstartedNodes(ctx, network)
	if err != nil {
		return nil, err
	}
	source := nodes[max(0, slices.IndexFunc(nodes, func(node inventory.Node) bool { return node.Archive }))]
	sourceHost, err := network.ConnectHost(source.Host)
	if err != nil {
		return nil, err
	}
	staged, err := stage(ctx, sourceHost, source.Name)
	if err != nil {
		return nil, fmt.Errorf("host %s: %w", source.Host, err)
	}
	if staged.IsResumed {
		network.ReportProgress("finishing the installation of the chain that an interrupted command staged")
	}
	// A node may have been started meanwhile.
	if nodes, err = listUnstartedNodes(ctx, network); err == nil {
		// The installation is not canceled, since nodes that are left at the genesis could start another chain.
		defer cleanup.Begin(ctx)()
		ctx = context.WithoutCancel(ctx)
		if report, err = InstallChain(ctx, network, staged.Head, source, nodes); err == nil && recordInstalled != nil {
			err = recordInstalled()
		}
		if err != nil {
			return nil, fmt.Errorf("install the chain: %w; run the command again before 'snownet up'", err)
		}
	}
	ctx, cancel := context.WithTimeout(ctx, installTimeout)
	defer cancel()
	if _, removeErr := removeStagingTask.Call(ctx, sourceHost, struct{}{}); err != nil || removeErr != nil {
		return nil, errors.Join(err, removeErr)
	}
	return report, nil
}

// Report describes an installed chain.
type Report struct {
	Height         uint64     `json:"height"`
	BlockID        chain.Hash `json:"block_id"`
	SnapshotHeight uint64     `json:"snapshot_height"`
	SnapshotHash   chain.Hash `json:"snapshot_hash"`
	// ArchiveNodes hold every block. The other nodes start from the snapshot, archive nodes on other
	// hosts included.
	ArchiveNodes []string `json:"archive_nodes"`
	// SkippedNodes are on hosts that failed. They start at the genesis, and catch up from their peers.
	SkippedNodes []string `json:"skipped_nodes,omitempty"`
}

// listUnstartedNodes returns all nodes, and fails if one has ever run. It asks the hosts too, because
// the timeline lacks what other directories did.
func listUnstartedNodes(ctx context.Context, network *apply.Executor) ([]inventory.Node, error) {
	timeline, timelineErr := network.ReadEvents()
	current, err := network.GetInventory(ctx)
	if err := errors.Join(timelineErr, err); err != nil {
		return nil, err
	}
	hasEvent := func(action events.Action) bool {
		return slices.ContainsFunc(timeline, func(event events.Event) bool { return event.Action == action })
	}
	if hasEvent(events.Start) || slices.ContainsFunc(current.Nodes, func(status inventory.NodeStatus) bool { return status.WasStarted }) {
		return nil, fmt.Errorf("the network in %s has already run: pass another --dir, or run 'snownet down --delete' first", network.GetDirectory())
	}
	if !hasEvent(events.Create) && len(current.SilentHosts) > 0 {
		return nil, fmt.Errorf("the network may have run on host %s, which does not answer: start its agent, or forget it with 'snownet host remove'",
			inventory.FormatNames(slices.Sorted(maps.Keys(current.SilentHosts))))
	}
	return network.ListNodes()
}
