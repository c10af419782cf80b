package generate

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"path/filepath"
	"slices"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/operator/cluster"
	"rowena.example/snownet/internal/operator/events"
	"rowena.example/snownet/internal/operator/host"
	"rowena.example/snownet/internal/operator/inventory"
	"rowena.example/snownet/internal/platform/vfs"
)

// Report describes a generated chain.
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

// CreateNetwork creates a network whose nodes, once started, continue a generated chain. The host of
// the first archive node builds it from transfers that this machine signs.
// CreateNetwork also accepts a network that has never started,
// and finishes an interrupted call.
func CreateNetwork(ctx context.Context, network *cluster.Network, upOptions cluster.UpOptions, options Options) (*Report, error) {
	if err := options.Validate(); err != nil {
		return nil, err
	}
	if err := network.Create(ctx, upOptions); err != nil {
		return nil, err
	}
	// The lock file is in the genesis directory so that it is deleted with the network.
	lock, err := vfs.OS{}.Lock(filepath.Join(network.GetDirectory(), host.GenesisDirectoryName, "generate.lock"))
	if err != nil {
		return nil, err
	}
	report, err := fillNetwork(ctx, network, options)
	return report, errors.Join(err, lock.Close())
}

func fillNetwork(ctx context.Context, network *cluster.Network, options Options) (*Report, error) {
	nodes, err := listUnstartedNodes(ctx, network)
	if err != nil {
		return nil, err
	}
	source := nodes[max(0, slices.IndexFunc(nodes, func(node inventory.Node) bool { return node.Archive }))]
	sourceHost, hostErr := network.ConnectHost(source.Host)
	seed, seedErr := network.GetAccountSeed()
	genesis, genesisErr := network.GetGenesis()
	options.clientAccounts, err = network.GetClientAccounts()
	if err := errors.Join(hostErr, seedErr, genesisErr, err); err != nil {
		return nil, err
	}
	if options.clientAccounts.Count() >= genesis.AccountCount {
		return nil, fmt.Errorf("all %d accounts are client accounts, which generated transfers never use; create the network with more --accounts", genesis.AccountCount)
	}
	network.ReportProgress("generating the chain on host %s", source.Host)
	transfers, closeStream := openTransferStream(ctx, genesis, seed, options)
	staged, err := stageTask.Call(ctx, sourceHost, stageRequest{source.Name, options}, transfers)
	closeStream()
	if err != nil {
		return nil, fmt.Errorf("host %s: %w", source.Host, err)
	}
	if staged.IsResumed {
		network.ReportProgress("finishing the installation of the chain that an interrupted command generated")
	}
	// A node may have been started meanwhile.
	var report *Report
	if nodes, err = listUnstartedNodes(ctx, network); err == nil {
		// The installation is not canceled, since nodes that are left at the genesis could start another chain.
		ctx = context.WithoutCancel(ctx)
		if report, err = installChain(ctx, network, staged.Head, source, nodes); err != nil {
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

// listUnstartedNodes returns all nodes, and fails if one has ever run. It asks the hosts too, because
// the timeline lacks what other directories did.
func listUnstartedNodes(ctx context.Context, network *cluster.Network) ([]inventory.Node, error) {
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
