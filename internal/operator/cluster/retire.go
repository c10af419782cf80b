package cluster

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"rowena.example/snownet/internal/operator/apply"
	"rowena.example/snownet/internal/operator/events"
	"rowena.example/snownet/internal/operator/host"
	"rowena.example/snownet/internal/operator/inventory"
	"rowena.example/snownet/internal/operator/observe"
	"rowena.example/snownet/internal/operator/plan"
	"rowena.example/snownet/internal/operator/spec"
	"rowena.example/snownet/internal/platform/clock"
	"rowena.example/snownet/internal/platform/collections"
	"rowena.example/snownet/internal/platform/process"
)

// errHostIsOccupied means that a concurrent Add has put a node on a host that is being removed.
var errHostIsOccupied = errors.New("a node is being added to the host")

// RemovedHosts is the result of RemoveHosts.
type RemovedHosts struct {
	Hosts []string `json:"hosts"`
	Nodes []string `json:"nodes"`
}

// RemoveHosts drains the nodes of some hosts, dead or alive, deletes the network's files on those that
// answer, and forgets them. Each of references is a host's address, with or without its port, or its
// ID. force skips the drain, whatever that costs the quorum or the history.
func RemoveHosts(ctx context.Context, network *apply.Executor, references []string, force bool) (removed RemovedHosts, err error) {
	ctx, endCommand, err := network.BeginCommand(ctx)
	if err != nil {
		return removed, err
	}
	defer endCommand()
	current, err := network.ReadState()
	if err != nil {
		return removed, err
	}
	if _, err := resolveHosts(current, references); err != nil { // Another operator may have added hosts.
		if err := network.AdoptChanges(ctx); err != nil {
			return removed, err
		} else if current, err = network.ReadState(); err != nil {
			return removed, err
		}
	}
	if removed.Hosts, err = resolveHosts(current, references); err != nil {
		return removed, err
	}
	addresses, err := forgetHostAliases(ctx, network, current, removed.Hosts)
	if err != nil || len(addresses) == 0 {
		return removed, err
	}
	isOnHosts := func(entry spec.NodeEntry) bool { return slices.Contains(addresses, entry.Host) }
	for err = errHostIsOccupied; errors.Is(err, errHostIsOccupied) && clock.Sleep(ctx, observe.MinPollInterval); {
		var names []string
		if names, err = vacateHosts(ctx, network, addresses, force); err != nil {
			return removed, err
		}
		removed.Nodes = collections.AppendAllUnique(removed.Nodes, names)
		if current, err = network.ReadState(); err == nil && !force && slices.ContainsFunc(current.Nodes, func(entry spec.NodeEntry) bool {
			return isOnHosts(entry) && (entry.IsPresent() || network.Environment.GetState(entry.Owner) != process.Exited)
		}) {
			err = errHostIsOccupied
		}
	}
	if err != nil {
		return removed, errors.Join(err, context.Cause(ctx))
	}
	// The removed hosts may be the only ones that store which names are used.
	remaining := collections.Filter(network.GroupAllHosts(current).Addresses, func(address string) bool { return !slices.Contains(addresses, address) })
	if err := network.PublishSettings(ctx, remaining); err != nil {
		return removed, err
	}
	archiveNames, err := replaceArchivesOfHosts(ctx, network, addresses)
	if err != nil {
		return removed, err
	}
	if err := cmp.Or(uninstallHosts(ctx, network, network.NewHostGroup(current, addresses), force), context.Cause(ctx)); err != nil {
		return removed, err
	}
	if err := forgetHosts(ctx, network, addresses, force); err != nil {
		return removed, err
	}
	return removed, RemoveArchives(ctx, network, archiveNames)
}

// forgetHostAliases forgets those of addresses that lead to the same agent as a host that stays, which
// gets their nodes. It returns the other addresses.
func forgetHostAliases(ctx context.Context, network *apply.Executor, current *spec.State, addresses []string) ([]string, error) {
	group := network.GroupAllHosts(current)
	answers, remainingByAlias := observe.CollectHostAnswers(ctx, group), map[string]string{}
	if err := checkNotRestoredSince(current, answers); err != nil {
		return nil, err
	}
	for _, remaining := range collections.Filter(group.Addresses, func(address string) bool { return !slices.Contains(addresses, address) }) {
		for _, alias := range collections.Filter(addresses, func(address string) bool { return answers[address].IsSameHost(answers[remaining]) }) {
			network.ReportProgress("%s is another address of host %s, which keeps its nodes", alias, remaining)
			remainingByAlias[alias] = remaining
		}
	}
	if len(remainingByAlias) == 0 {
		return addresses, nil
	}
	err := network.UpdateState(ctx, func(latest *spec.State) error {
		for index, entry := range latest.Nodes {
			latest.Nodes[index].Host = cmp.Or(remainingByAlias[entry.Host], entry.Host)
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	return collections.Filter(addresses, func(address string) bool { return remainingByAlias[address] == "" }), forgetHosts(ctx, network, slices.Collect(maps.Keys(remainingByAlias)), true)
}

// resolveHosts returns the address of each reference.
func resolveHosts(s *spec.State, references []string) (addresses []string, err error) {
	for _, reference := range references {
		matches := collections.Filter(s.Hosts, func(record inventory.HostRecord) bool {
			return reference != "" && (record.ID == reference || plan.Selector{Host: reference}.MatchesLocation(inventory.Node{Host: record.Address}))
		})
		if len(matches) != 1 {
			return nil, plan.NewOptionError("%q matches %d hosts, expected 1: 'snownet host list' shows their addresses", reference, len(matches))
		}
		addresses = collections.AppendUnique(addresses, matches[0].Address)
	}
	if len(addresses) == len(s.Hosts) {
		return nil, plan.NewOptionError("a network needs a host: add others with 'snownet up --hosts' first, or run 'snownet down --delete'")
	}
	return addresses, nil
}

// vacateHosts keeps new nodes off the hosts at addresses, and drains and returns their nodes, those
// that other operators have added included. A refusal changes nothing.
func vacateHosts(ctx context.Context, network *apply.Executor, addresses []string, force bool) ([]string, error) {
	observed, inventoryErr := network.GetInventory(ctx) // This records the unlisted nodes.
	current, err := network.ReadState()
	if err := errors.Join(inventoryErr, err); err != nil {
		return nil, err
	}
	isPresent := collections.BuildSet(inventory.ListNames(observed.Filter(inventory.NodeStatus.IsPresent)))
	names := collections.Map(collections.Filter(current.Nodes, func(entry spec.NodeEntry) bool {
		return slices.Contains(addresses, entry.Host) && (entry.IsPresent() || isPresent[entry.Name])
	}), func(entry spec.NodeEntry) string { return entry.Name })
	if !force {
		unknown := collections.Filter(observed.ListUnknownHosts(), func(address string) bool { return slices.Contains(addresses, address) })
		if err = cmp.Or(plan.CheckMissingHeights(observed, unknown), checkUnlistedMembers(ctx, network, current, observed, addresses)); err == nil && len(names) > 0 {
			err = reserveLeavers(ctx, network, names)
		}
		if err != nil {
			return nil, fmt.Errorf("%w. --force removes the hosts without a drain", err)
		}
	}
	err = network.UpdateState(ctx, func(current *spec.State) error {
		for index, record := range current.Hosts {
			current.Hosts[index].Retiring = record.Retiring || slices.Contains(addresses, record.Address)
		}
		return nil
	})
	switch {
	case err != nil || len(names) == 0:
		return nil, err
	case force:
		return names, network.RecordEvent(events.Event{Action: events.Leave, Nodes: names})
	}
	return names, drainInStages(ctx, network, names)
}

// checkUnlistedMembers applies plan.CheckSilentHostsAreRemovable to those of addresses that are silent in observed.
func checkUnlistedMembers(ctx context.Context, network *apply.Executor, current *spec.State, observed inventory.Inventory, addresses []string) error {
	silent := collections.Filter(addresses, func(address string) bool { return observed.SilentHosts[address] != "" })
	if len(silent) > 0 && observed.IsMember == nil {
		whole, err := network.QueryWholeNetwork(ctx, observe.DecisionLimits)
		if err != nil {
			return err
		}
		observed.Nodes, observed.IsMember = whole.Nodes, whole.IsMember
	}
	return plan.CheckSilentHostsAreRemovable(observed, silent, slices.ContainsFunc(current.Hosts, func(record inventory.HostRecord) bool {
		return record.IsFromRegistry && slices.Contains(silent, record.Address)
	}))
}

// uninstallHosts deletes the network's files on those hosts of group that answer. Without force, a host
// refuses unless its nodes have drained and other nodes keep their blocks.
func uninstallHosts(ctx context.Context, network *apply.Executor, group observe.HostGroup, force bool) error {
	reports, failures := observe.CallHosts(ctx, group, observe.ActionTimeout, func(ctx context.Context, _ string, target host.Host) ([]host.NodeStatus, error) {
		if force {
			return nil, target.Uninstall(ctx)
		}
		return target.GetStatus(ctx, host.StatusRequest{})
	})
	if err := plan.JoinHostFailures(failures); err != nil {
		network.ReportProgress("the network's files may remain on %v", err)
	}
	if group.Addresses = slices.Collect(maps.Keys(reports)); force || len(reports) == 0 {
		return nil
	}
	isDeleted := func(status inventory.NodeStatus) bool { return slices.Contains(group.Addresses, status.Host) }
	err := deleteOnceCopied(ctx, network, isDeleted, func(current inventory.Inventory, copies inventory.Copies) error {
		if err := network.CheckDrainedChains(ctx, current, isDeleted); err != nil {
			return err
		}
		_, failures := observe.CallHosts(ctx, group, observe.ActionTimeout, func(ctx context.Context, address string, target host.Host) (struct{}, error) {
			err := target.UninstallDrained(ctx, plan.BuildUninstallConditions(address, current, copies))
			if errors.Is(err, host.ErrUndeletable) {
				network.ReportProgress("the network's files remain on host %s: %v. Delete them before its agent runs on a writable disk, or it starts those nodes again", address, err)
				err = nil
			}
			return struct{}{}, err
		})
		return plan.JoinHostFailures(failures)
	})
	if err != nil {
		return fmt.Errorf("%w. --force deletes the files all the same", err)
	}
	return nil
}

// forgetHosts removes the hosts at addresses, and their nodes, from the state. It tells the other hosts first,
// because an interrupted command can be repeated only while this directory lists them. Other directories read
// the registries of hosts with nodes, so without force one of those must have stored the removal, unless all have agents of release 4.
func forgetHosts(ctx context.Context, network *apply.Executor, addresses []string, force bool) error {
	forget := func(current *spec.State) error {
		remaining := collections.Filter(current.Hosts, func(record inventory.HostRecord) bool { return !slices.Contains(addresses, record.Address) })
		if len(remaining) == 0 {
			return errors.New("another command has removed all other hosts, and a network needs one")
		}
		removed := collections.Filter(current.Nodes, func(entry spec.NodeEntry) bool { return slices.Contains(addresses, entry.Host) })
		current.DeleteNodes(collections.Map(removed, func(entry spec.NodeEntry) string { return entry.Name }))
		current.SetHosts(remaining)
		return nil
	}
	planned, err := network.ReadState()
	if err != nil {
		return err
	} else if err := forget(planned); err != nil {
		return err
	}
	isStored, failures := network.SendRegistry(ctx, planned, network.GroupAllHosts(planned).Addresses)
	present := collections.Filter(planned.Nodes, spec.NodeEntry.IsPresent)
	hasFailed := slices.ContainsFunc(present, func(entry spec.NodeEntry) bool { return failures[entry.Host] != nil })
	if err := context.Cause(ctx); err != nil {
		return err
	} else if !force && hasFailed && !slices.ContainsFunc(present, func(entry spec.NodeEntry) bool { return isStored[entry.Host] }) {
		return errors.New("no host with a node has stored the removal, so other directories cannot follow it: run the command again when one answers, or pass --force")
	}
	return updateHosts(ctx, network, forget)
}

// excludeRetiringHosts returns the locations that may take a new node.
func excludeRetiringHosts(s *spec.State, locations []location) []location {
	isUsable := map[string]bool{inventory.LocalHost: true}
	for _, record := range s.Hosts {
		isUsable[record.Address] = !record.Retiring
	}
	return collections.Filter(locations, func(candidate location) bool { return isUsable[candidate.host] })
}
