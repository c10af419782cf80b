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
)

// replaceMissingNodes creates the nodes again of which a host that answers has no record, as new instances
// with new keys. release may be empty. It returns the error of each host that failed.
// It creates a draining or drained node only on a restored data directory.
func (n *Network) replaceMissingNodes(ctx context.Context, release string) (map[string]error, error) {
	observed, err := n.resolveNodeCopies(ctx)
	if err != nil {
		return nil, err
	}
	// The next call asks a host that fails again.
	restored, _, err := n.listRestoredNodes(ctx, observed.Filter(func(status NodeStatus) bool {
		return status.RecordMissing && (status.State == inventory.Draining || status.State == inventory.Drained)
	}))
	if err != nil {
		return nil, err
	}
	// A drained node only supplies blocks, so its failure must not keep another node of its host from being created.
	failures, err := n.createMissingNodes(ctx, release, observed.Nodes, func(status NodeStatus) bool { return restored[status.Name] && !status.IsPresent() })
	if err := errors.Join(err, joinHostFailures(failures)); err != nil {
		n.ReportProgress("create the drained nodes of restored data directories: %v", err)
	}
	return n.createMissingNodes(ctx, release, observed.Nodes, func(status NodeStatus) bool {
		return needsRecreation(status) || restored[status.Name] && status.IsPresent()
	})
}

// createMissingNodes creates those of statuses that match isSelected, and whose hosts have no record of them.
func (n *Network) createMissingNodes(ctx context.Context, release string, statuses []NodeStatus, isSelected func(NodeStatus) bool) (map[string]error, error) {
	missing := filterSlice(statuses, func(status NodeStatus) bool { return status.RecordMissing && isSelected(status) })
	if len(missing) == 0 {
		return nil, nil
	}
	current, err := n.readState()
	if err != nil {
		return nil, err
	}
	for _, node := range missing {
		probeCtx, cancel := context.WithTimeout(ctx, decisionLimits.probeTimeout)
		detail, err := inventory.Probe(probeCtx, n.newNodeClient(node.APIURL), node.Name, current.GenesisHash)
		if cancel(); err == nil {
			return nil, fmt.Errorf("host %s has no files for %s, which still runs there as process %d: restore its files or the agent's previous --dir, or stop that process", node.Host, node.Name, detail.PID)
		}
	}
	release = cmp.Or(release, findMostCommonRelease(statuses, current.Settings.FirstRelease))
	_, failures := n.surveyHosts(ctx, current, release)
	listUnfailed := func() []string {
		return inventory.ListNames(filterSlice(missing, func(status NodeStatus) bool { return failures[status.Host] == nil }))
	}
	names := listUnfailed()
	if len(names) == 0 {
		return failures, nil
	}
	n.ReportProgress("creating %s again, because their hosts have no record of them", inventory.FormatNames(names))
	entries := mapSlice(current.findEntries(names), func(entry *nodeEntry) nodeEntry {
		entry.FirstRelease = release
		return *entry
	})
	err = n.updateState(ctx, func(latest *state) error {
		latest.Settings.mergeChanges(current.Settings)
		for _, entry := range entries {
			latest.Settings.mergeServingCopy(entry.Name, current.Settings.ServingCopies[entry.Name])
			latest.Settings.mergeInstances(entry.Name, entry.Instance)
		}
		current.Settings = latest.Settings
		return nil
	})
	if err != nil {
		return failures, err
	}
	// The entries keep their state throughout, so that an interrupted call is repeated by the next one.
	created, creationFailures, err := n.createOnHosts(ctx, current, entries, provisioning{})
	maps.Copy(failures, creationFailures)
	if names = listUnfailed(); len(names) == 0 {
		return failures, err
	}
	err = errors.Join(err, n.recordRecreatedNodes(ctx, current.findEntries(names), slices.Concat(slices.Collect(maps.Values(created))...)))
	// A host whose disk returns forgets the new instances, so the others must know of them.
	answering := filterSlice(n.groupAllHosts(current).addresses, func(address string) bool { return failures[address] == nil })
	return failures, errors.Join(err, n.publishSettings(ctx, answering))
}

// recordRecreatedNodes stores the addresses and instances in created, and tells the hosts which of entries have drained.
func (n *Network) recordRecreatedNodes(ctx context.Context, entries []*nodeEntry, created []host.NodeInfo) error {
	err := n.updateState(ctx, func(latest *state) error {
		for _, entry := range latest.recordCreation(created) {
			latest.Settings.mergeInstances(entry.Name, entry.Instance)
		}
		return nil
	})
	var present, drained []string
	for _, entry := range entries {
		if entry.State == inventory.Drained {
			drained = append(drained, entry.Name)
		} else {
			present = append(present, entry.Name)
		}
	}
	if len(drained) > 0 {
		_, retireErr := n.callHostsWithAction(ctx, host.ActionRequest{Action: host.Retire, Names: drained})
		err = errors.Join(err, retireErr)
	}
	if len(present) > 0 {
		err = errors.Join(err, n.RecordEvent(events.Event{Action: events.Wipe, Nodes: present}))
	}
	return err
}

// listRestoredNodes returns the names of those of missing whose hosts hold a data directory without
// its record, and the error of each host that failed.
func (n *Network) listRestoredNodes(ctx context.Context, missing []NodeStatus) (map[string]bool, map[string]error, error) {
	current, err := n.readState()
	if err != nil {
		return nil, nil, err
	}
	// The host of a drained node may have been removed.
	addresses := n.groupAllHosts(current).addresses
	missing = filterSlice(missing, func(status NodeStatus) bool {
		return status.IsPresent() || !status.Unmanaged && slices.Contains(addresses, status.Host)
	})
	if len(missing) == 0 {
		return nil, nil, nil
	}
	group, namesByHost := n.groupByHost(current, mapSlice(missing, func(status NodeStatus) Node { return status.Node }))
	restoredByHost, failures := callHosts(ctx, group, actionTimeout, func(ctx context.Context, address string, target host.Host) ([]string, error) {
		found, err := host.ListUnrecordedTask.Call(ctx, target, struct{}{})
		return filterSlice(namesByHost[address], func(name string) bool {
			return slices.ContainsFunc(found, func(directory host.UnrecordedDirectory) bool { return directory.Name == name })
		}), err
	})
	return buildSet(slices.Concat(slices.Collect(maps.Values(restoredByHost))...)), failures, nil
}

// CreateRestoredNodes creates each node whose host holds its data directory without its record, so that a recovery reads
// that disk and announces its epoch there. It starts no node, and fails if one that is not in destroyedNames is not created.
func (n *Network) CreateRestoredNodes(ctx context.Context, release string, destroyedNames []string) error {
	observed, err := n.observeNodes(ctx, nil, processLimits)
	if err != nil {
		return err
	}
	if err := n.checkUnrecordedNodesAreListed(ctx, observed.SilentHosts); err != nil {
		return err
	}
	missing, isDestroyed := observed.Filter(isRecordMissing), buildSet(destroyedNames)
	isRestored, failures, err := n.listRestoredNodes(ctx, missing)
	if err != nil {
		return err
	}
	maps.DeleteFunc(failures, func(address string, _ error) bool {
		isRequired := func(status NodeStatus) bool {
			return status.Host == address && status.IsPresent() && !isDestroyed[status.Name]
		}
		return !slices.ContainsFunc(missing, isRequired)
	})
	if len(failures) > 0 {
		return fmt.Errorf("look for restored data directories: %w", joinHostFailures(failures))
	} else if len(isRestored) == 0 {
		return context.Cause(ctx)
	}
	createNodes := func(areDestroyed bool) error {
		observed, err := n.resolveNodeCopies(ctx)
		if err != nil {
			return err
		}
		isSelected := func(status NodeStatus) bool {
			return isRestored[status.Name] && isDestroyed[status.Name] == areDestroyed
		}
		failures, err := n.createMissingNodes(ctx, release, observed.Nodes, isSelected)
		maps.DeleteFunc(failures, func(address string, _ error) bool {
			return !slices.ContainsFunc(observed.Nodes, func(status NodeStatus) bool { return status.Host == address && isSelected(status) })
		})
		return errors.Join(err, joinHostFailures(failures))
	}
	return n.runCreationLocked(ctx, func() error {
		if err := createNodes(false); err != nil || len(destroyedNames) == 0 {
			return err
		}
		// A destroyed node is no survivor, but its disk may supply blocks.
		if err := createNodes(true); err != nil {
			n.ReportProgress("%v", err)
		}
		return context.Cause(ctx)
	})
}

// adoptDisks applies host.Adopt to the named nodes. replaceMissingNodes then creates those without a record.
func (n *Network) adoptDisks(ctx context.Context, names []string) error {
	if len(names) == 0 {
		return nil
	}
	statuses, err := n.collectStatuses(ctx, names, processLimits)
	if err != nil {
		return err
	}
	for _, name := range names {
		if !slices.ContainsFunc(statuses, func(status NodeStatus) bool { return status.Name == name && !status.Unmanaged }) {
			return newOptionError("--adopt names %q, which is no node of this network's hosts", name)
		}
	}
	unavailable := filterSlice(statuses, func(status NodeStatus) bool {
		return status.PID == 0 && !status.RecordMissing && !status.Disk.IsAvailable()
	})
	adopted, err := n.callHostsWithAction(ctx, host.ActionRequest{Action: host.Adopt, Names: inventory.ListNames(unavailable)})
	if len(adopted) > 0 {
		n.ReportProgress("adopting the data directories of %s, with new keys", inventory.FormatNames(adopted))
	}
	return err
}

// isRecordMissing reports whether the host of status has answered, and has no record of the node.
func isRecordMissing(status NodeStatus) bool { return status.RecordMissing }

// needsRecreation reports whether Up creates the node again even on an empty data directory.
func needsRecreation(status NodeStatus) bool {
	return status.RecordMissing && status.State == inventory.Active
}

// describeMissingRecord returns the reason for a node with RecordMissing.
func describeMissingRecord(entry nodeEntry) string {
	remedy := "'snownet up' creates it again"
	if entry.State == inventory.Draining {
		remedy = "'snownet drain' finishes its drain"
	} else if entry.State == inventory.Creating && entry.GenesisID == 0 {
		remedy = "repeat its 'snownet add'"
	}
	return "the host has no files for this node: mount its disk, or else " + remedy
}
