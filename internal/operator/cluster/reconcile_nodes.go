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
	"rowena.example/snownet/internal/platform/collections"
)

// replaceMissingNodes creates the nodes again of which a host that answers has no record, as new instances
// with new keys. release may be empty. It returns the error of each host that failed.
// It creates a draining or drained node only on a restored data directory.
func replaceMissingNodes(ctx context.Context, network *apply.Executor, release string) (map[string]error, error) {
	observed, err := resolveNodeCopies(ctx, network)
	if err != nil {
		return nil, err
	}
	// The next call asks a host that fails again.
	restored, _, err := listRestoredNodes(ctx, network, observed.Filter(func(status inventory.NodeStatus) bool {
		return status.RecordMissing && (status.State == inventory.Draining || status.State == inventory.Drained)
	}))
	if err != nil {
		return nil, err
	}
	// A drained node only supplies blocks, so its failure must not keep another node of its host from being created.
	failures, err := createMissingNodes(ctx, network, release, observed.Nodes, func(status inventory.NodeStatus) bool { return restored[status.Name] && !status.IsPresent() })
	if err := errors.Join(err, plan.JoinHostFailures(failures)); err != nil {
		network.ReportProgress("create the drained nodes of restored data directories: %v", err)
	}
	return createMissingNodes(ctx, network, release, observed.Nodes, func(status inventory.NodeStatus) bool {
		return plan.NeedsRecreation(status) || restored[status.Name] && status.IsPresent()
	})
}

// createMissingNodes creates those of statuses that match IsSelected, and whose hosts have no record of them.
func createMissingNodes(ctx context.Context, network *apply.Executor, release string, statuses []inventory.NodeStatus, isSelected func(inventory.NodeStatus) bool) (map[string]error, error) {
	missing := collections.Filter(statuses, func(status inventory.NodeStatus) bool { return status.RecordMissing && isSelected(status) })
	if len(missing) == 0 {
		return nil, nil
	}
	current, err := network.ReadState()
	if err != nil {
		return nil, err
	}
	for _, node := range missing {
		probeCtx, cancel := context.WithTimeout(ctx, observe.DecisionLimits.ProbeTimeout)
		detail, err := inventory.Probe(probeCtx, network.NewNodeClient(node.APIURL), node.Name, current.GenesisHash)
		if cancel(); err == nil {
			return nil, fmt.Errorf("host %s has no files for %s, which still runs there as process %d: restore its files or the agent's previous --dir, or stop that process", node.Host, node.Name, detail.PID)
		}
	}
	release = cmp.Or(release, plan.FindMostCommonRelease(statuses, current.Settings.FirstRelease))
	_, failures := surveyHosts(ctx, network, current, release)
	listUnfailed := func() []string {
		return inventory.ListNames(collections.Filter(missing, func(status inventory.NodeStatus) bool { return failures[status.Host] == nil }))
	}
	names := listUnfailed()
	if len(names) == 0 {
		return failures, nil
	}
	network.ReportProgress("creating %s again, because their hosts have no record of them", inventory.FormatNames(names))
	entries := collections.Map(current.FindEntries(names), func(entry *spec.NodeEntry) spec.NodeEntry {
		entry.FirstRelease = release
		return *entry
	})
	err = network.UpdateState(ctx, func(latest *spec.State) error {
		latest.Settings.MergeChanges(current.Settings)
		for _, entry := range entries {
			latest.Settings.MergeServingCopy(entry.Name, current.Settings.ServingCopies[entry.Name])
			latest.Settings.MergeInstances(entry.Name, entry.Instance)
		}
		current.Settings = latest.Settings
		return nil
	})
	if err != nil {
		return failures, err
	}
	// The entries keep their state throughout, so that an interrupted call is repeated by the next one.
	created, creationFailures, err := createOnHosts(ctx, network, current, entries, provisioning{})
	maps.Copy(failures, creationFailures)
	if names = listUnfailed(); len(names) == 0 {
		return failures, err
	}
	err = errors.Join(err, recordRecreatedNodes(ctx, network, current.FindEntries(names), slices.Concat(slices.Collect(maps.Values(created))...)))
	// A host whose disk returns forgets the new instances, so the others must know of them.
	answering := collections.Filter(network.GroupAllHosts(current).Addresses, func(address string) bool { return failures[address] == nil })
	return failures, errors.Join(err, network.PublishSettings(ctx, answering))
}

// recordRecreatedNodes stores the addresses and instances in created, and tells the hosts which of entries have drained.
func recordRecreatedNodes(ctx context.Context, network *apply.Executor, entries []*spec.NodeEntry, created []host.NodeInfo) error {
	err := network.UpdateState(ctx, func(latest *spec.State) error {
		for _, entry := range recordCreation(latest, created) {
			latest.Settings.MergeInstances(entry.Name, entry.Instance)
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
		_, retireErr := network.CallHostsWithAction(ctx, host.ActionRequest{Action: host.Retire, Names: drained})
		err = errors.Join(err, retireErr)
	}
	if len(present) > 0 {
		err = errors.Join(err, network.RecordEvent(events.Event{Action: events.Wipe, Nodes: present}))
	}
	return err
}

// listRestoredNodes returns the names of those of missing whose hosts hold a data directory without
// its record, and the error of each host that failed.
func listRestoredNodes(ctx context.Context, network *apply.Executor, missing []inventory.NodeStatus) (map[string]bool, map[string]error, error) {
	current, err := network.ReadState()
	if err != nil {
		return nil, nil, err
	}
	// The host of a drained node may have been removed.
	addresses := network.GroupAllHosts(current).Addresses
	missing = collections.Filter(missing, func(status inventory.NodeStatus) bool {
		return status.IsPresent() || !status.Unmanaged && slices.Contains(addresses, status.Host)
	})
	if len(missing) == 0 {
		return nil, nil, nil
	}
	group, namesByHost := network.GroupByHost(current, collections.Map(missing, func(status inventory.NodeStatus) inventory.Node { return status.Node }))
	restoredByHost, failures := observe.CallHosts(ctx, group, observe.ActionTimeout, func(ctx context.Context, address string, target host.Host) ([]string, error) {
		found, err := host.ListUnrecordedTask.Call(ctx, target, struct{}{})
		return collections.Filter(namesByHost[address], func(name string) bool {
			return slices.ContainsFunc(found, func(directory host.UnrecordedDirectory) bool { return directory.Name == name })
		}), err
	})
	return collections.BuildSet(slices.Concat(slices.Collect(maps.Values(restoredByHost))...)), failures, nil
}

// CreateRestoredNodes creates each node whose host holds its data directory without its record, so that a recovery reads
// that disk and announces its epoch there. It starts no node, and fails if one that is not in destroyedNames is not created.
func CreateRestoredNodes(ctx context.Context, network *apply.Executor, release string, destroyedNames []string) error {
	observed, err := network.ObserveNodes(ctx, nil, observe.ProcessLimits)
	if err != nil {
		return err
	}
	if err := checkUnrecordedNodesAreListed(ctx, network, observed.SilentHosts); err != nil {
		return err
	}
	missing, isDestroyed := observed.Filter(plan.IsRecordMissing), collections.BuildSet(destroyedNames)
	isRestored, failures, err := listRestoredNodes(ctx, network, missing)
	if err != nil {
		return err
	}
	maps.DeleteFunc(failures, func(address string, _ error) bool {
		isRequired := func(status inventory.NodeStatus) bool {
			return status.Host == address && status.IsPresent() && !isDestroyed[status.Name]
		}
		return !slices.ContainsFunc(missing, isRequired)
	})
	if len(failures) > 0 {
		return fmt.Errorf("look for restored data directories: %w", plan.JoinHostFailures(failures))
	} else if len(isRestored) == 0 {
		return context.Cause(ctx)
	}
	createNodes := func(areDestroyed bool) error {
		observed, err := resolveNodeCopies(ctx, network)
		if err != nil {
			return err
		}
		isSelected := func(status inventory.NodeStatus) bool {
			return isRestored[status.Name] && isDestroyed[status.Name] == areDestroyed
		}
		failures, err := createMissingNodes(ctx, network, release, observed.Nodes, isSelected)
		maps.DeleteFunc(failures, func(address string, _ error) bool {
			return !slices.ContainsFunc(observed.Nodes, func(status inventory.NodeStatus) bool { return status.Host == address && isSelected(status) })
		})
		return errors.Join(err, plan.JoinHostFailures(failures))
	}
	return runCreationLocked(ctx, network, func() error {
		if err := createNodes(false); err != nil || len(destroyedNames) == 0 {
			return err
		}
		// A destroyed node is no survivor, but its disk may supply blocks.
		if err := createNodes(true); err != nil {
			network.ReportProgress("%v", err)
		}
		return context.Cause(ctx)
	})
}

// adoptDisks applies host.Adopt to the named nodes. replaceMissingNodes then creates those without a record.
func adoptDisks(ctx context.Context, network *apply.Executor, names []string) error {
	if len(names) == 0 {
		return nil
	}
	statuses, err := network.CollectStatuses(ctx, names, observe.ProcessLimits)
	if err != nil {
		return err
	}
	for _, name := range names {
		if !slices.ContainsFunc(statuses, func(status inventory.NodeStatus) bool { return status.Name == name && !status.Unmanaged }) {
			return plan.NewOptionError("--adopt names %q, which is no node of this network's hosts", name)
		}
	}
	adopted, err := network.CallHostsWithAction(ctx, host.ActionRequest{Action: host.Adopt, Names: plan.DecideAdoptions(statuses).ListNames(host.Adopt)})
	if len(adopted) > 0 {
		network.ReportProgress("adopting the data directories of %s, with new keys", inventory.FormatNames(adopted))
	}
	return err
}
