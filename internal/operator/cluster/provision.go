package cluster

import (
	"context"
	"encoding/json"
	"errors"
	"maps"
	"slices"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/operator/host"
	"rowena.example/snownet/internal/operator/inventory"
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
func (n *Network) provisionNodes(ctx context.Context, names []string, locations []location, inputs provisioning) error {
	allFailures := map[string]error{}
	for {
		var current *state
		var pending []nodeEntry
		err := n.updateState(ctx, func(latest *state) (err error) {
			current = latest
			pending, err = latest.relocateNodes(names, locations, allFailures)
			return err
		})
		if err != nil || len(pending) == 0 {
			return err
		}
		created, failures, err := n.createOnHosts(ctx, current, pending, inputs)
		if err := errors.Join(err, n.activateNodes(ctx, created), context.Cause(ctx)); err != nil {
			return err
		}
		n.reportHostFailures(failures)
		maps.Copy(allFailures, failures)
		locations = filterSlice(locations, func(candidate location) bool { return failures[candidate.host] == nil })
	}
}

// relocateNodes returns those named nodes that are Creating, after moving each one whose host is
// not among locations.
func (s *state) relocateNodes(names []string, locations []location, failures map[string]error) ([]nodeEntry, error) {
	placer := newPlacer(locations, s.Nodes)
	var pending []nodeEntry
	for _, entry := range s.findEntries(names) {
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
func (n *Network) createOnHosts(ctx context.Context, current *state, entries []nodeEntry, inputs provisioning) (map[string][]host.NodeInfo, map[string]error, error) {
	genesis, err := n.GetGenesis()
	if err != nil {
		return nil, nil, err
	}
	encodedSettings, err := json.Marshal(current.Settings)
	if err != nil {
		return nil, nil, err
	}
	group, _ := n.groupByHost(current, mapSlice(entries, func(entry nodeEntry) Node { return entry.Node }))
	failures := map[string]error{}
	dropFailedHosts := func(stepFailures map[string]error) {
		maps.Copy(failures, stepFailures)
		group.addresses = filterSlice(group.addresses, func(address string) bool { return failures[address] == nil })
	}

	hasAccounts, installFailures := callHosts(ctx, group, actionTimeout, func(ctx context.Context, _ string, target host.Host) (bool, error) {
		description, err := target.Describe(ctx)
		if err == nil && description.GenesisHash != genesis.Hash {
			err = target.Install(ctx, host.Installation{Genesis: genesis.Bytes(), Settings: encodedSettings})
		}
		return description.HasAccounts, err
	})
	dropFailedHosts(installFailures)
	holders := filterSlice(group.addresses, func(address string) bool { return hasAccounts[address] })
	receivers := group
	receivers.addresses = filterSlice(group.addresses, func(address string) bool { return !hasAccounts[address] })
	dropFailedHosts(distributeFile(ctx, receivers, holders,
		host.File{Kind: host.AccountsFile, Hash: genesis.AccountsHash}, n.getPath(host.GenesisDirectoryName, chain.AccountsFileName)))
	if inputs.snapshotPath != "" {
		dropFailedHosts(distributeFile(ctx, group, nil, host.File{Kind: host.SnapshotFile, Hash: inputs.snapshotHash}, inputs.snapshotPath))
	}

	created, createFailures := callHosts(ctx, group, actionTimeout, func(ctx context.Context, address string, target host.Host) ([]host.NodeInfo, error) {
		specs := mapSlice(filterSlice(entries, func(entry nodeEntry) bool { return entry.Host == address }), func(entry nodeEntry) host.NodeSpec {
			return host.NodeSpec{Name: entry.Name, Site: entry.Site, Release: entry.FirstRelease, Archive: entry.Archive, GenesisID: entry.GenesisID}
		})
		return target.CreateNodes(ctx, host.CreateRequest{
			Nodes: specs, Settings: encodedSettings, HistoryStores: current.Settings.HistoryStores,
			RetentionBytes: current.Settings.RetentionBytes, ReceiveIntervalMs: current.Settings.ReceiveIntervalMs,
			EmulatedRoundTripMs: current.Settings.buildRoundTripTable(), SnapshotHash: inputs.snapshotHash, Cuts: inputs.cuts,
		})
	})
	dropFailedHosts(createFailures)
	return created, failures, nil
}

// activateNodes applies recordCreation to the created nodes, and makes them Active.
func (n *Network) activateNodes(ctx context.Context, createdByHost map[string][]host.NodeInfo) error {
	return n.updateState(ctx, func(latest *state) error {
		for _, entry := range latest.recordCreation(slices.Concat(slices.Collect(maps.Values(createdByHost))...)) {
			entry.State = inventory.Active
		}
		return nil
	})
}

// recordCreation stores the addresses and instances of created, forgets their genesis keys, and returns their entries.
func (s *state) recordCreation(created []host.NodeInfo) []*nodeEntry {
	infosByName := map[string]host.NodeInfo{}
	for _, info := range created {
		infosByName[info.Name] = info
	}
	entries := s.findEntries(slices.Collect(maps.Keys(infosByName)))
	for _, entry := range entries {
		info := infosByName[entry.Name]
		entry.APIURL, entry.PeerAddress, entry.DataDirectory = info.APIURL, info.PeerAddress, info.DataDirectory
		entry.Instance, entry.GenesisID = info.Instance, 0
	}
	return entries
}
