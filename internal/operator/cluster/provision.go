package cluster

import (
	"context"
	"encoding/json"
	"errors"
	"maps"
	"slices"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/operator/apply"
	"rowena.example/snownet/internal/operator/host"
	"rowena.example/snownet/internal/operator/inventory"
	"rowena.example/snownet/internal/operator/observe"
	"rowena.example/snownet/internal/operator/spec"
	"rowena.example/snownet/internal/platform/collections"
)

// provisioning holds the optional inputs of new nodes.
type provisioning struct {
	snapshotPath string
	snapshotHash chain.Hash
	cuts         []uint64
}

// provisionNodes gives files and addresses to those named nodes that are Creating, and makes them
// Active. The nodes of a host that fails move to other locations in their site.
//
// A host that failed may still have written a genesis validator's key. That copy never runs,
// because creating a node does not start it, and later calls name only the node's current host.
func provisionNodes(ctx context.Context, network *apply.Executor, names []string, locations []location, inputs provisioning) error {
	allFailures := map[string]error{}
	for {
		var current *spec.State
		var pending []spec.NodeEntry
		err := network.UpdateState(ctx, func(latest *spec.State) (err error) {
			current = latest
			pending, err = relocateNodes(latest, names, locations, allFailures)
			return err
		})
		if err != nil || len(pending) == 0 {
			return err
		}
		created, failures, err := createOnHosts(ctx, network, current, pending, inputs)
		if err := errors.Join(err, activateNodes(ctx, network, created), context.Cause(ctx)); err != nil {
			return err
		}
		network.ReportHostFailures(failures)
		maps.Copy(allFailures, failures)
		locations = collections.Filter(locations, func(candidate location) bool { return failures[candidate.host] == nil })
	}
}

// relocateNodes returns those named nodes that are Creating, after moving each one whose host is
// not among locations.
func relocateNodes(s *spec.State, names []string, locations []location, failures map[string]error) ([]spec.NodeEntry, error) {
	placer := newPlacer(locations, s.Nodes)
	var pending []spec.NodeEntry
	for _, entry := range s.FindEntries(names) {
		if entry.State != inventory.Creating {
			continue
		}
		if !slices.ContainsFunc(locations, func(usable location) bool { return usable.host == entry.Host && usable.site == entry.Site }) {
			chosen, found := placer.placeNode(entry.Site)
			if !found {
				return nil, newPlacementError(entry.Site, failures)
			}
			entry.Host = chosen.host
		}
		pending = append(pending, *entry)
	}
	return pending, nil
}

// createOnHosts returns the nodes that each host created, and the hosts that failed.
func createOnHosts(ctx context.Context, network *apply.Executor, current *spec.State, entries []spec.NodeEntry, inputs provisioning) (map[string][]host.NodeInfo, map[string]error, error) {
	genesis, err := network.GetGenesis()
	if err != nil {
		return nil, nil, err
	}
	encodedSettings, err := json.Marshal(current.Settings)
	if err != nil {
		return nil, nil, err
	}
	group, _ := network.GroupByHost(current, collections.Map(entries, func(entry spec.NodeEntry) inventory.Node { return entry.Node }))
	failures := map[string]error{}
	dropFailedHosts := func(stepFailures map[string]error) {
		maps.Copy(failures, stepFailures)
		group.Addresses = collections.Filter(group.Addresses, func(address string) bool { return failures[address] == nil })
	}

	var registry inventory.SignedRegistry
	if len(current.Hosts) > 0 {
		registry = network.SignRegistry(current)
	}
	watch := spec.GetStopWatch(ctx)
	hasAccounts, installFailures := observe.CallHosts(ctx, group, observe.ActionTimeout, func(ctx context.Context, address string, target host.Host) (bool, error) {
		description, err := watch.DescribeHost(ctx, address, target)
		if err == nil && description.GenesisHash != genesis.Hash {
			err = target.Install(ctx, host.Installation{Genesis: genesis.Bytes(), Settings: encodedSettings, CommandStart: watch.GetCommandStart(address)})
			if err == nil && description.KeepsRegistry && len(registry.Hosts) > 0 { // Its agent fetches the policy from those hosts.
				_, err = host.MergeRegistryTask.Call(ctx, target, registry)
			}
		}
		return description.HasAccounts, err
	})
	for _, err := range installFailures {
		if errors.Is(err, spec.ErrNetworkStopped) { // No other host would take the nodes.
			return nil, nil, err
		}
	}
	dropFailedHosts(installFailures)
	holders := collections.Filter(group.Addresses, func(address string) bool { return hasAccounts[address] })
	receivers := group
	receivers.Addresses = collections.Filter(group.Addresses, func(address string) bool { return !hasAccounts[address] })
	dropFailedHosts(apply.DistributeFile(ctx, receivers, holders,
		host.File{Kind: host.AccountsFile, Hash: genesis.AccountsHash}, network.GetPath(host.GenesisDirectoryName, chain.AccountsFileName)))
	if inputs.snapshotPath != "" {
		dropFailedHosts(apply.DistributeFile(ctx, group, nil, host.File{Kind: host.SnapshotFile, Hash: inputs.snapshotHash}, inputs.snapshotPath))
	}

	created, createFailures := observe.CallHosts(ctx, group, observe.ActionTimeout, func(ctx context.Context, address string, target host.Host) ([]host.NodeInfo, error) {
		specs := collections.Map(collections.Filter(entries, func(entry spec.NodeEntry) bool { return entry.Host == address }), func(entry spec.NodeEntry) host.NodeSpec {
			return host.NodeSpec{Name: entry.Name, Site: entry.Site, Release: entry.FirstRelease, Archive: entry.Archive, GenesisID: entry.GenesisID}
		})
		return target.CreateNodes(ctx, host.CreateRequest{
			Nodes: specs, Settings: encodedSettings, HistoryStores: current.Settings.HistoryStores, Verify: current.Settings.GetVerification(),
			RetentionBytes: current.Settings.RetentionBytes, ReceiveIntervalMs: current.Settings.ReceiveIntervalMs,
			EmulatedRoundTripMs: current.Settings.BuildRoundTripTable(), SnapshotHash: inputs.snapshotHash, Cuts: inputs.cuts,
			CommandStart: watch.GetCommandStart(address),
		})
	})
	dropFailedHosts(createFailures)
	return created, failures, nil
}

// activateNodes applies recordCreation to the created nodes, and makes them Active.
func activateNodes(ctx context.Context, network *apply.Executor, createdByHost map[string][]host.NodeInfo) error {
	return network.UpdateState(ctx, func(latest *spec.State) error {
		for _, entry := range recordCreation(latest, slices.Concat(slices.Collect(maps.Values(createdByHost))...)) {
			entry.State = inventory.Active
		}
		return nil
	})
}

// recordCreation stores the addresses and instances of created, forgets their genesis keys, and returns their entries.
func recordCreation(s *spec.State, created []host.NodeInfo) []*spec.NodeEntry {
	infosByName := map[string]host.NodeInfo{}
	for _, info := range created {
		infosByName[info.Name] = info
	}
	entries := s.FindEntries(slices.Collect(maps.Keys(infosByName)))
	for _, entry := range entries {
		info := infosByName[entry.Name]
		entry.APIURL, entry.PeerAddress, entry.DataDirectory = info.APIURL, info.PeerAddress, info.DataDirectory
		entry.Instance, entry.GenesisID = info.Instance, 0
	}
	return entries
}
