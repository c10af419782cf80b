package observe

import (
	"bytes"
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"rowena.example/snownet/internal/operator/agent"
	"rowena.example/snownet/internal/operator/host"
	"rowena.example/snownet/internal/operator/inventory"
	"rowena.example/snownet/internal/operator/spec"
	"rowena.example/snownet/internal/platform/collections"
)

// QueryWholeNetwork observes every host and every validator that the roster or any host names. Afterwards the
// directory's state lists those hosts. limits must have a DiscoveryTimeout.
//
// A command that speaks for the whole network keeps this invariant: each of those hosts and validators has shown the
// command's effect, or the operator has given it up, or the command names it and fails. It checks that before an irreversible
// step. The ones that it cannot reach are the result's SilentHosts, and its Nodes that are Unmanaged.
func (o *Observer) QueryWholeNetwork(ctx context.Context, limits StatusLimits) (Observation, error) {
	observed, err := o.QueryNodes(ctx, nil, limits)
	if err != nil {
		return observed, err
	}
	current, stateErr := o.ReadState()
	if stateErr != nil || observed.IsMember != nil {
		return observed, stateErr
	}
	// No node has given a roster, so the last one that this directory has read stands.
	recorded := collections.Map(current.UnmanagedNodes, func(node inventory.Node) inventory.NodeStatus {
		return inventory.NodeStatus{Node: node, Health: inventory.HealthUnreachable}
	})
	o.probeUnlistedNodes(ctx, current, recorded)
	observed.addMembers(recorded, current)
	observed.addMembers(o.findUnlistedPeers(ctx, current, observed.Inventory), current)
	return observed, context.Cause(ctx)
}

// AdoptChanges lists the hosts and nodes that other operators have added, and forgets those that they have removed.
// It is for a command that would otherwise read the state without an observation of the whole network.
func (o *Observer) AdoptChanges(ctx context.Context) error {
	_, err := o.QueryNodes(ctx, nil, StatusLimits{HostTimeout: ReportLimits.HostTimeout})
	return err
}

// getRegistryDigest returns the host.NodeStatus.RegistryDigest of one host's reports, or "" if it has no node.
func getRegistryDigest(reports []host.NodeStatus) string {
	if len(reports) == 0 {
		return ""
	}
	return reports[0].RegistryDigest
}

// followRegistry applies the registries of the hosts in reports to the stored state, and reports whether its hosts
// or nodes have changed. It adds to failures each host that has not given its registry, or that cannot be recorded.
func (o *Observer) followRegistry(ctx context.Context, current *spec.State, reports map[string][]host.NodeStatus, failures map[string]error, timeout time.Duration) (hasChanged bool) {
	if len(current.Hosts) == 0 {
		return false
	}
	key, keyErr := o.DeriveRegistryKey(current)
	var merged inventory.Registry
	for _, signed := range o.readRegistries(ctx, current, key.Sign(current.Registry), reports, failures, timeout) {
		merged = merged.Merge(key.Verify(signed))
	}
	updated, movedHosts := current.Clone(), o.findMovedHosts(ctx, current, current.Registry.Merge(merged), failures, timeout)
	updated.SetHostAddresses(movedHosts)
	hasChanged = updated.ApplyRegistry(merged, reports) || len(movedHosts) > 0
	if !hasChanged && bytes.Equal(updated.Registry.Encode(), current.Registry.Encode()) {
		return false
	}
	err := keyErr // The entries are then unverified.
	if err == nil {
		err = o.UpdateState(ctx, func(latest *spec.State) error {
			latest.SetHostAddresses(movedHosts)
			latest.ApplyRegistry(merged, reports)
			return nil
		})
	}
	if err != nil {
		o.ReportProgress("record the changes of other operators: %v", err)
		for _, record := range updated.Hosts {
			if !slices.Contains(current.Hosts, record) {
				failures[record.Address] = fmt.Errorf("this directory cannot record it: %w", err)
			}
		}
	}
	return hasChanged && err == nil
}

// findMovedHosts returns, by host ID, the address in registry of each host of failures that answers there instead.
// Directories may reach one host by different addresses, so the registry alone moves no host.
func (o *Observer) findMovedHosts(ctx context.Context, current *spec.State, registry inventory.Registry, failures map[string]error, timeout time.Duration) map[string]string {
	candidates := map[string]string{}
	for _, record := range current.Hosts {
		if entry := registry.Hosts[record.ID]; failures[record.Address] != nil && entry.Version > 0 && !entry.IsRemoved && entry.Address != record.Address {
			candidates[record.ID] = entry.Address
		}
	}
	descriptions, _ := CallHosts(ctx, o.NewHostGroup(current, slices.Collect(maps.Values(candidates))).IgnoreHostIDs(), timeout,
		func(ctx context.Context, _ string, target host.Host) (host.Description, error) {
			return target.Describe(ctx)
		})
	maps.DeleteFunc(candidates, func(hostID, address string) bool { return descriptions[address].ID != hostID })
	return candidates
}

// readRegistries returns the hosts' registries, by their digest. It asks one host for each unknown digest, and then all
// hosts with a digest whose registry it still lacks, so that no host can hide the copy of another.
func (o *Observer) readRegistries(ctx context.Context, current *spec.State, own inventory.SignedRegistry, reports map[string][]host.NodeStatus, failures map[string]error, timeout time.Duration) map[string]inventory.SignedRegistry {
	known := map[string]inventory.SignedRegistry{host.ComputeRegistryDigest(own.Encode()): own}
	var cached map[string]inventory.SignedRegistry
	if stored := o.registriesByDigest.Load(); stored != nil {
		cached = *stored
	}
	addresses, addressesByDigest := slices.Sorted(maps.Keys(reports)), map[string][]string{}
	for _, address := range addresses {
		digest := getRegistryDigest(reports[address])
		if registry, isCached := cached[digest]; isCached {
			known[digest] = registry
		} else if digest != "" {
			addressesByDigest[digest] = append(addressesByDigest[digest], address)
		}
	}
	readFrom := func(addresses []string) {
		registries, readFailures := CallHosts(ctx, o.NewHostGroup(current, addresses), timeout, func(ctx context.Context, _ string, target host.Host) (inventory.SignedRegistry, error) {
			return host.ReadRegistryTask.Call(ctx, target, struct{}{})
		})
		for _, registry := range registries {
			known[host.ComputeRegistryDigest(registry.Encode())] = registry
		}
		for address, err := range readFailures {
			if !agent.IsAnswer(err) { // An agent of an earlier release keeps no registry.
				failures[address] = err
			}
		}
	}
	readUnknown := func(choose func(holders []string) []string) {
		var chosen []string
		for digest, holders := range addressesByDigest {
			if _, isKnown := known[digest]; !isKnown {
				chosen = append(chosen, choose(holders)...)
			}
		}
		readFrom(chosen)
	}
	// A host without nodes reports no digest, and may have the only copy of a change. The polls of a wait ask it again
	// only if all nodes may have moved to hosts that this directory lacks.
	if empty := collections.Filter(addresses, func(address string) bool { return len(reports[address]) == 0 }); cached == nil || len(empty) == len(addresses) {
		readFrom(empty)
	}
	readUnknown(func(holders []string) []string { return holders[:1] })
	readUnknown(func(holders []string) []string { return holders[1:] })
	o.registriesByDigest.Store(&known)
	return known
}
