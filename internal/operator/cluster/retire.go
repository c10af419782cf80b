package cluster

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"rowena.example/snownet/internal/operator/events"
	"rowena.example/snownet/internal/operator/host"
	"rowena.example/snownet/internal/operator/inventory"
	"rowena.example/snownet/internal/platform/clock"
	"rowena.example/snownet/internal/platform/process"
)

// errHostIsOccupied means that a concurrent Add has put a node on a host that is being removed.
var errHostIsOccupied = errors.New("a node is being added to the host")

// HostSummary describes one host of the network.
type HostSummary struct {
	inventory.HostRecord
	AgentVersion string `json:"agent_version"`
	// NodeCount leaves out drained nodes.
	NodeCount int `json:"node_count"`
	// Error is empty if the agent answers.
	Error string `json:"error,omitempty"`
}

// SummarizeHosts describes every host that runs an agent. A one-machine network has none.
func (n *Network) SummarizeHosts(ctx context.Context) ([]HostSummary, error) {
	current, err := n.readState()
	if err != nil {
		return nil, err
	}
	nodeCounts := map[string]int{}
	for _, entry := range filterSlice(current.Nodes, func(entry nodeEntry) bool { return entry.State != inventory.Drained }) {
		nodeCounts[entry.Host]++
	}
	descriptions, failures := describeHosts(ctx, n.groupAllHosts(current))
	return mapSlice(current.Hosts, func(record inventory.HostRecord) HostSummary {
		summary := HostSummary{HostRecord: record, AgentVersion: descriptions[record.Address].AgentVersion, NodeCount: nodeCounts[record.Address]}
		if err := failures[record.Address]; err != nil {
			summary.Error = err.Error()
		}
		return summary
	}), context.Cause(ctx)
}

// RemovedHosts is the result of RemoveHosts.
type RemovedHosts struct {
	Hosts []string `json:"hosts"`
	Nodes []string `json:"nodes"`
}

// RemoveHosts drains the nodes of some hosts, dead or alive, deletes the network's files on those that
// answer, and forgets them. Each of references is a host's address, with or without its port, or its
// ID. force skips the drain, whatever that costs the quorum or the history.
func (n *Network) RemoveHosts(ctx context.Context, references []string, force bool) (removed RemovedHosts, err error) {
	ctx, endCommand, err := n.beginCommand(ctx)
	if err != nil {
		return removed, err
	}
	defer endCommand()
	current, err := n.readState()
	if err != nil {
		return removed, err
	}
	if removed.Hosts, err = current.resolveHosts(references); err != nil {
		return removed, err
	}
	addresses, err := n.forgetHostAliases(ctx, current, removed.Hosts)
	if err != nil || len(addresses) == 0 {
		return removed, err
	}
	isOnHosts := func(entry nodeEntry) bool { return slices.Contains(addresses, entry.Host) }
	for err = errHostIsOccupied; errors.Is(err, errHostIsOccupied) && clock.Sleep(ctx, minPollInterval); {
		var names []string
		if names, err = n.vacateHosts(ctx, addresses, force); err != nil {
			return removed, err
		}
		removed.Nodes = appendAllUnique(removed.Nodes, names)
		if current, err = n.readState(); err == nil && !force && slices.ContainsFunc(current.Nodes, func(entry nodeEntry) bool {
			return isOnHosts(entry) && (entry.IsPresent() || n.Environment.GetState(entry.Owner) != process.Exited)
		}) {
			err = errHostIsOccupied
		}
	}
	if err != nil {
		return removed, errors.Join(err, context.Cause(ctx))
	}
	// The removed hosts may be the only ones that store which names are used.
	remaining := filterSlice(n.groupAllHosts(current).addresses, func(address string) bool { return !slices.Contains(addresses, address) })
	if err := n.publishSettings(ctx, remaining); err != nil {
		return removed, err
	}
	archiveNames, err := n.replaceArchivesOfHosts(ctx, addresses)
	if err != nil {
		return removed, err
	}
	if err := cmp.Or(n.uninstallHosts(ctx, n.newHostGroup(current, addresses), force), context.Cause(ctx)); err != nil {
		return removed, err
	}
	if err := n.forgetHosts(ctx, addresses); err != nil {
		return removed, err
	}
	return removed, n.RemoveArchives(ctx, archiveNames)
}

// forgetHostAliases forgets those of addresses that lead to the same agent as a host that stays, which
// gets their nodes. It returns the other addresses.
func (n *Network) forgetHostAliases(ctx context.Context, current *state, addresses []string) ([]string, error) {
	group := n.groupAllHosts(current)
	answers, remainingByAlias := collectHostAnswers(ctx, group), map[string]string{}
	for _, remaining := range filterSlice(group.addresses, func(address string) bool { return !slices.Contains(addresses, address) }) {
		for _, alias := range filterSlice(addresses, func(address string) bool { return answers[address].isSameHost(answers[remaining]) }) {
			n.ReportProgress("%s is another address of host %s, which keeps its nodes", alias, remaining)
			remainingByAlias[alias] = remaining
		}
	}
	if len(remainingByAlias) == 0 {
		return addresses, nil
	}
	err := n.updateState(ctx, func(latest *state) error {
		for index, entry := range latest.Nodes {
			latest.Nodes[index].Host = cmp.Or(remainingByAlias[entry.Host], entry.Host)
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	return filterSlice(addresses, func(address string) bool { return remainingByAlias[address] == "" }), n.forgetHosts(ctx, slices.Collect(maps.Keys(remainingByAlias)))
}

// resolveHosts returns the address of each reference.
func (s *state) resolveHosts(references []string) (addresses []string, err error) {
	for _, reference := range references {
		matches := filterSlice(s.Hosts, func(record inventory.HostRecord) bool {
			return reference != "" && (record.ID == reference || Selector{Host: reference}.matchesLocation(Node{Host: record.Address}))
		})
		if len(matches) != 1 {
			return nil, newOptionError("%q matches %d hosts, expected 1: 'snownet host list' shows their addresses", reference, len(matches))
		}
		addresses = appendUnique(addresses, matches[0].Address)
	}
	if len(addresses) == len(s.Hosts) {
		return nil, newOptionError("a network needs a host: add others with 'snownet up --hosts' first, or run 'snownet down --delete'")
	}
	return addresses, nil
}

// vacateHosts keeps new nodes off the hosts at addresses, and drains and returns their nodes, those
// that other operators have added included. A refusal changes nothing.
func (n *Network) vacateHosts(ctx context.Context, addresses []string, force bool) ([]string, error) {
	observed, inventoryErr := n.GetInventory(ctx) // This records the unlisted nodes.
	current, err := n.readState()
	if err := errors.Join(inventoryErr, err); err != nil {
		return nil, err
	}
	isPresent := buildSet(inventory.ListNames(observed.Filter(NodeStatus.IsPresent)))
	names := mapSlice(filterSlice(current.Nodes, func(entry nodeEntry) bool {
		return slices.Contains(addresses, entry.Host) && (entry.IsPresent() || isPresent[entry.Name])
	}), func(entry nodeEntry) string { return entry.Name })
	if !force {
		unknown := filterSlice(observed.ListUnknownHosts(), func(address string) bool { return slices.Contains(addresses, address) })
		if err = checkMissingHeights(observed, unknown); err == nil && len(names) > 0 {
			err = n.reserveLeavers(ctx, names)
		}
		if err != nil {
			return nil, fmt.Errorf("%w. --force removes the hosts without a drain", err)
		}
	}
	err = n.updateState(ctx, func(current *state) error {
		for index, record := range current.Hosts {
			current.Hosts[index].Retiring = record.Retiring || slices.Contains(addresses, record.Address)
		}
		return nil
	})
	switch {
	case err != nil || len(names) == 0:
		return nil, err
	case force:
		return names, n.RecordEvent(events.Event{Action: events.Leave, Nodes: names})
	}
	return names, n.drainInStages(ctx, names)
}

// uninstallHosts deletes the network's files on those hosts of group that answer. Without force, a host
// refuses unless its nodes have drained and other nodes keep their blocks.
func (n *Network) uninstallHosts(ctx context.Context, group hostGroup, force bool) error {
	reports, failures := callHosts(ctx, group, actionTimeout, func(ctx context.Context, _ string, target host.Host) ([]host.NodeStatus, error) {
		if force {
			return nil, target.Uninstall(ctx)
		}
		return target.GetStatus(ctx, host.StatusRequest{})
	})
	if err := joinHostFailures(failures); err != nil {
		n.ReportProgress("the network's files may remain on %v", err)
	}
	if group.addresses = slices.Collect(maps.Keys(reports)); force || len(reports) == 0 {
		return nil
	}
	isDeleted := func(status NodeStatus) bool { return slices.Contains(group.addresses, status.Host) }
	err := n.deleteOnceCopied(ctx, isDeleted, func(current inventory.Inventory, copies inventory.Copies) error {
		if err := n.checkDrainedChains(ctx, current, isDeleted); err != nil {
			return err
		}
		_, failures := callHosts(ctx, group, actionTimeout, func(ctx context.Context, address string, target host.Host) (struct{}, error) {
			drained := current.Filter(func(status NodeStatus) bool {
				// A superseded copy needs no drain, because its node runs on another host. A full disk may have no record of a drain.
				return status.Host == address && (status.State == inventory.Drained || status.MissedDrain) || status.Host != address && status.PID != 0 && status.IsServing()
			})
			conditions := host.UninstallConditions{DrainedNames: inventory.ListNames(drained), Copies: copies}
			err := target.UninstallDrained(ctx, conditions)
			if errors.Is(err, host.ErrUndeletable) {
				n.ReportProgress("the network's files remain on host %s: %v. Delete them before its agent runs on a writable disk, or it starts those nodes again", address, err)
				err = nil
			}
			return struct{}{}, err
		})
		return joinHostFailures(failures)
	})
	if err != nil {
		return fmt.Errorf("%w. --force deletes the files all the same", err)
	}
	return nil
}

// forgetHosts removes the hosts at addresses, and their nodes, from the state.
func (n *Network) forgetHosts(ctx context.Context, addresses []string) error {
	var remaining []string
	err := n.updateState(ctx, func(current *state) error {
		current.Nodes = filterSlice(current.Nodes, func(entry nodeEntry) bool { return !slices.Contains(addresses, entry.Host) })
		current.Hosts = filterSlice(current.Hosts, func(record inventory.HostRecord) bool { return !slices.Contains(addresses, record.Address) })
		if remaining = mapSlice(current.Hosts, func(record inventory.HostRecord) string { return record.Address }); len(remaining) == 0 {
			return errors.New("another command has removed all other hosts, and a network needs one")
		}
		return nil
	})
	if err != nil {
		return err
	}
	return n.writeOperatorFile(remaining)
}

// excludeRetiringHosts returns the locations that may take a new node.
func (s *state) excludeRetiringHosts(locations []location) []location {
	isUsable := map[string]bool{inventory.LocalHost: true}
	for _, record := range s.Hosts {
		isUsable[record.Address] = !record.Retiring
	}
	return filterSlice(locations, func(candidate location) bool { return isUsable[candidate.host] })
}
