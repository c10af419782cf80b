package cluster

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"rowena.example/snownet/internal/operator/events"
	"rowena.example/snownet/internal/operator/host"
	"rowena.example/snownet/internal/operator/inventory"
	"rowena.example/snownet/internal/operator/process"
	"rowena.example/snownet/internal/platform/clock"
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
	isOnHosts := func(entry nodeEntry) bool { return slices.Contains(removed.Hosts, entry.Host) }
	for err = errHostIsOccupied; errors.Is(err, errHostIsOccupied) && clock.Sleep(ctx, minPollInterval); {
		if current, err = n.readState(); err != nil {
			return removed, err
		}
		present := filterSlice(current.Nodes, func(entry nodeEntry) bool { return isOnHosts(entry) && entry.IsPresent() })
		names := mapSlice(present, func(entry nodeEntry) string { return entry.Name })
		if err = n.vacateHosts(ctx, removed.Hosts, names, force); err != nil {
			return removed, err
		}
		removed.Nodes = appendAllUnique(removed.Nodes, names)
		if current, err = n.readState(); err == nil && !force && slices.ContainsFunc(current.Nodes, func(entry nodeEntry) bool {
			return isOnHosts(entry) && (entry.IsPresent() || entry.Owner.GetState() != process.Exited)
		}) {
			err = errHostIsOccupied
		}
	}
	if err != nil {
		return removed, errors.Join(err, context.Cause(ctx))
	}
	return removed, n.forgetHosts(ctx, current, removed.Hosts)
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

// vacateHosts keeps new nodes off the hosts at addresses, and drains names, which are their nodes. A
// refusal changes nothing.
func (n *Network) vacateHosts(ctx context.Context, addresses, names []string, force bool) error {
	if len(names) > 0 && !force {
		if err := n.reserveLeavers(ctx, names); err != nil {
			return fmt.Errorf("%w. --force removes the hosts without a drain", err)
		}
	}
	err := n.updateState(ctx, func(current *state) error {
		for index, record := range current.Hosts {
			current.Hosts[index].Retiring = record.Retiring || slices.Contains(addresses, record.Address)
		}
		return nil
	})
	switch {
	case err != nil || len(names) == 0:
		return err
	case force:
		return n.RecordEvent(events.Event{Action: events.Leave, Nodes: names})
	}
	return n.drainReservedNodes(ctx, names)
}

// forgetHosts uninstalls the network from those hosts that answer, and removes all from the state.
func (n *Network) forgetHosts(ctx context.Context, current *state, addresses []string) error {
	_, failures := callHosts(ctx, n.newHostGroup(current, addresses), actionTimeout, func(ctx context.Context, _ string, target host.Host) (struct{}, error) {
		return struct{}{}, target.Uninstall(ctx)
	})
	if ctx.Err() != nil {
		return context.Cause(ctx)
	}
	if err := joinHostFailures(failures); err != nil {
		n.ReportProgress("the network's files may remain on %v", err)
	}
	removed := filterSlice(current.Nodes, func(entry nodeEntry) bool { return slices.Contains(addresses, entry.Host) })
	if err := n.retireArchives(ctx, mapSlice(removed, func(entry nodeEntry) string { return entry.Name })); err != nil {
		return err
	}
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
